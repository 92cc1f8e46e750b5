package dev.hawser.storage.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Large buffers outside the heap. They are in huge pages because a killed process keeps its sockets until its pages are
 * freed, and so hides its end from its peers.
 *
 * <p>The first write to a huge page can take a virtual machine 8 ms, while its host finds the memory. The log's tail grows
 * a page at a time on the engine's thread, so another thread writes to each next page first.
 */
final class HugePages {
    static final int PAGE_BYTES = 2 << 20;
    private static final int SMALL_PAGE_BYTES = 4096;

    private final AtomicReference<@Nullable MemorySegment> spare = new AtomicReference<>();
    private final AtomicBoolean preparing = new AtomicBoolean();

    /** Zeroed. */
    ByteBuffer allocate(int bytes) {
        if (bytes != PAGE_BYTES) {
            return Libc.allocateHuge(bytes, Arena.ofAuto()).asByteBuffer();
        }
        MemorySegment ready = spare.getAndSet(null);
        if (preparing.compareAndSet(false, true)) {
            Thread.ofPlatform().daemon().name("hawser-pages").start(this::prepareSpare);
        }
        return (ready == null ? Libc.allocateHuge(bytes, Arena.ofAuto()) : ready).asByteBuffer();
    }

    private void prepareSpare() {
        MemorySegment page = Libc.allocateHuge(PAGE_BYTES, Arena.ofAuto());
        ByteBuffer bytes = page.asByteBuffer();
        // The system may have given small pages after all.
        for (int at = 0; at < PAGE_BYTES; at += SMALL_PAGE_BYTES) {
            bytes.put(at, (byte) 0);
        }
        spare.set(page);
        preparing.set(false);
    }
}
