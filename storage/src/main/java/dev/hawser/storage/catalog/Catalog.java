package dev.hawser.storage.catalog;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.index.Backlog;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.LiveRows;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replicas and notes that the log holds. New writes and replayed ones change it through the same methods. */
public final class Catalog {
    private static final int SAMPLES_PER_SEGMENT = 32;

    /** The catalog after all records below {@code address}, which is the start of a group. */
    public record Image(long address, int nextIncarnation, List<StoredReplica.Image> replicas,
            List<Long> directoryRecords,
            GarbageEstimator.Image garbageEstimator, Residue.Image residue) {
        public static Image empty(StoreSettings settings) {
            return new Image(0, 1, List.of(), List.of(),
                    new GarbageEstimator.Image(settings.segmentBytes() / SAMPLES_PER_SEGMENT, 0, new int[0]),
                    Residue.Image.EMPTY);
        }

        /** Spares all but what had been dropped or trimmed by then. */
        LiveRows liveRows(Backlog backlog) {
            LiveRows live = new LiveRows(nextIncarnation, backlog);
            replicas.forEach(
                    replica -> live.add(replica.incarnation(), replica.start().trimmed(), replica.start().address()));
            return live;
        }

        Image unwiped() {
            return new Image(address, nextIncarnation, replicas, directoryRecords, garbageEstimator,
                    Residue.Image.UNKNOWN);
        }

        void write(WireWriter out) {
            out.number(address).number(nextIncarnation).list(replicas, StoredReplica.Image::write);
            garbageEstimator.write(out.list(directoryRecords, (directoryRecord, to) -> to.number(directoryRecord)));
            residue.write(out);
        }

        /** {@code earlier} says that a release before streams' names and trimming wrote it. */
        static Image read(WireReader in, boolean earlier, boolean hasRulings,
                Function<WireReader, BatchSummary> batches) {
            return new Image(in.number(), in.smallNumber(),
                    in.list(Integer.MAX_VALUE, from -> StoredReplica.Image.read(from, earlier, hasRulings, batches)),
                    in.list(Integer.MAX_VALUE, WireReader::number), GarbageEstimator.Image.read(in, earlier),
                    hasRulings ? Residue.Image.read(in) : Residue.Image.UNKNOWN);
        }
    }

    public final Hash cluster;
    public final GarbageEstimator garbageEstimator;
    public final PendingRuns pendingRuns;
    public final Residue residue;
    /** By shard, from the directory's at 0. An array, since every entry looks here twice. */
    private volatile AtomicReferenceArray<@Nullable StoredReplica> replicas = new AtomicReferenceArray<>(1);
    /** Their addresses. */
    private final List<Long> directoryRecords;
    private int nextIncarnation;

    public Catalog(Hash cluster, Image image, StoreSettings settings) {
        pendingRuns = new PendingRuns(settings.runSummaryBytes());
        this.cluster = cluster;
        residue = new Residue(image.residue);
        garbageEstimator = new GarbageEstimator(image.garbageEstimator);
        directoryRecords = new ArrayList<>(image.directoryRecords);
        nextIncarnation = image.nextIncarnation;
        image.replicas.forEach(replica -> put(replica.shard(), new StoredReplica(replica, pendingRuns)));
    }

    public synchronized Image image(long address) {
        return new Image(address, nextIncarnation, replicas().stream().map(StoredReplica::image).toList(),
                new ArrayList<>(directoryRecords), garbageEstimator.image(), residue.image());
    }

    @Nullable
    public StoredReplica replica(int shard) {
        AtomicReferenceArray<@Nullable StoredReplica> all = replicas;
        return Shards.ordinal(shard) < all.length() ? all.get(Shards.ordinal(shard)) : null;
    }

    public Collection<StoredReplica> replicas() {
        List<StoredReplica> present = new ArrayList<>();
        for (int shard = Shards.DIRECTORY; Shards.ordinal(shard) < replicas.length(); shard++) {
            StoredReplica replica = replica(shard);
            if (replica != null) {
                present.add(replica);
            }
        }
        return present;
    }

    private void put(int shard, @Nullable StoredReplica replica) {
        if (Shards.ordinal(shard) >= replicas.length()) {
            AtomicReferenceArray<@Nullable StoredReplica> larger = new AtomicReferenceArray<>(
                    Integer.highestOneBit(Shards.ordinal(shard)) * 2);
            replicas().forEach(each -> larger.set(Shards.ordinal(each.shard), each));
            replicas = larger;
        }
        StoredReplica gone = replicas.getAndSet(Shards.ordinal(shard), replica);
        if (gone != null) {
            gone.forgetTail();
        }
    }

    public StoredReplica findOrCreate(int shard) {
        StoredReplica replica = replica(shard);
        return replica != null ? replica : adopt(shard, nextIncarnation);
    }

    /** The replica that a record names. It replaces an older one, whose drop must have been lost. */
    public StoredReplica adopt(int shard, int incarnation) {
        StoredReplica replica = replica(shard);
        if (replica == null || replica.incarnation != incarnation) {
            replica = StoredReplica.empty(cluster, shard, incarnation, pendingRuns);
            put(shard, replica);
            nextIncarnation = Math.max(nextIncarnation, incarnation + 1);
        }
        return replica;
    }

    public void drop(int shard) {
        put(shard, null);
    }

    /** {@code end} is the address after the run's record. */
    public void add(StoredReplica replica, BatchSummary batch, long end) {
        addSlot(replica, pendingRuns.hold(batch), end);
    }

    /** The same for one entry, from one of some {@link dev.hawser.storage.index.Summaries}. */
    public void add(StoredReplica replica, long index, long[] summaries, int at, long end) {
        addSlot(replica, pendingRuns.hold(index, summaries, at), end);
    }

    private void addSlot(StoredReplica replica, int slot, long end) {
        if (!replica.hasTakenEntries) {
            replica.hasTakenEntries = true;
            residue.holdsAfter(replica.shard, replica.committedIndex());
        }
        pendingRuns.claimed(slot, garbageEstimator.count(), garbageEstimator.claim(end, replica.incarnation));
        replica.add(slot, garbageEstimator);
    }

    public void lostData() {
        residue.holdsAnything();
        replicas().forEach(StoredReplica::lostData);
    }

    public synchronized int directoryRecordCount() {
        return directoryRecords.size();
    }

    public synchronized long directoryRecordAddress(int number) {
        return directoryRecords.get(number);
    }

    /** A note takes the place of those from its number on. One that would leave a gap is ignored. */
    public synchronized void putDirectoryRecord(long number, long address) {
        if (number <= directoryRecords.size()) {
            dropDirectoryRecordsFrom((int) number);
            directoryRecords.add(address);
        }
    }

    public synchronized void dropDirectoryRecordsFrom(int number) {
        directoryRecords.subList(number, directoryRecords.size()).clear();
    }
}
