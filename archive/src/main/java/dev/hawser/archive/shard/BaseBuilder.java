package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageWriter;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.Merge;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the base that follows from the one before and a volume, which it fetches. The leader uploads what it makes, and
 * everyone finds each object in the store, byte for byte. So whoever gets a base from this has checked all that is new
 * in it. It works in short steps, which may throw {@link StoreException}; it is then of no more use. Its buffer is overwritten.
 */
public final class BaseBuilder {
    /** A leader that lied could have repeated an id. The first stays, as the answer to a retry. */
    private static final Merge.Rule INDEX = new Merge.Rule(8, false, (older, _) -> older);

    private final ShardObjects objects;
    private final @Nullable Base previous;
    private final ObjectId volumeId;
    private final int volumeBytes;
    private final BiPredicate<Seal, Hash> verifies;
    private final PageWriter pages;
    private final VolumeRows rows;
    private final Volume buffer;
    private byte[] volume = {};
    private @Nullable InputStream download;
    private int downloaded;
    private @Nullable WireReader unread;
    private @Nullable SignedHead tip;
    private long timeMillis;
    private @Nullable Merge merge;
    private @Nullable List<Table> index;

    private BaseBuilder(ShardObjects objects, @Nullable Base previous, long attempt, int volumeBytes,
            BiPredicate<Seal, Hash> verifies, boolean uploads, Volume buffer) {
        this.buffer = buffer;
        this.objects = objects;
        this.previous = previous;
        volumeId = new ObjectId(attempt, 0);
        this.volumeBytes = volumeBytes;
        this.verifies = verifies;
        pages = new PageWriter(objects, attempt, uploads);
        rows = previous == null
                ? new VolumeRows(pages, LogPosition.origin(objects.cluster(), objects.shard()), null)
                : new VolumeRows(pages, previous.end(), previous.control());
        timeMillis = totalsBefore().timeMillis();
    }

    /** For the leader that has uploaded the volume. */
    public static BaseBuilder writing(ShardObjects objects, @Nullable Base previous, long attempt, int volumeBytes,
            BiPredicate<Seal, Hash> verifies, Volume buffer) {
        return new BaseBuilder(objects, previous, attempt, volumeBytes, verifies, true, buffer);
    }

    /** Takes only the volume's name and size from {@code claimed}. The caller compares the result with it. */
    public static BaseBuilder checking(ShardObjects objects, @Nullable Base previous, Base claimed,
            BiPredicate<Seal, Hash> verifies, Volume buffer) {
        return new BaseBuilder(objects, previous, claimed.attempt(), claimed.volumeBytes(), verifies, false, buffer);
    }

    /** Returns the base once it is complete. */
    public @Nullable Base step() {
        if (merge != null) {
            return mergeSome(merge);
        }
        try {
            readSome();
            return null;
        } catch (MalformedException e) {
            throw StoreException.wrong(objects.name(volumeId), Objects.requireNonNull(e.getMessage()));
        }
    }

    private void readSome() {
        if (unread == null) {
            downloadSome();
        } else if (unread.hasMore()) {
            for (int until = unread.position() + Volume.PIECE_BYTES; unread.hasMore() && unread.position() < until;) {
                readStretch(unread);
            }
        } else {
            WireReader.require(rows.control != null, "its log does not begin with a term");
            unread = null;
            merge = new Merge(INDEX, previous == null ? List.of() : previous.index(), rows.index(), rows.end.index(),
                    objects, pages);
        }
    }

    private void downloadSome() {
        String name = objects.name(volumeId);
        if (download == null) {
            WireReader.require(volumeBytes > 0 && volumeBytes <= Volume.MAX_BYTES, "no volume has its size");
            volume = buffer.room(volumeBytes);
            download = objects.store().open(name, 0);
        }
        boolean goesOn = false;
        try {
            int wanted = Math.min(Volume.PIECE_BYTES, volumeBytes - downloaded);
            if (download.readNBytes(volume, downloaded, wanted) < wanted) {
                throw StoreException.tooShort(name);
            }
            downloaded += wanted;
            goesOn = downloaded < volumeBytes;
            unread = goesOn ? null : new WireReader(ByteBuffer.wrap(volume, 0, volumeBytes));
        } catch (IOException e) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "the archive stopped sending " + name, e);
        } finally {
            if (!goesOn) {
                close(download);
            }
        }
    }

    private static void close(InputStream in) {
        try {
            in.close();
        } catch (IOException e) {
            // It has given all that it will.
        }
    }

    private void readStretch(WireReader in) {
        int offset = in.position();
        Stretch stretch = Volume.readStretch(objects.cluster(), in);
        tip = stretch instanceof Run run ? run.signedHead() : ((SealedBatch) stretch).signedHead();
        WireReader.require(verifies.test(tip.seal(), stretch.end().hash()), "a seal in it does not verify");
        rows.add(stretch, PageRef.of(volumeId, volume, offset, in.position() - offset));
        timeMillis = stretch.timeMillis() == 0 ? timeMillis : stretch.timeMillis();
    }

    private @Nullable Base mergeSome(Merge current) {
        List<Table> tables = current.step();
        if (tables != null && index == null) {
            index = tables;
            merge = new Merge(StreamHead.RULE, previous == null ? List.of() : previous.heads(), rows.heads(),
                    rows.end.index(), objects, pages);
        } else if (tables != null) {
            return finish(Objects.requireNonNull(index), tables);
        }
        return null;
    }

    private Base finish(List<Table> indexTables, List<Table> heads) {
        Base.Totals before = totalsBefore();
        Base base = new Base(objects.shard(), previous == null ? Hash.ZERO : previous.digest(), volumeId.attempt(),
                volumeBytes, rows.end, Objects.requireNonNull(tip), Objects.requireNonNull(rows.control),
                new Base.Totals(before.volumes() + 1, before.events() + rows.events,
                        before.bytes() + volumeBytes + pages.bytes(), timeMillis),
                indexTables, heads);
        byte[] encoded = base.toBytes();
        pages.settle(objects.baseName(Base.digest(encoded)), encoded, encoded.length);
        return base;
    }

    private Base.Totals totalsBefore() {
        return previous == null ? Base.Totals.NONE : previous.totals();
    }
}
