package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A witness outside the log to how far the log was durable, so that a lost end does not pass for a torn write. Its two
 * slots are written in turn, and the higher one counts.
 *
 * <p>Every release reads both slots before anything else, so one slot in a newer format makes an older release refuse the
 * folder. The first {@link #advance} writes that slot, before the log is written to.
 */
final class Anchor {
    static final String FILE = "anchor";
    private static final Comparator<Label> AGE = Comparator.comparingLong(Label::end).thenComparingInt(Label::format);

    private final Disk disk;
    private @Nullable Label newest;
    private int nextSlot;

    Anchor(Disk disk, boolean exists) throws IOException {
        this.disk = disk;
        for (int slot = 0; exists && slot < 2; slot++) {
            Label label = Label.read(disk, FILE, (long) slot * disk.blockBytes());
            if (label != null && (newest == null || AGE.compare(label, newest) > 0)) {
                newest = label;
                nextSlot = 1 - slot;
            }
        }
    }

    /** Null if the file is missing or both slots are damaged. */
    @Nullable
    Identity identity() {
        return newest == null ? null : newest.identity();
    }

    long durable() {
        return newest == null ? 0 : newest.end();
    }

    void advance(Identity identity, long durable) throws IOException {
        if (newest != null && durable <= newest.end() && newest.format() == Label.FORMAT) {
            return;
        }
        int block = disk.blockBytes();
        Label label = new Label(identity, 2L * block, Math.max(durable, durable()), 0);
        ByteBuffer slots = ByteBuffer.allocate(2 * block);
        label.writeTo(slots);
        if (newest == null) {
            label.writeTo(slots.slice(block, block));
            WholeFiles.replace(disk, FILE, slots.array());
        } else {
            try (Disk.Output out = disk.open(FILE, Disk.Access.CACHED)) {
                out.write((long) nextSlot * block, slots.limit(block));
                out.sync();
            }
            nextSlot = 1 - nextSlot;
        }
        newest = label;
    }
}
