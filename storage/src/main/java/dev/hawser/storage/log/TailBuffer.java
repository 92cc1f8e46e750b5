package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The newest part of the log, in aligned chunks outside the heap. Writes go to the disk from here, and recent reads are
 * served from here. It grows past its size only while the disk is behind.
 */
final class TailBuffer {
    private final Disk disk;
    private final int chunkBytes;
    private final long mostChunks;
    private final long start;
    private final Map<Long, ByteBuffer> chunks = new ConcurrentHashMap<>();
    private long oldest;
    /** The chunk that was written to last, and its number. */
    private @Nullable ByteBuffer current;
    private long currentNumber;

    TailBuffer(Disk disk, int chunkBytes, long cacheBytes, long start) {
        this.disk = disk;
        this.chunkBytes = chunkBytes;
        this.mostChunks = cacheBytes / chunkBytes;
        this.start = start;
        this.oldest = start / chunkBytes;
    }

    /** One thread at a time, and never skipping a chunk. Chunks wholly below {@code synced} may be used again. */
    void put(long address, byte[] bytes, int length, long synced) {
        for (int done = 0; done < length;) {
            ByteBuffer chunk = chunkToWrite((address + done) / chunkBytes, synced);
            int offset = offset(address + done);
            int piece = Math.min(length - done, chunkBytes - offset);
            chunk.put(offset, bytes, done, piece);
            done += piece;
        }
    }

    private ByteBuffer chunkToWrite(long number, long synced) {
        if (current == null || number != currentNumber) {
            currentNumber = number;
            current = chunks.get(number);
            if (current == null) {
                current = freeChunk(synced);
                chunks.put(number, current);
            }
        }
        return current;
    }

    private ByteBuffer freeChunk(long synced) {
        if (chunks.size() < mostChunks || (oldest + 1) * chunkBytes > synced) {
            return disk.allocate(chunkBytes);
        }
        ByteBuffer chunk = Objects.requireNonNull(chunks.remove(oldest++));
        VarHandle.storeStoreFence();
        return chunk;
    }

    /**
     * Any thread. Returns null if the record at {@code address} has left memory, in which case it is durable.
     *
     * @param arrays gives the array to fill, of at least that length
     */
    byte @Nullable [] get(long address, int skip, int length, IntFunction<byte[]> arrays) {
        long first = address / chunkBytes;
        if (!holds(address)) {
            return null;
        }
        byte[] bytes = arrays.apply(length);
        for (int done = 0; done < length;) {
            long at = address + skip + done;
            ByteBuffer chunk = chunks.get(at / chunkBytes);
            if (chunk == null) {
                return null;
            }
            int piece = Math.min(length - done, chunkBytes - offset(at));
            chunk.get(offset(at), bytes, done, piece);
            done += piece;
        }
        // Chunks leave oldest first, so if the first is still here then none was overwritten during the copy.
        VarHandle.loadLoadFence();
        return chunks.containsKey(first) ? bytes : null;
    }

    boolean holds(long address) {
        return address >= start && chunks.containsKey(address / chunkBytes);
    }

    /** Views of a range that is not durable yet. */
    List<ByteBuffer> slices(long from, long to) {
        List<ByteBuffer> slices = new ArrayList<>();
        for (long at = from; at < to;) {
            int piece = (int) Math.min(to - at, chunkBytes - offset(at));
            slices.add(Objects.requireNonNull(chunks.get(at / chunkBytes)).slice(offset(at), piece));
            at += piece;
        }
        return slices;
    }

    private int offset(long address) {
        return (int) address & (chunkBytes - 1);
    }
}
