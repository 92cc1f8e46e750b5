package dev.hawser.cli.admin;

import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Names;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.Revocations;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Build;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.config.TrustFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Brings an operator's files up to date with the keys that the directory has retired. */
final class TrustFiles {
    /** {@code nodesToRotate} is {@link Revocations#indistinct}. */
    record Written(long version, List<Integer> nodesToRotate) {}

    static final String HAND_OUT = "Give HTTPS callers and auditors the files from `hawser trust export`."
            + " An HTTPS certificate of your own is not retired: revoke that at its issuer.";

    private TrustFiles() {}

    /** Updates the profile's retirements, and the trust files that founding this cluster left beside it. */
    static void refresh(Admin admin, Path profile, Terminal terminal) {
        ProfileFile.refreshRetirements(profile, admin, terminal);
        Path folder = profile.toAbsolutePath().resolveSibling("");
        try {
            if (Files.exists(folder.resolve(TrustFolder.CA))
                    && TrustFolder.isOf(folder, admin.cluster(), admin.evidence().lastSeen())) {
                // Otherwise a slow command could put its older look over a later one's.
                ProfileFile.inTurn(profile.toRealPath(), () -> write(folder, admin, terminal));
            }
        } catch (IOException | CliException e) {
            terminal.note("hawser: the change is made, but the trust files in " + folder + " could not be updated: "
                    + e.getMessage());
        }
    }

    static Written write(Path folder, Admin admin, Terminal terminal) throws IOException {
        DirectoryView view = admin.directory();
        admin.requireClustersTime();
        Topology topology = view.topology();
        Revocations revoked = new Revocations(topology, () -> admin.status().level() >= Build.SECOND_LEVEL);
        TrustFolder.write(folder, admin.cluster(), topology, view.version(),
                IntStream.range(topology.authorityFloor(), topology.authorities().size())
                        .mapToObj(epoch -> held(admin, epoch)).toList(),
                revoked);
        if (revoked.excludesBySubject()) {
            terminal.note("hawser: nodes may still show certificates of an earlier release, so Go, rustls and GnuTLS"
                    + " cannot use this ca.pem; run `hawser cluster upgrade`, and then `hawser keys rotate --authority`");
        }
        List<Integer> indistinct = Revocations.indistinct(topology);
        if (!indistinct.isEmpty()) {
            terminal.note("hawser: release 0.1.0 gave the current and the retired certificates of "
                    + Names.nodes(indistinct)
                    + " one name, so ca.pem accepts both; run `hawser keys rotate --authority`");
        }
        return new Written(view.version(), indistinct);
    }

    private static Authority held(Admin admin, int epoch) {
        Authority authority = admin.authority(epoch);
        if (authority.epoch() != epoch) {
            throw CliException.failed("authority " + epoch + " is in force, and its secret is not here; use the copy"
                    + " with which `hawser keys rotate --authority` was run");
        }
        return authority;
    }
}
