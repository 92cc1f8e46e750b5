package dev.hawser.engine.loop;

import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A frequent task for the loop, which says what it will touch, for {@link Prefetch}. The thread that makes it has all
 * of that in its cache, and so lists it at little cost.
 */
public record ShardTask(int[] shards, Object[] parts, Runnable work) implements Runnable {
    public static ShardTask forMessages(List<Verified> messages, Runnable work) {
        int[] shards = new int[messages.size()];
        List<Object> parts = new ArrayList<>(4 * shards.length);
        for (int i = 0; i < shards.length; i++) {
            Message message = messages.get(i).message();
            shards[i] = message instanceof Message.ForShard bound ? bound.shard() : Shards.DIRECTORY;
            parts.add(messages.get(i));
            parts.add(message);
            if (message instanceof Message.Ack ack) {
                parts.add(ack.synced().hash());
                parts.add(ack.incarnation());
            } else if (message instanceof Message.Append append) {
                SealedBatch batch = append.batches().getFirst();
                Entry entry = batch.first();
                Collections.addAll(parts, append.batches(), batch, batch.entries(), batch.seal(), entry, entry.header(),
                        entry.header().previous(), entry.position(), entry.hash(), entry.body());
                if (entry.body() instanceof EventBatch eventBatch) {
                    Collections.addAll(parts, eventBatch.unsequenced(), eventBatch.unsequenced().eventKeys());
                }
            }
        }
        return new ShardTask(shards, parts.toArray(), work);
    }

    public static ShardTask forAppend(int shard, Object append, UnsequencedAppend unsequenced, Runnable work) {
        return new ShardTask(new int[]{shard},
                new Object[]{work, append, unsequenced, unsequenced.tenantId(), unsequenced.streamKey(),
                        unsequenced.eventKeys(), unsequenced.eventDigests().getFirst()},
                work);
    }

    @Override
    public void run() {
        work.run();
    }
}
