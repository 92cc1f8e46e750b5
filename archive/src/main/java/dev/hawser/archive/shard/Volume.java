package dev.hawser.archive.shard;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.Content;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.util.Arrays;

/**
 * A range of one shard's log as one object: stretch after stretch, in the forms in which members copy them. Use one for
 * volume after volume. Only a full collection frees arrays of this size, and on one core that stops the node for 100 ms or more.
 */
public final class Volume {
    /** A leader ends a volume with the stretch that takes it past this size, or past its own lower limit. */
    public static final int FULL_BYTES = 16 << 20;
    static final int MAX_BYTES = FULL_BYTES + 2 * SealedBatch.MAX_WEIGHT;
    /** About what a step may send or read. */
    static final int PIECE_BYTES = 256 << 10;
    private static final int SPARE_BYTES = 1 << 20;

    private final WireWriter encoding = new WireWriter();
    private byte[] bytes = {};
    private int size;
    private long weight;

    public void clear() {
        size = 0;
        weight = 0;
    }

    public void add(Stretch stretch) {
        encode(stretch);
        System.arraycopy(encoding.array(), 0, room(size + encoding.size()), size, encoding.size());
        size += encoding.size();
        weight += stretch.weight();
    }

    /** Whether the stretch is, byte for byte, that page of a volume. */
    public boolean isPage(Stretch stretch, PageRef page) {
        encode(stretch);
        return page.matches(encoding.toBytes());
    }

    private void encode(Stretch stretch) {
        switch (stretch) {
            case Run run -> run.write(encoding.reset().bool(true));
            case SealedBatch batch -> batch.write(encoding.reset().bool(false));
        }
    }

    /** Its array, made at least this long. */
    byte[] room(int length) {
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length, Math.min(2 * length, FULL_BYTES + SPARE_BYTES)));
        }
        return bytes;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** Names its objects, unless that name is spoilt. It follows from the bytes, so that a lost base can be made again. */
    public long usualAttempt(Hash previousBase) {
        return Sha256.of(Sha256.scratch(), bytes, 0, size).a() ^ previousBase.a();
    }

    /** More than its bytes if its events are small, since each takes memory while the index is made. */
    public long weight() {
        return weight;
    }

    /**
     * Returns its size. Whether the store has it shows when its base is made.
     *
     * @param pause is run each time that the store has read a piece, and may wait
     */
    public int upload(ShardObjects objects, long attempt, Runnable pause) {
        objects.store().put(objects.name(new ObjectId(attempt, 0)),
                new Content(size, () -> new ByteArrayInputStream(bytes, 0, size) {
                    @Override
                    public synchronized int read(byte[] into, int from, int length) {
                        int count = super.read(into, from, Math.min(length, PIECE_BYTES));
                        if (count > 0 && pos % PIECE_BYTES < count) {
                            pause.run();
                        }
                        return count;
                    }
                }));
        return size;
    }

    /** Hashes each entry. */
    static Stretch readStretch(Hash cluster, WireReader in) {
        return in.bool() ? Run.read(cluster, in) : SealedBatch.read(cluster, in);
    }
}
