package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.log.Run;
import dev.hawser.wire.WireWriter;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The alarm for a leader that signed two entries for one place, with the proof. */
final class Equivocation {
    private Equivocation() {}

    /** {@code run} differs at {@code index} from what this node holds. */
    static void report(Loop loop, Run run, long index) {
        loop.<@Nullable Run>offload(() -> Repairs.runIfSound(loop.store, run.shard(), index),
                held -> loop.alarm("node " + run.seal().node() + " signed two entries for shard " + run.shard()
                        + ", term " + run.first().term() + ", index " + index
                        + "; run `hawser keys revoke` for it. Evidence: " + evidence(run) + " " + evidence(held)));
    }

    /** A run's headers and seal prove what was signed, and show none of a tenant's data. */
    private static String evidence(@Nullable Run run) {
        if (run == null) {
            return "(unreadable)";
        }
        WireWriter out = new WireWriter().list(run.entries(), (entry, to) -> entry.header().write(to));
        run.seal().write(out);
        return Base64.getEncoder().encodeToString(out.toBytes());
    }
}
