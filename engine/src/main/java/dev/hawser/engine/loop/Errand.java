package dev.hawser.engine.loop;

import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Draft;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A frequent task for the loop, which says what it will touch, for {@link Prefetch}. The thread that makes it has all
 * of that in its cache, and so lists it at little cost.
 */
public record Errand(int[] shards, Object[] parts, Runnable work) implements Runnable {
    public static Errand forMessages(List<Verified> messages, Runnable work) {
        int[] shards = new int[messages.size()];
        List<Object> parts = new ArrayList<>(4 * shards.length);
        for (int i = 0; i < shards.length; i++) {
            Message message = messages.get(i).message();
            shards[i] = message instanceof Message.ForShard bound ? bound.shard() : Shards.DIRECTORY;
            parts.add(messages.get(i));
            parts.add(message);
            if (message instanceof Message.Ack ack) {
                parts.add(ack.synced().hash());
                parts.add(ack.voice());
            } else if (message instanceof Message.Append append) {
                Run run = append.runs().getFirst();
                Entry entry = run.first();
                Collections.addAll(parts, append.runs(), run, run.entries(), run.seal(), entry, entry.header(),
                        entry.header().previous(), entry.position(), entry.hash(), entry.body());
                if (entry.body() instanceof Batch batch) {
                    Collections.addAll(parts, batch.draft(), batch.draft().eventKeys());
                }
            }
        }
        return new Errand(shards, parts.toArray(), work);
    }

    public static Errand forAppend(int shard, Object append, Draft draft, Runnable work) {
        return new Errand(new int[]{shard}, new Object[]{work, append, draft, draft.tenantId(), draft.streamKey(),
                draft.eventKeys(), draft.eventDigests().getFirst()}, work);
    }

    @Override
    public void run() {
        work.run();
    }
}
