package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.wire.WireWriter;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The alarm for a leader that signed two entries for one place, with the proof. */
final class Equivocation {
    private Equivocation() {}

    /** {@code batch} differs at {@code index} from what this node holds. */
    static void report(Loop loop, SealedBatch batch, long index) {
        loop.<@Nullable SealedBatch>offload(() -> Repairs.runIfSound(loop.store, batch.shard(), index),
                held -> loop.alarm("node " + batch.seal().node() + " signed two entries for shard " + batch.shard()
                        + ", term " + batch.first().term() + ", index " + index
                        + "; run `hawser keys revoke` for it. Evidence: " + evidence(batch) + " " + evidence(held)));
    }

    /** A sealed batch's headers and seal prove what was signed, and show none of a tenant's data. */
    private static String evidence(@Nullable SealedBatch run) {
        if (run == null) {
            return "(unreadable)";
        }
        WireWriter out = new WireWriter().list(run.entries(), (entry, to) -> entry.header().write(to));
        run.seal().write(out);
        return Base64.getEncoder().encodeToString(out.toBytes());
    }
}
