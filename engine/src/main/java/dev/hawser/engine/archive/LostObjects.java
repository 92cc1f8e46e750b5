package dev.hawser.engine.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts a {@link VolumeRebuild} whenever a reader or other work finds that the store has lost a certified object. On the loop. */
final class LostObjects {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ShardSet set;
    private final Loop loop;
    private final Proofs proofs;
    private final Publisher publisher;
    private final Lane lane;
    /** By shard; far off while one is under way. */
    private final Map<Integer, Long> workRetryAt = new HashMap<>();
    /** Apart, or readers who keep missing what cannot be made again would take every turn from a trim. */
    private final Map<Integer, Long> readersRetryAt = new HashMap<>();

    LostObjects(ShardSet set, Proofs proofs, Publisher publisher, Lane lane) {
        this.set = set;
        loop = set.loop;
        this.proofs = proofs;
        this.publisher = publisher;
        this.lane = lane;
        set.histories.tellOfLosses((lost, shard) -> loop.post(() -> start(readersRetryAt, shard, lost, 0, null)));
    }

    /**
     * The same step of a job, which still fails if an object is lost.
     *
     * @param place gives an entry of the volume that the step was reading, or 0
     */
    <T> Supplier<@Nullable T> watching(int shard, Supplier<@Nullable T> step, LongSupplier place) {
        return watching(shard, step, place, () -> null);
    }

    /** The same with the certified base of that volume, which this log may never have heard of. */
    <T> Supplier<@Nullable T> watchingVolume(int shard, Supplier<@Nullable T> step, Supplier<@Nullable Hash> base) {
        return watching(shard, step, () -> 0, base);
    }

    private <T> Supplier<@Nullable T> watching(int shard, Supplier<@Nullable T> step, LongSupplier place,
            Supplier<@Nullable Hash> base) {
        return () -> {
            try {
                return step.get();
            } catch (StoreException failure) {
                String lost = failure.missingName();
                if (lost != null) {
                    long entry = place.getAsLong();
                    Hash volume = base.get();
                    loop.post(() -> start(workRetryAt, shard, lost, entry, volume));
                }
                throw failure;
            }
        };
    }

    private void start(Map<Integer, Long> retryAt, int id, String lost, long entry, @Nullable Hash volume) {
        HostedShard shard = set.get(id) != null ? set.get(id) : set.former.get(id);
        ArchiveCertificate newest = shard == null ? null : shard.replica.log().archived();
        if (shard == null || (newest == null && volume == null) || !publisher.isReady()
                || loop.now() - retryAt.getOrDefault(id, loop.now()) < 0) {
            return;
        }
        retryAt.put(id, loop.now() + Long.MAX_VALUE / 2);
        lane.run(id, Urgency.REDUNDANCY,
                new VolumeRebuild(loop, proofs, publisher,
                        WakefulStore.around(set.histories.objects(id), loop.platform),
                        newest == null ? null : new Certified(newest, shard.committed()), lost, entry, volume),
                () -> !shard.isDropped(), wrote -> {
                    boolean mended = Boolean.TRUE.equals(wrote);
                    retryAt.put(id, loop.now() + (mended ? 0 : RETRY_NANOS));
                    if (mended) {
                        loop.platform.log("wrote " + lost + " again");
                        loop.alarm(
                                "the archive had lost objects, which this node has written again; run `archive verify`");
                    }
                });
    }
}
