package dev.hawser.archive.volume;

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

/** A volume as before level 4: one object of stretch after stretch, in the forms in which members copy them. */
public final class LogOrderVolume implements Volume {
    private final VolumeBuffer buffer;
    private final WireWriter encoding = new WireWriter();
    private int size;
    private long weight;

    public LogOrderVolume(VolumeBuffer buffer) {
        this.buffer = buffer;
    }

    @Override
    public void add(Stretch stretch) {
        encode(stretch);
        System.arraycopy(encoding.array(), 0, buffer.room(size + encoding.size()), size, encoding.size());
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

    @Override
    public long usualAttempt(Hash previousBase) {
        return Sha256.of(Sha256.scratch(), buffer.room(size), 0, size).a() ^ previousBase.a();
    }

    @Override
    public long weight() {
        return weight;
    }

    @Override
    public StoredVolume uploadSome(ShardObjects objects, long attempt, Runnable pause) {
        byte[] bytes = buffer.room(size);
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
        return StoredVolume.inLogOrder(attempt, size);
    }

    /** Hashes each entry. */
    public static Stretch readStretch(Hash cluster, WireReader in) {
        return in.bool() ? Run.read(cluster, in) : SealedBatch.read(cluster, in);
    }
}
