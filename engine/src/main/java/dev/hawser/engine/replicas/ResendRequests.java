package dev.hawser.engine.replicas;

import dev.hawser.peer.message.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * Thins out a replica's requests for entries. It makes the same one for each message that it refuses, and its leader ignores
 * the repeats. They are counted here because a refused message may change nothing in the replica.
 */
final class ResendRequests {
    private record Sent(Message.Ack request, long at) {}

    private final long gapNanos;
    /** By shard. */
    private final Map<Integer, Sent> last = new HashMap<>();

    ResendRequests(long gapNanos) {
        this.gapNanos = gapNanos;
    }

    boolean isRepeat(Message message, long now) {
        if (!(message instanceof Message.Ack ack) || ack.resendAfter() < 0) {
            return false;
        }
        Sent before = last.get(ack.shard());
        boolean repeat = before != null && before.request.equals(ack) && now - before.at < gapNanos;
        if (!repeat) {
            last.put(ack.shard(), new Sent(ack, now));
        }
        return repeat;
    }
}
