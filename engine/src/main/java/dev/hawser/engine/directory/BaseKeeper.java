package dev.hawser.engine.directory;

import dev.hawser.directory.DirectoryBase;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Urgency;
import java.io.IOException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Puts the directory's newest base in the bundle. It outlives the data folder, so it waits for the peers as a pin does. */
final class BaseKeeper {
    /** The rest after a base, for each of its bytes. It keeps a burst of orders from costing more than 100 KB a second. */
    private static final long REST_NANOS_A_BYTE = 10_000;

    private final Loop loop;
    private final LongPredicate isStoredByMost;
    private @Nullable DirectoryBase newest;
    private boolean writing;
    private long restUntil;

    BaseKeeper(Loop loop, LongPredicate isStoredByMost) {
        this.loop = loop;
        this.isStoredByMost = isStoredByMost;
        restUntil = loop.now();
    }

    void onDelta() {
        DirectoryBase base = loop.directory.takeBase();
        newest = base == null ? newest : base;
    }

    void tick() {
        DirectoryBase base = newest;
        // With an entry after it, by which a start sees that its store goes on from the base.
        if (base != null && !writing && loop.now() - restUntil >= 0 && loop.directory.hasReachedPin()
                && isStoredByMost.test(base.position().index() + 1)) {
            newest = null;
            writing = true;
            loop.offload(Urgency.UPKEEP, () -> write(base), bytes -> {
                writing = false;
                restUntil = loop.now() + bytes * REST_NANOS_A_BYTE;
            });
        }
    }

    private int write(DirectoryBase base) {
        byte[] bytes = base.encode();
        try {
            loop.platform.keepDirectoryBase(bytes);
        } catch (IOException e) {
            // The last base still holds, and the next start only takes longer.
            loop.post(() -> loop.platform.log("cannot write the directory's base: " + e.getMessage()));
        }
        return bytes.length;
    }
}
