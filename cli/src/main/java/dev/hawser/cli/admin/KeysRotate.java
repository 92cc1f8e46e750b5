package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.directory.topology.NodeEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keys rotate}. */
@Command(description = "Give nodes new keys, with no restart. Returns when no client can believe the old keys, or names who is still on them. It is safe to interrupt and run again.")
public final class KeysRotate extends HawserCommand {
    record Rotated(boolean finished, int authority, Set<Integer> rotated, List<Integer> nodesOnOldKeys,
            List<Integer> shardsOnOldKeys, Set<Integer> awaited) {}

    @Option(names = "--all", description = "Every node's keys.")
    private boolean all;

    @Option(names = "--node", paramLabel = "N", description = "This node's keys. May be repeated.")
    private List<Integer> named = new ArrayList<>();

    @Option(names = "--authority", description = "The cluster's authority, and with it every node's keys. It rewrites the authority file and the admin profile.")
    private boolean newAuthority;

    @Option(names = "--https-names", paramLabel = "LIST", description = "The names and addresses, between commas, to certify for HTTPS beside each node's host. '' leaves none (default: those that it has).")
    private @Nullable String httpsNames;

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "60", description = "Stop waiting after this long (default: ${DEFAULT-VALUE}). The rotation goes on.")
    private int seconds;

    @Override
    protected void run() throws IOException, InterruptedException {
        AdminCommand.requireUsage(Stream.of(all, !named.isEmpty(), newAuthority).filter(given -> given).count() == 1,
                "give one of --all, --node N and --authority");
        AdminCommand.requireUsage(httpsNames == null || !newAuthority, "--https-names goes with --all or --node N");
        List<String> names = parseNames();
        boolean onlyTidies = newAuthority && !AuthorityChange.begin(profilePath());
        try (Admin admin = Admin.connect(profilePath())) {
            ClusterStatus status = admin.status();
            Authority authority = admin.authority();
            Rotation rotation = new Rotation(admin, authority);
            if (httpsNames != null) {
                rotation.replaceNames(names);
            }
            rotation.start(status, due(status, authority, rotation));
            Rotation.Remaining remaining = rotation.await(new Deadline(Duration.ofSeconds(seconds)), terminal());
            if (newAuthority) {
                // One that was added meanwhile, under the old authority, keeps that in force.
                remaining = remaining.withNodes(admin.directory().topology().members().stream()
                        .filter(node -> KeyRank.authority(node.keyFloor()) < authority.epoch()).map(NodeEntry::id));
            }
            rotation.noteNames(terminal());
            TrustFiles.refresh(admin, profilePath(), terminal());
            if (newAuthority && remaining.none()) {
                AuthorityChange.finish(admin, profilePath(), true);
            }
            if (onlyTidies && remaining.none()) {
                throw CliException.failed("an earlier rotation, to authority " + authority.epoch() + ", was left to"
                        + " finish, and is now complete: back up " + admin.secrets().location() + ". No new authority"
                        + " was made; if you want one, run this again");
            }
            Set<Integer> rotated = new TreeSet<>(rotation.issued());
            remaining.nodes().forEach(rotated::remove);
            print(new Rotated(remaining.none(), authority.epoch(), rotated, remaining.nodes(), remaining.shards(),
                    remaining.unconfirmed()),
                    describe(authority, rotated, remaining));
            if (!remaining.none()) {
                exitFailed();
            }
        }
    }

    private List<String> parseNames() {
        try {
            return httpsNames == null ? List.of() : HttpsNames.parse(httpsNames);
        } catch (IllegalArgumentException e) {
            throw CliException.usage("--https-names: " + e.getMessage());
        }
    }

    /** The nodes to issue a key to now. One that has yet to take up its last is only waited for. */
    private List<Integer> due(ClusterStatus status, Authority authority, Rotation rotation) {
        List<NodeEntry> nodes = named.isEmpty()
                ? status.topology().members()
                : named.stream().distinct().map(id -> AdminCommand.member(status.topology(), id)).toList();
        List<Integer> due = new ArrayList<>();
        for (NodeEntry node : nodes) {
            boolean underThisAuthority = KeyRank.authority(node.newestRank()) == authority.epoch();
            boolean awaitsItsStart = node.newestRank() > node.keyFloor() && status.silent().containsKey(node.id());
            if (underThisAuthority && (newAuthority || awaitsItsStart)) {
                rotation.include(node);
            } else {
                due.add(node.id());
            }
        }
        return due;
    }

    private String describe(Authority authority, Set<Integer> rotated, Rotation.Remaining remaining) {
        List<String> lines = new ArrayList<>();
        if (!rotated.isEmpty()) {
            lines.add("Rotated the keys of " + Names.nodes(rotated) + "."
                    + (remaining.none() ? " The old keys are retired." : ""));
        }
        if (!remaining.nodes().isEmpty()) {
            lines.add("Still on old keys: " + Names.nodes(remaining.nodes()) + ". Start what is down, then run"
                    + " `hawser keys rotate " + (newAuthority ? "--authority" : "--node N") + "`.");
        }
        if (!remaining.shards().isEmpty()) {
            lines.add("The retirement is yet to commit in " + Names.shards(remaining.shards())
                    + "; `hawser status` says why.");
        }
        if (!remaining.unconfirmed().isEmpty()) {
            lines.add(Retirement.whyIncomplete(remaining.unconfirmed(),
                    newAuthority ? "hawser keys revoke --authority" : "hawser keys rotate --node N"));
        }
        if (remaining.none()) {
            lines.add(TrustFiles.HAND_OUT);
        }
        if (newAuthority) {
            lines.add(new AuthoritySecrets(profilePath()).location() + " now holds the only copy of authority "
                    + authority.epoch()
                    + "'s secret. Back it up.");
        }
        return String.join("\n", lines);
    }
}
