package dev.hawser.archive.volume;

import dev.hawser.wire.WireWriter;
import java.util.Arrays;

/** Use one for volume after volume. Only a full collection frees arrays of this size, and on one core that stops the node for 100 ms or more. */
public final class VolumeBuffer {
    private static final int SPARE_BYTES = 1 << 20;

    /** For the objects that are uploaded together. */
    final WireWriter uploads = new WireWriter();
    private byte[] bytes = {};

    /** Its array, made at least this long. */
    public byte[] room(int length) {
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length, Math.min(2 * length, Volume.FULL_BYTES + SPARE_BYTES)));
        }
        return bytes;
    }
}
