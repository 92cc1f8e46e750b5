package dev.hawser.node;

import dev.hawser.admin.Names;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs what the directory asks of this node, in one line whenever that changes. Call it from one thread at a time. */
final class SeatLog {
    private final int node;
    private final Consumer<String> log;
    private @Nullable Topology seen;
    private String said = "";

    SeatLog(int node, Consumer<String> log) {
        this.node = node;
        this.log = log;
    }

    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes, and is too large to compare.
    void review(Directory directory) {
        Topology topology = directory.topology();
        if (topology == seen) {
            return;
        }
        seen = topology;
        int held = 0;
        int coming = 0;
        int going = 0;
        for (Placement placement : topology.placements()) {
            boolean now = placement.current().contains(node);
            boolean later = placement.target().contains(node);
            held += now ? 1 : 0;
            coming += later && !now ? 1 : 0;
            going += now && !later ? 1 : 0;
        }
        String line = "holds " + Names.count(held, "replica")
                + (coming + going == 0 ? "" : ", with " + coming + " moving in and " + going + " moving out");
        if (!line.equals(said)) {
            said = line;
            log.accept(line);
        }
    }
}
