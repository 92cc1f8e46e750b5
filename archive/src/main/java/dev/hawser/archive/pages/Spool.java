package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.SpoolFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on a node's disk the volumes that are being read in log order. Each page of a feed takes a little from all over a volume, and a
 * wide feed is inside one volume of every shard, which no heap can hold: journal/volumes-by-tenant.md.
 *
 * <p>A volume that finds no room is not let in, since driving out another would have both fetched again and again. Safe from any thread.
 */
public final class Spool {
    /** For a reader of a few entries. */
    public static final Spool NONE = new Spool(null, () -> 0);

    /** Long enough for a reader to go round thousands of shards. */
    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** A client's pages may come a little out of order. */
    private static final long PASSED_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long FAULT_REST_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** A small node would put a larger array straight into the old generation. */
    private static final int EXTENT_BYTES = 240 << 10;
    private static final int EXTENTS_AT_ONCE = 32;
    /** The heap's cache has room for so many whole volumes. */
    private static final int FEW_VOLUMES = 2;

    private record Name(int shard, long attempt) {}

    private final @Nullable SpoolFiles files;
    private final LongSupplier nanos;
    private final Map<Name, SpooledVolume> volumes = new ConcurrentHashMap<>();
    /** Those whose files are yet to be deleted. */
    private final List<SpooledVolume> closed = new ArrayList<>();
    private final AtomicLong lastFile = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile @Nullable Long failedAt;

    public Spool(@Nullable SpoolFiles files, LongSupplier nanos) {
        this.files = files;
        this.nanos = nanos;
    }

    /** For the volume that has this page. */
    public Seat seat(int shard, PageRef page) {
        return new Seat(new Name(shard, page.object().attempt()));
    }

    public boolean isEmpty() {
        return volumes.isEmpty();
    }

    /** Whether so many volumes are being read that their pages would leave the heap's cache before their next use. */
    public boolean isCrowded() {
        return volumes.values().stream().filter(volume -> !volume.passed).skip(FEW_VOLUMES).findAny().isPresent();
    }

    /** Deletes what is no longer read, or everything if the disk needs the room. It waits for the disk. */
    public void sweep() {
        try {
            sweep(usedBytes.get() / 2 > roomBytes());
        } catch (IOException failing) {
            // The next sweep tries again.
        }
    }

    /** Deletes every file, whoever is reading it. It throws if one is left. */
    public void clear() {
        try {
            sweep(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void sweep(boolean all) throws IOException {
        long now = nanos.getAsLong();
        volumes.forEach((name, volume) -> {
            if ((all || now - volume.usedAt >= (volume.passed ? PASSED_NANOS : IDLE_NANOS))
                    && volumes.remove(name, volume)) {
                usedBytes.addAndGet(-volume.close());
                closed.add(volume);
            }
        });
        IOException failure = null;
        for (SpooledVolume volume : List.copyOf(closed)) {
            try {
                volume.deleteFile();
                closed.remove(volume);
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    private long roomBytes() {
        Long failed = failedAt;
        try {
            return files == null || (failed != null && nanos.getAsLong() - failed < FAULT_REST_NANOS)
                    ? 0
                    : files.roomBytes();
        } catch (IOException failing) {
            return 0;
        }
    }

    private boolean hasRoomFor(long bytes) {
        return usedBytes.get() + bytes <= roomBytes();
    }

    /** One volume's place in the spool. It is empty, and keeps nothing, until it is taken. */
    public final class Seat {
        private final Name name;

        private Seat(Name name) {
            this.name = name;
        }

        /** Returns whether there is room for so many more bytes. */
        public boolean take(long bytes) {
            SpoolFiles disk = files;
            if (disk == null || !hasRoomFor(bytes)) {
                return false;
            }
            volumes.computeIfAbsent(name, _ -> new SpooledVolume(disk, lastFile.incrementAndGet(), nanos.getAsLong()));
            return true;
        }

        /** A reader has come to the volume's last entry. */
        public void leave() {
            SpooledVolume volume = use();
            if (volume != null) {
                volume.passed = true;
            }
        }

        private @Nullable SpooledVolume use() {
            SpooledVolume volume = volumes.get(name);
            if (volume != null) {
                volume.usedAt = nanos.getAsLong();
            }
            return volume;
        }

        public boolean has(PageRef page) {
            SpooledVolume volume = volumes.get(name);
            return volume != null && volume.has(page);
        }

        /** Fetches those of the pages that it lacks, if there is room for all. Each is checked when it is used. */
        public void fill(PageReader from, List<PageRef> pages) {
            from.cache().inTurn(name, () -> {
                List<Source.Extent> left = PageReader
                        .neighbours(pages.stream().filter(page -> !has(page)).toList(), EXTENT_BYTES).stream()
                        .map(PageReader::extentOf).toList();
                while (!left.isEmpty() && take(left.stream().mapToLong(Source.Extent::length).sum())) {
                    int count = Math.min(left.size(), EXTENTS_AT_ONCE);
                    fetch(from.source(), left.subList(0, count));
                    left = left.subList(count, left.size());
                }
            });
        }

        /** A reader that looks here before the store, and leaves here what it fetches. */
        public PageReader behind(PageReader pages) {
            return new PageReader(pages.shard(), new Source() {
                @Override
                public byte[] read(ObjectId object, int offset, int length) {
                    byte[] bytes = pages.source().read(object, offset, length);
                    keep(object, offset, bytes);
                    return bytes;
                }

                @Override
                public List<byte[]> readAll(List<Extent> extents) {
                    return fetch(pages.source(), extents);
                }
            }, pages.cache(), new Shelf(page -> {
                SpooledVolume volume = use();
                byte[] bytes = volume == null ? null : volume.get(page);
                return bytes != null ? bytes : pages.shelf().get().apply(page);
            }, pages.shelf().put()));
        }

        private List<byte[]> fetch(Source source, List<Source.Extent> extents) {
            List<byte[]> fetched = source.readAll(extents);
            Iterator<byte[]> bytes = fetched.iterator();
            extents.forEach(extent -> keep(extent.object(), extent.offset(), bytes.next()));
            return fetched;
        }

        private void keep(ObjectId object, int offset, byte[] bytes) {
            SpooledVolume volume = use();
            try {
                if (volume != null && hasRoomFor(bytes.length)) {
                    usedBytes.addAndGet(volume.add(object, offset, bytes));
                }
            } catch (IOException failing) {
                failedAt = nanos.getAsLong();
            }
        }
    }
}
