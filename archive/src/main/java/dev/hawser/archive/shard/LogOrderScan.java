package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageWriter;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.LogOrderVolume;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BodyLayout;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fetches a {@link LogOrderVolume}, checks it, and gathers its rows. */
final class LogOrderScan {
    private final ShardObjects objects;
    private final StoredVolume stored;
    private final VolumeRows rows;
    private final PageWriter pages;
    private final VolumeBuffer buffer;
    private final WireWriter slots = new WireWriter();
    private final BodyLayout layout = new BodyLayout();
    private byte[] volume = {};
    private @Nullable InputStream download;
    private int downloaded;
    private @Nullable WireReader unread;

    LogOrderScan(ShardObjects objects, StoredVolume stored, VolumeRows rows, PageWriter pages, VolumeBuffer buffer) {
        this.objects = objects;
        this.stored = stored;
        this.rows = rows;
        this.pages = pages;
        this.buffer = buffer;
    }

    /** Returns whether it is done. */
    boolean step() {
        WireReader in = unread;
        if (in == null) {
            downloadSome();
            return false;
        }
        for (int until = in.position() + Volume.PIECE_BYTES; in.hasMore() && in.position() < until;) {
            readStretch(in);
        }
        if (!in.hasMore()) {
            endSlots();
        }
        return !in.hasMore();
    }

    private void downloadSome() {
        String name = objects.name(stored.id());
        int volumeBytes = stored.bytes();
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
        switch (LogOrderVolume.readStretch(objects.cluster(), in)) {
            case Run run -> {
                IntStream.range(0, run.size()).forEach(entry -> add(run.entries(), entry));
                rows.endStretch(run.signedHead());
                rows.timeMillis = run.timeMillis() == 0 ? rows.timeMillis : run.timeMillis();
            }
            case SealedBatch batch -> {
                batch.entries().forEach(this::add);
                rows.endStretch(batch.signedHead());
                rows.timeMillis = batch.timeMillis() == 0 ? rows.timeMillis : batch.timeMillis();
            }
        }
        rows.addToIndex(Keys.stretch(rows.end.index()),
                PageRef.of(stored.id(), volume, offset, in.position() - offset));
    }

    private void add(Block block, int entry) {
        VersionRow place = follow(new LogPosition(block.term(entry), block.index(entry), block.hash(entry)),
                block.previous(entry), block.tenantId(entry));
        block.lay(entry, layout);
        for (int section = 0; section < block.sections(entry); section++) {
            long[] words = new long[2 * block.events(entry, section)];
            block.copyEventKeys(entry, section, words, 0);
            rows.addSection(place, block.streamKey(entry, section), block.firstVersion(entry, section),
                    layout.ids(block.bytes(), section),
                    IntStream.range(0, words.length / 2).mapToObj(at -> new Id128(words[2 * at], words[2 * at + 1]))
                            .toList(),
                    -1);
            if (block.firstVersion(entry, section) == 1) {
                rows.addName(block.tenantId(entry), block.stream(entry, section));
            }
        }
    }

    private void add(Entry entry) {
        WireReader.require(!(entry.body() instanceof RulingEntry), "its format cannot record a removal or a hold");
        VersionRow place = follow(entry.position(), entry.header().previous(), entry.body().owner());
        for (EventBatch batch : entry.body().sections()) {
            UnsequencedAppend append = batch.unsequenced();
            rows.addSection(place, append.streamKey(), batch.firstVersion(), append.eventIds(), append.eventKeys(), -1);
            if (batch.firstVersion() == 1) {
                rows.addName(append.tenantId(), append.stream());
            }
        }
        if (entry.body() instanceof ControlEntry) {
            rows.control = entry;
        }
    }

    private VersionRow follow(LogPosition position, Hash previous, Id128 owner) {
        rows.follow(position, previous);
        Slots.write(position, owner.high(), slots);
        if (position.index() % Slots.PER_PAGE == 0) {
            endSlots();
        }
        return new VersionRow(position.index(), null, 0);
    }

    private void endSlots() {
        if (slots.size() > 0) {
            rows.addToIndex(Keys.slots(rows.end.index()), pages.add(slots.array(), slots.size()));
            slots.reset();
        }
    }
}
