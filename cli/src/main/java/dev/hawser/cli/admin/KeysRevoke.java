package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.Sparing;
import dev.hawser.api.KeyRank;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keys revoke}. */
@Command(description = "Retire stolen keys at once, without waiting for their nodes. A node left with no valid key is cut off until `keys enrol`. Returns once no client can believe the keys.")
public final class KeysRevoke extends AdminCommand {
    record Revoked(Set<Integer> cutOff, Set<Integer> unconfirmed, boolean finished) {}

    @Option(names = "--node", paramLabel = "N", description = "Every key that this node has or was offered.")
    private @Nullable Integer node;

    @Option(names = "--authority", description = "The old authority of an unfinished `keys rotate --authority`, with every key under it.")
    private boolean authority;

    @Option(names = "--force", description = "Revoke even if a shard loses its majority until the nodes are enrolled again.")
    private boolean force;

    /** With {@code --authority}, the one that stays. */
    private int floor;
    /** An older authority's secret is dropped only once its retirement is complete. */
    private boolean holdsOlder;

    @Override
    protected void checkUsage() {
        requireUsage((node != null) != authority, "give either --node N or --authority");
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        if (authority) {
            floor = admin.authority().epoch();
            holdsOlder = admin.secrets().read().stream().anyMatch(held -> held.epoch() < floor);
        }
        Judgement<Change> revocation;
        do {
            revocation = Judgement.order(admin,
                    () -> force ? admin.status() : Judgement.patientLook(admin, this::sparing), this::decide);
        } while (isOutrun(revocation, admin.directory().topology()));
        long index = Math.max(revocation.index(), revocation.status().directory().version());
        Set<Integer> cutOff = cutOff(revocation.status().topology());
        ProfileFile.refreshSeeds(profilePath(), revocation.status().topology(), cutOff, terminal());
        Topology topology = admin.directory().topology();
        // A retired authority can have issued a key to any node.
        Set<Integer> retired = authority
                ? topology.members().stream().map(NodeEntry::id).collect(Collectors.toSet())
                : cutOff;
        Retirement retirement = new Retirement(admin, topology, index, retired, cutOff);
        retirement.confirm();
        TrustFiles.refresh(admin, profilePath(), terminal());
        Set<Integer> unconfirmed = admin.awaitSpread(index, cutOff);
        boolean finished = retirement.complete();
        if (isOutrun(revocation, admin.directory().topology())) {
            throw CliException.failed("node " + node + " was given a new key meanwhile; unless that was meant, run"
                    + " this again");
        }
        if (authority) {
            AuthorityChange.finish(admin, profilePath(), finished);
        }
        print(new Revoked(cutOff, unconfirmed, finished), (cutOff.isEmpty()
                ? "Retired the old authority.\n"
                : "Revoked the keys of " + Names.nodes(cutOff) + ". `hawser keys enrol --node N` brings a node back.\n")
                + (finished
                        ? TrustFiles.HAND_OUT
                        : Retirement.whyIncomplete(retirement.awaited(),
                                "hawser keys revoke " + (authority ? "--authority" : "--node " + node))));
        if (!finished) {
            exitFailed();
        }
    }

    /** A retirement that an earlier run ordered is only waited for. */
    private List<Change> decide(ClusterStatus status) {
        Topology topology = status.topology();
        Change change;
        if (node != null) {
            NodeEntry entry = member(topology, node);
            long known = Math.max(newestPossible(topology, entry),
                    Rotation.rankInUse(topology, node, status.reports().get(node)));
            // Whoever has the node's key need not own up to it, nor to one from a rotation whose order was held back.
            change = new Change.RetireKeys(node,
                    1 + Math.max(known, Rotation.highestUnrecorded(topology.authorities().size() - 1, entry, known)));
        } else if (topology.authorityFloor() < floor) {
            change = new Change.RetireAuthorities(floor);
        } else if (holdsOlder) {
            return List.of();
        } else {
            throw CliException.failed("only one authority is in force; run `hawser keys rotate --authority` first");
        }
        if (!force) {
            requireSpare(sparing(status),
                    "Bring those back first; --force revokes regardless.");
        }
        return List.of(change);
    }

    /**
     * Once the founders are gone, a new bundle's key has the epoch of other members' keys, and the directory hears of
     * that only when the node starts.
     */
    private static long newestPossible(Topology topology, NodeEntry entry) {
        int epoch = entry.issued() != null || !topology.node(1).removed()
                ? 0
                : topology.nodes().stream().limit(entry.id() - 1L)
                        .mapToInt(
                                earlier -> earlier.removed() ? earlier.lastEpoch() : KeyRank.epoch(earlier.keyFloor()))
                        .max().orElse(0);
        return Math.max(entry.newestRank(),
                KeyRank.of(KeyRank.authority(entry.keyFloor()), Math.min(epoch, KeyRank.MAX_EPOCH - 2)));
    }

    private Sparing sparing(ClusterStatus status) {
        return Sparing.ofStop(status, cutOff(status.topology()));
    }

    /** Those with no key under the new authority, also if an earlier run has raised their floors to it. */
    private Set<Integer> cutOff(Topology topology) {
        return node != null
                ? Set.of(node)
                : topology.members().stream().filter(each -> each.keyFloor() <= KeyRank.of(floor, 0))
                        .map(NodeEntry::id).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Whether the node is offered a key that the order does not retire, as it can be below the third level. */
    private static boolean isOutrun(Judgement<Change> revocation, Topology now) {
        return revocation.changes().stream().anyMatch(change -> change instanceof Change.RetireKeys(int id, long below)
                && Stream.ofNullable(now.node(id).issued()).anyMatch(key -> key.rank() >= below));
    }
}
