package dev.hawser.engine.requests;

import dev.hawser.api.Limits;
import dev.hawser.engine.history.History;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.log.Usage;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts what tenants' removals cover. Only the entries say that, so each turn reads a bounded part, and the next goes on from there.
 * The first count goes through a tenant's streams. Later ones add what has been removed since, so that they keep up with a retention.
 * It may wait for the disk or the archive.
 */
final class RemovedUsage {
    private static final int MOST_STEPS = 20_000;
    private static final int NAMES_AT_ONCE = 256;

    /** Something that is left to count, and what follows it. */
    private sealed interface Job {
    }

    /** Every stream: those listed, and those whose names follow them. */
    private record Streams(List<String> listed, String last) implements Job {}

    /** One stream's appends from a version on, that lie after one index and through another. */
    private record Appends(String stream, long version, long after, long through, @Nullable Job then) implements Job {}

    /** What an expiry removes from an index on, but for what is counted: other expiries, and erasures through an index. */
    private record Expired(Removal expiry, long index, List<Removal> counted, long erasedThrough,
            @Nullable Job then) implements Job {}

    /** The streams that are erased by the entries from an index on. */
    private record Erased(long index) implements Job {}

    /**
     * @param rulings what it counts, once no job is left
     * @param steps how many it has taken since it last began with the streams
     */
    private record Count(Rulings rulings, Usage found, @Nullable Job job, long steps) {
        Count with(@Nullable Job next, Usage more) {
            return new Count(rulings, found.plus(more), next, steps + 1);
        }

        Count with(@Nullable Job next) {
            return with(next, Usage.NONE);
        }
    }

    private final Map<HostedShard, Map<Id128, Count>> counts = Collections.synchronizedMap(new WeakHashMap<>());

    /** What the shard's removals cover, at least through an index. Null if that takes another turn. */
    @Nullable
    Usage of(History history, HostedShard shard, Id128 tenant, long lastRemoval) {
        if (lastRemoval == 0) {
            return Usage.NONE;
        }
        Map<Id128, Count> kept = counts.computeIfAbsent(shard, _ -> new ConcurrentHashMap<>());
        Counter counter = new Counter(history, shard.id, tenant);
        Count count = kept.get(tenant);
        for (int step = 0; count == null || count.job != null || count.rulings.lastRemoval() < lastRemoval; step++) {
            if (step == MOST_STEPS || history.hasHadItsTurn()) {
                return null;
            }
            count = count == null || count.job == null ? counter.begin(count) : counter.step(count, count.job);
            kept.put(tenant, count);
        }
        return count.found;
    }

    private record Counter(History history, int shard, Id128 tenant) {
        Count begin(@Nullable Count done) {
            Rulings now = history.rulings(shard);
            // To find the erasures in a long stretch of the log, it is quicker to ask each stream.
            if (done == null || now.lastRemoval() - done.rulings.lastRemoval() > MOST_STEPS + done.steps) {
                return new Count(now, Usage.NONE, new Streams(List.of(), ""), 0);
            }
            Job job = new Erased(done.rulings.lastRemoval() + 1);
            List<Removal> counted = new ArrayList<>(expiries(done.rulings));
            for (Removal expiry : expiries(now)) {
                job = new Expired(expiry, Removed.expiredThrough(done.rulings, tenant, expiry.name()) + 1,
                        List.copyOf(counted), done.rulings.lastRemoval(), job);
                counted.add(expiry);
            }
            return new Count(now, done.found, job, done.steps);
        }

        private List<Removal> expiries(Rulings rulings) {
            return rulings.of(tenant).stream().map(Rulings.Standing::ruling).filter(Removal.class::isInstance)
                    .map(Removal.class::cast).toList();
        }

        Count step(Count count, Job job) {
            return switch (job) {
                case Streams streams -> count(count, streams);
                case Appends appends -> count(count, appends);
                case Expired expired -> count(count, expired);
                case Erased erased -> count(count, erased);
            };
        }

        private Count count(Count count, Streams job) {
            if (job.listed.isEmpty()) {
                List<String> names = history.streams(shard, tenant, (job.last + "\0").getBytes(StandardCharsets.UTF_8),
                        NAMES_AT_ONCE);
                return count.with(names.isEmpty() ? null : new Streams(names, names.getLast()));
            }
            String stream = job.listed.getFirst();
            Job rest = new Streams(job.listed.subList(1, job.listed.size()), job.last);
            long through = isErased(stream, count.rulings.lastRemoval())
                    ? count.rulings.lastRemoval()
                    : Removed.expiredThrough(count.rulings, tenant, stream);
            return count.with(through == 0 || stream.startsWith(Limits.RESERVED_PREFIX)
                    ? rest
                    : new Appends(stream, 1, 0, through, rest));
        }

        private Count count(Count count, Appends job) {
            Id128 key = UnsequencedAppend.streamKey(tenant, job.stream);
            long index = job.version > history.head(shard, key).version()
                    ? 0
                    : history.findVersion(shard, key, job.version);
            if (index == 0 || index > job.through) {
                return count.with(job.then);
            }
            EntryView entry = Pages.indexed(shard, history.view(shard, index));
            int section = entry.sectionOf(job.stream, job.version);
            if (section < 0) {
                throw new DamagedException(shard, 0);
            }
            return count.with(
                    new Appends(job.stream, job.version + entry.events(section), job.after, job.through, job.then),
                    index > job.after ? usage(entry, section) : Usage.NONE);
        }

        private Count count(Count count, Expired job) {
            long index = job.index > job.expiry.through()
                    ? job.index
                    : history.skipTo(shard, Sought.atAnyTime(tenant), job.index);
            if (index > job.expiry.through()) {
                return count.with(job.then);
            }
            EntryView entry = ownEntry(index);
            Usage more = Usage.NONE;
            for (int section = 0; entry != null && section < entry.sections(); section++) {
                String stream = entry.stream(section);
                if (job.expiry.covers(entry.tenantId(), stream, index) && !isErased(stream, job.erasedThrough)
                        && job.counted.stream().noneMatch(other -> other.covers(tenant, stream, index))) {
                    more = more.plus(usage(entry, section));
                }
            }
            return count.with(new Expired(job.expiry, index + 1, job.counted, job.erasedThrough, job.then), more);
        }

        private Count count(Count count, Erased job) {
            if (job.index > count.rulings.lastRemoval()) {
                return count.with(null);
            }
            EntryView entry = ownEntry(job.index);
            RulingEntry ruling = entry == null ? null : entry.ruling();
            Job rest = new Erased(job.index + 1);
            return count.with(ruling != null && ruling.ruling() instanceof Removal removal
                    && removal.scope() == Removal.Scope.STREAM
                            ? new Appends(removal.name(), 1,
                                    Removed.expiredThrough(count.rulings, tenant, removal.name()),
                                    job.index, rest)
                            : rest);
        }

        private @Nullable EntryView ownEntry(long index) {
            return Pages.indexed(shard, history.slot(shard, index)).owner() == tenant.high()
                    ? Pages.indexed(shard, history.view(shard, index))
                    : null;
        }

        private boolean isErased(String stream, long through) {
            Store.Head head = history.head(shard, UnsequencedAppend.streamKey(tenant, stream));
            return head.version() == Removal.ERASED_VERSION && head.index() <= through;
        }

        private static Usage usage(EntryView entry, int section) {
            return new Usage(entry.events(section), entry.dataBytes(section));
        }
    }
}
