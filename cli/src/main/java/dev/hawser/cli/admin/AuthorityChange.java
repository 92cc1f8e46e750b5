package dev.hawser.cli.admin;

import dev.hawser.admin.pki.Authority;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Der;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Replaces the authority in its file and in the directory. The new secret is on disk before any node hears of it, and an
 * old one is dropped only once the directory has retired it, so no interruption loses the cluster.
 */
final class AuthorityChange {
    private AuthorityChange() {}

    /**
     * Publishes the next authority, unless an earlier run has left one to finish. Returns false if the old authority of
     * that run has retired meanwhile, so that this one will retire none.
     */
    static boolean begin(Path file) throws IOException, InterruptedException {
        try (Admin admin = Admin.connect(file)) {
            Topology topology = admin.directory().topology();
            admin.requireClustersTime();
            Authority current = admin.authority();
            int newest = topology.authorities().size() - 1;
            if (current.epoch() < newest) {
                throw CliException.failed("authority " + newest + " was published from another copy of "
                        + admin.secrets().location() + "; finish the rotation with that copy");
            }
            // A file that still holds an older secret belongs to a rotation that was interrupted near its end.
            if (topology.authorityFloor() < newest
                    || admin.secrets().read().stream().anyMatch(old -> old.epoch() < newest)) {
                return topology.authorityFloor() < newest;
            }
            admin.awaitSpread(admin.order(List.of(publication(admin.cluster(), current, unpublished(admin, current)))));
            return true;
        }
    }

    static Change publication(Hash cluster, Authority current, Authority next) {
        return new Change.PublishAuthority(AuthorityKey.next(cluster, current.signingKey(), next.epoch(),
                next.signingKey().publicKey(), Der.bytes(next.ca()), Der.bytes(next.crossChain().getFirst())));
    }

    /** The successor that an interrupted run saved last, or else a new one, which is saved now. */
    private static Authority unpublished(Admin admin, Authority current) throws IOException {
        Predicate<Authority> follows = each -> each.epoch() == current.epoch() + 1;
        admin.secrets().update(held -> held.stream().anyMatch(follows)
                ? held
                : Stream.concat(held.stream(), Stream.of(current.next())).toList());
        return admin.secrets().read().stream().filter(follows).toList().getLast();
    }

    /**
     * Once the old authority has retired, leaves only the new one's root in the profile. The old secret stays until the
     * retirement is {@code complete}, which tells the next run to wait for that.
     */
    static void finish(Admin admin, Path file, boolean complete) throws IOException {
        Topology topology = admin.directory().topology();
        Authority authority = admin.authority();
        if (topology.authorityFloor() == authority.epoch()) {
            admin.secrets().keepForBackups(each -> each.epoch() < authority.epoch());
            ProfileFile.update(file, profile -> trustsLater(profile, admin.secrets().read(), authority)
                    ? profile
                    : new Profile(profile.cluster(), profile.seeds(), List.of(authority.ca()),
                            authority.issueClient(admin.cluster()), profile.key(), profile.authorities(),
                            profile.retirements()));
            if (complete) {
                admin.secrets().update(held -> held.stream()
                        .filter(each -> each.epoch() > authority.epoch() || each.ca().equals(authority.ca())).toList());
            }
        }
    }

    /** Another run can make a whole rotation while this one is held up. */
    private static boolean trustsLater(Profile profile, List<Authority> held, Authority authority) {
        return held.stream().anyMatch(each -> each.epoch() > authority.epoch() && profile.roots().contains(each.ca()));
    }
}
