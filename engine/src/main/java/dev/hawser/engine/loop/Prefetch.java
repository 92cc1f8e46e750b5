package dev.hawser.engine.loop;

import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a batch of work will need into the processor's cache, and changes nothing. With thousands of replicas
 * nearly every object is cold. Followed one by one, each reference costs a trip to memory. Listed beforehand and read in
 * a short loop, dozens of trips overlap.
 */
public final class Prefetch {
    /** How many replicas to load at once. Many more would be out of the cache again before their turn came. */
    public static final int WINDOW = 32;

    /** A replica, as far as loading it goes. */
    public interface Target {
        long committed();

        Object[] parts();
    }

    private final IntFunction<@Nullable Target> hosted;
    private final int[] wanted = new int[2 * WINDOW];
    private int count;
    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    Prefetch(IntFunction<@Nullable Target> hosted) {
        this.hosted = hosted;
    }

    /** Does the pieces of work in order, each on a replica that has just been loaded. */
    public void forEach(int pieces, IntUnaryOperator shardOf, IntConsumer work) {
        for (int from = 0; from < pieces; from += WINDOW) {
            int to = Math.min(pieces, from + WINDOW);
            for (int i = from; i < to; i++) {
                want(shardOf.applyAsInt(i));
            }
            load();
            for (int i = from; i < to; i++) {
                work.accept(i);
            }
        }
    }

    void want(int shard) {
        wanted[count++] = shard;
        if (count == wanted.length) {
            load();
        }
    }

    /** Each pass goes one reference further, so that no load in it waits for another. */
    void load() {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += hosted.apply(wanted[i]) == null ? 0 : 1;
        }
        for (int i = 0; i < count; i++) {
            Target shard = hosted.apply(wanted[i]);
            read += shard == null ? 0 : shard.committed();
        }
        for (int i = 0; i < count; i++) {
            Target shard = hosted.apply(wanted[i]);
            read += shard == null ? 0 : shard.parts().length;
        }
        for (int i = 0; i < count; i++) {
            Target shard = hosted.apply(wanted[i]);
            if (shard != null) {
                load(shard.parts());
            }
        }
        count = 0;
        sum += read;
    }

    void load(Object[] parts) {
        long read = 0;
        for (Object part : parts) {
            // Asking for an object's type reads its first line.
            if (part instanceof long[] words) {
                read += words[words.length / 3] + words[2 * words.length / 3] + words[words.length - 1];
            }
        }
        sum += read;
    }
}
