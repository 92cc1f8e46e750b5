package dev.hawser.engine.archive;

import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A node's side of a purge: it trims shards early, and has the store rid its files of what is trimmed. The trims are ordinary ones, so
 * whoever asks for this can cost the node work, but no entry. On the loop. See {@code journal/wipes.md}.
 */
public final class LocalWipe {
    /** Each wipe of the store reads the whole log, so shards that are ready wait this long for the next to be. */
    private static final long GATHER_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** What a node waits for. The reason is empty once all is gone. */
    public record Wait(String reason, boolean needsFlush) {}

    private final ShardSet set;
    private final Loop loop;
    private final ReadBackIndex readBack;
    private final BaseInstaller installer;
    /** By shard, the last entry that must go. A restart forgets it, and the purge asks again. */
    private final Map<Integer, Long> wanted = new TreeMap<>();
    private final Lane lane;
    /** By shard, the end of the last certified base that was looked at for a sweep. */
    private final Map<Integer, Long> lookedAt = new HashMap<>();
    private Set<Integer> ready = Set.of();
    private long readySince;

    LocalWipe(ShardSet set, TrimSchedule trimming, Lane lane) {
        this.lane = lane;
        this.set = set;
        loop = set.loop;
        readBack = trimming.readBack;
        installer = trimming.installer;
    }

    /** Asking again does no harm. */
    public Wait want(Map<Integer, Long> through) {
        wanted.putAll(through);
        List<Integer> left = through.keySet().stream().sorted().filter(shard -> !isGone(shard)).toList();
        return new Wait(left.stream().min(Comparator.comparing(this::isReady)).map(this::obstacle).orElse(""),
                left.stream().map(set::get).anyMatch(shard -> shard != null && !isArchived(shard)));
    }

    private boolean isArchived(HostedShard shard) {
        ArchiveCertificate newest = readBack.newest(shard);
        return newest != null && newest.through() >= through(shard.id) && newest.through() >= runEnd(shard.id);
    }

    private long through(int shard) {
        return wanted.getOrDefault(shard, 0L);
    }

    private boolean isGone(int shard) {
        return loop.store.trims().goneThrough(shard) >= through(shard);
    }

    /** Whether only dead records of the log are left. */
    private boolean isReady(int shard) {
        return set.former.get(shard) == null && installer.sweptThrough(shard) >= through(shard)
                && (set.get(shard) == null || loop.store.trims().trimmed(shard) >= through(shard));
    }

    private String obstacle(int id) {
        HostedShard shard = set.get(id);
        if (loop.store.health() != Store.Health.OK) {
            return loop.store.trouble();
        } else if (isReady(id)) {
            return loop.store.hasDamage()
                    ? "its log is damaged, and must be mended first"
                    : "it has " + Math.ceilDiv(loop.store.trims().bytesToWipe(), 1 << 20) + " MiB of log left to wipe";
        } else if (shard == null) {
            return "it has yet to delete its former replica of shard " + id;
        } else if (shard.committed() < through(id)) {
            return "it has yet to catch up on shard " + id;
        } else if (!isArchived(shard)) {
            return "shard " + id + " has yet to be archived";
        }
        return "it has yet to read shard " + id + " back from the archive, and trim it";
    }

    /** A stored run is trimmed whole. Returns 0 if there is none to trim. */
    private long runEnd(int shard) {
        try {
            Store.Span span = loop.store.span(shard, through(shard));
            return span == null ? 0 : span.last();
        } catch (DamagedException damage) {
            set.repairs.found(damage);
            return 0;
        }
    }

    /**
     * Only a purge has a base swept, or the loss of a purged shard's heads. So a node that was away, or whose disk was put back, or whose base
     * names those heads, needs no telling once it has the certificate.
     */
    private void followSweep(HostedShard shard) {
        StoredBase own = loop.store.trims().base(shard.id);
        if (own != null) {
            follow(own.base());
        }
        ArchiveCertificate newest = readBack.newest(shard);
        if (newest != null
                && newest.through() > lookedAt.getOrDefault(shard.id, own == null ? 0 : own.certificate().through())
                && loop.store.rulings(shard.id).lastRemoval() > 0) {
            lookedAt.put(shard.id, newest.through());
            lane.run(shard.id, Urgency.REDUNDANCY,
                    () -> set.histories.objects(shard.id).base(newest.statement().base()),
                    base -> {
                        if (base == null) {
                            lookedAt.remove(shard.id);
                        } else {
                            follow(base);
                        }
                    });
        }
    }

    private void follow(Base base) {
        if (base.sweptThrough() > 0) {
            wanted.merge(base.shard(), base.sweptThrough(), Math::max);
        }
    }

    void eachSecond() {
        set.all().forEach(this::followSweep);
        wanted.keySet().removeIf(this::isGone);
        wanted.keySet().stream().map(set::get).filter(Objects::nonNull).forEach(this::trim);
        Set<Integer> now = wanted.keySet().stream().filter(this::isReady)
                .collect(Collectors.toCollection(TreeSet::new));
        if (!now.equals(ready)) {
            ready = now;
            readySince = loop.now();
        }
        if (!ready.isEmpty() && (ready.size() == wanted.size() || loop.now() - readySince >= GATHER_NANOS)) {
            loop.store.wipe(ready);
        }
    }

    private void trim(HostedShard shard) {
        long end = isArchived(shard) ? runEnd(shard.id) : 0;
        if (end > 0) {
            // A purge deletes the heads of every earlier base, so each step of the trim needs the last one.
            readBack.want(shard, end);
            if (readBack.through(shard) >= end) {
                installer.trim(shard, end);
            }
        }
    }
}
