package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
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

    @Override
    protected void checkUsage() {
        requireUsage((node != null) != authority, "give either --node N or --authority");
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        ClusterStatus status = admin.status();
        Set<Integer> cutOff;
        Change change;
        if (node != null) {
            NodeStatus report = status.reports().get(node);
            long newest = Math.max(member(status.topology(), node).newestRank(),
                    Rotation.rankInUse(status.topology(), node, report));
            cutOff = Set.of(node);
            change = new Change.RetireKeys(node, newest + 1);
        } else {
            int floor = admin.authority().epoch();
            if (status.topology().authorityFloor() == floor) {
                throw CliException.failed("only one authority is in force; run `hawser keys rotate --authority` first");
            }
            cutOff = status.topology().members().stream().filter(each -> KeyRank.authority(each.keyFloor()) < floor)
                    .map(NodeEntry::id).collect(Collectors.toCollection(TreeSet::new));
            change = new Change.RetireAuthorities(floor);
        }
        if (!force) {
            requireSpare(status, cutOff, "Bring those back first; --force revokes regardless.");
        }
        long index = admin.order(List.of(change));
        ProfileFile.refreshSeeds(profilePath(), status.topology(), cutOff, terminal());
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
        if (authority) {
            AuthorityChange.finish(admin, profilePath());
        }
        print(new Revoked(cutOff, unconfirmed, finished), "Revoked the keys of " + Names.nodes(cutOff) + "."
                + " `hawser keys enrol --node N` brings a node back.\n"
                + (finished
                        ? TrustFiles.HAND_OUT
                        : Retirement.whyIncomplete(retirement.awaited(), "hawser keys revoke --node N")));
        if (!finished) {
            exitFailed();
        }
    }
}
