package dev.hawser.client;

import io.netty.util.collection.IntObjectHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one I/O thread sends each shard's appends. An acknowledgement tells all of a client's threads, or else each would
 * ask the former leader once more, which may have handed over because it had too much to do. A guess stays with its thread.
 */
final class Leaders {
    record Seen(int node, long at) {}

    /** It holds until another node than {@code despite} is seen to lead. */
    private record Guess(int node, @Nullable Seen despite) {}

    private final Map<Integer, Seen> seen;
    private final IntObjectHashMap<Guess> guesses = new IntObjectHashMap<>();

    /** @param seen by shard, and shared among the threads */
    Leaders(Map<Integer, Seen> seen) {
        this.seen = seen;
    }

    /** The node to try, or 0. */
    int likely(int shard) {
        Seen last = seen.get(shard);
        Guess guess = guesses.get(shard);
        if (guess != null && (last == null || last.equals(guess.despite))) {
            return guess.node;
        }
        return last == null ? 0 : last.node;
    }

    /** The node to try, if it first acknowledged an append after that time. Otherwise 0. */
    int newSince(int shard, long time) {
        Seen last = seen.get(shard);
        return last != null && last.at - time > 0 && last.node == likely(shard) ? last.node : 0;
    }

    void guess(int shard, int node) {
        guesses.put(shard, new Guess(node, seen.get(shard)));
    }

    void acknowledged(int shard, int node, long sentAt, long now) {
        Seen last = seen.get(shard);
        // A former leader that is behind acknowledges its last appends after its successor has begun to.
        if (last == null || (last.node != node && sentAt - last.at >= 0)) {
            seen.put(shard, new Seen(node, now));
        }
        guesses.remove(shard);
    }
}
