package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Sparing;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Json;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;

/** A command that works on the profile's cluster as its operator. */
public abstract class AdminCommand extends HawserCommand {
    /** Says where an action is recorded that the audit list did not take. */
    static final String UNLISTED = "hawser: the directory takes no orders yet, so `hawser audit` may not list this;"
            + " the node's own log does";

    protected abstract void run(Admin admin) throws Exception;

    @Override
    protected final void run() throws Exception {
        checkUsage();
        for (PendingMove move : PendingMove.load(adminProfile())) {
            terminal().note("hawser: looking for node " + move.node() + " at " + move.detour().to() + " in place of "
                    + move.from()
                    + ", by a waiting move. If it has not moved, delete its line in " + PendingMove.file(adminProfile())
                    + ".");
        }
        try (Admin admin = Admin.connect(adminProfile(), takesOldKeys())) {
            try {
                run(admin);
            } finally {
                if (admin.evidence().hasOrdered()) {
                    wrote("the directory has taken an order, which `hawser audit` lists");
                }
            }
        }
    }

    protected Path adminProfile() {
        return profilePath();
    }

    /** See {@link Admin#connect(Path, boolean)}. */
    boolean takesOldKeys() {
        return false;
    }

    /** Refuses bad usage, before anything is dialled. */
    protected void checkUsage() {}

    public static void requireUsage(boolean condition, String problem) {
        if (!condition) {
            throw CliException.usage(problem);
        }
    }

    /** Refuses a node that does not exist or has been removed. */
    static NodeEntry member(Topology topology, int node) {
        if (!topology.hasNode(node)) {
            throw CliException.failed("there is no node " + node + "; ids go from 1 to " + topology.nodes().size());
        }
        if (topology.node(node).removed()) {
            throw CliException.failed("node " + node + " has been removed");
        }
        return topology.node(node);
    }

    /** Refuses to cut nodes off if some shard depends on them. */
    static void requireSpare(Sparing sparing, String otherwise) {
        if (!sparing.shardsAtRisk().isEmpty()) {
            throw CliException.failed(sparing.describe() + ". " + otherwise);
        }
    }

    final void noteUnlisted() {
        terminal().note(UNLISTED);
    }

    /** Lists something as a majority of the directory gives it, or warns that it may be old or false. */
    final <T> List<T> list(Admin admin, BiFunction<AdminClient, Integer, List<T>> listing) {
        return admin.evidence().list(listing, () -> terminal().note("hawser: this list is not confirmed by a majority"
                + " of the directory. Orders are arriving, or its members are down, behind or compromised"));
    }

    /** Prints one of many results. */
    final void printRow(Object value, String text) {
        terminal().printBuffered(json() ? Json.write(value) : Terminal.printable(text));
    }
}
