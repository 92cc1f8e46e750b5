package dev.hawser.archive.purge;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedTenants;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Rulings;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of {@code archive purge}, for the command and for the simulator. {@code journal/purge-records.md} has the reasons. */
public final class Purge {
    /** Their listings are in memory together. */
    private static final int SHARDS_IN_A_ROUND = 256;
    private static final int REMEMBERED_SIGNATURES = 1 << 12;

    /**
     * What it did, and what it left.
     *
     * @param shards how many have removals
     * @param nodesLeft those that may still hold removed events, and why
     * @param withheld why nothing was recorded as gone, if neither a node nor a shard's own problem says that; or null
     */
    public record Result(int shards, long rewritten, long deleted, NavigableMap<Integer, String> nodesLeft,
            NavigableMap<Integer, String> problems, @Nullable String withheld, boolean reachedTheStore) {
        public boolean isGone() {
            return nodesLeft.isEmpty() && problems.isEmpty() && withheld == null;
        }
    }

    /** How things stood at first. A move that ends later may have copied objects after they were looked for. */
    private record Start(Hash cluster, Hash place, boolean isMoving, boolean hasRecords) {
        static Start of(Directory directory) {
            return new Start(directory.cluster(), directory.archivePlace(), directory.isArchiveMoving(),
                    directory.level() >= Build.FIFTH_LEVEL);
        }
    }

    /** What the operator has given leave to delete, besides removed events. */
    public enum Drops {
        NOTHING, LOST_HISTORY,
        /** No order of the directory can name the holds of a tenant that it has lost. */
        LOST_HISTORY_AND_ITS_HOLDS
    }

    private final PurgeSite site;
    private final ObjectStore store;
    private final Shredder shredder;
    private final Drops drops;
    /** Whether it may go on without a lost table of the index, where nothing is held. */
    private final boolean givesUpTables;
    private final long id;
    private final NavigableMap<Integer, String> nodesLeft = new TreeMap<>();
    private final NavigableMap<Integer, String> problems = new ConcurrentSkipListMap<>();
    /** Problems that keep no other removal of the shard from being purged. */
    private final Map<Integer, String> undeleted = new TreeMap<>();
    /** The shards that may have events of a tenant that the directory has lost, and that has been created again. */
    private final Set<Integer> doubtful = ConcurrentHashMap.newKeySet();
    /** Those of them whose own history has such events. */
    private final Set<Integer> withLostTenants = ConcurrentHashMap.newKeySet();
    /** Why each such tenant's events are kept. */
    private final NavigableSet<String> lostTenants = new ConcurrentSkipListSet<>();
    /** The shards whose only removals are in a history that was given up. */
    private final Set<Integer> withLostRemovals = ConcurrentHashMap.newKeySet();
    private final Map<Integer, PurgeRecord> gone = new ConcurrentSkipListMap<>();
    private final AtomicLong rewritten = new AtomicLong();
    private final AtomicLong deleted = new AtomicLong();

    /** No other run may have the same id. */
    public Purge(PurgeSite site, ObjectStore store, Shredder shredder, Drops drops, boolean givesUpTables, long id) {
        this.site = site;
        this.store = store;
        this.shredder = shredder;
        this.drops = drops;
        this.givesUpTables = givesUpTables;
        this.id = id;
    }

    public Result run(Set<Integer> all) throws IOException, InterruptedException {
        PurgeSite.Archived first = site.archive(PurgeSite.Cut.NO_MORE, all);
        Start start = Start.of(first.directory());
        first.byShard().values().forEach(base -> noteDeletions(first.directory(), base));
        Set<Integer> removing = new ConcurrentSkipListSet<>(
                shardsWhere(first, base -> base.rulings().lastRemoval() > 0));
        Set<Integer> afterLosses = shardsWhere(first, base -> ShardPurge.mayHaveLostHistory(base, start.place));
        forEach(afterLosses.stream().filter(shard -> !removing.contains(shard)).toList(), shard -> {
            if (Strays.haveRemovals(new ShardObjects(store, start.cluster, shard))) {
                withLostRemovals.add(shard);
            }
        });
        if (removing.isEmpty() && withLostRemovals.isEmpty()) {
            return result(0, null, false);
        }
        site.probe();
        Set<Integer> withRemovals = Set.copyOf(removing);
        Predicate<Id128> isUnknown = isUnknown(first.directory());
        doubtful.addAll(first.byShard().keySet());
        forEach(first.byShard().keySet(), shard -> {
            if (removeLostTenants(start, first, shard, isUnknown, withRemovals)) {
                removing.add(shard);
                withLostTenants.add(shard);
            } else {
                doubtful.remove(shard);
            }
        });
        // From then on no mark counts by itself, so a forged one cannot stop the repair that a wipe may need.
        forEach(shardsWhere(first, base -> removing.contains(base.shard()) && !base.rulings().hasPurges()),
                shard -> commit(start, shard, ShardPurge.begun(base(first, shard), 0, start.place)));
        withLostRemovals.removeAll(removing);
        int shards = removing.size() + withLostRemovals.size();
        removing.removeAll(problems.keySet());
        if (removing.isEmpty() && withLostRemovals.isEmpty()) {
            return result(shards, null, false);
        }

        NavigableMap<Integer, Long> through = new TreeMap<>();
        doubtful.addAll(afterLosses);
        doubtful.forEach(shard -> through.put(shard, 0L));
        PurgeSite.Archived swept = site.archive(PurgeSite.Cut.A_SWEPT_VOLUME, removing);
        removing.forEach(shard -> through.put(shard, base(swept, shard).sweptThrough()));
        PurgeSite.Unwiped unwiped = site.wipe(through);
        if (!unwiped.busy().isEmpty()) {
            // It may be keeping the last sound copy of a volume, which it can write again only until the store is purged.
            nodesLeft.putAll(unwiped.busy());
            return result(shards, null, false);
        }
        nodesLeft.putAll(unwiped.all());
        // What a deposed leader is still uploading must be in the listing.
        site.settle().forEach(nodesLeft::putIfAbsent);
        for (List<Integer> round : through.keySet().stream().gather(Gatherers.windowFixed(SHARDS_IN_A_ROUND))
                .toList()) {
            purgeStore(start, round, through);
        }

        String withheld = lostTenants.isEmpty() ? withheld(start) : lostTenants.first();
        if (withheld == null && nodesLeft.isEmpty() && doubtful.isEmpty() && !gone.isEmpty()) {
            forEach(gone.keySet(), shard -> commit(start, shard, Objects.requireNonNull(gone.get(shard))));
            site.archive(PurgeSite.Cut.A_VOLUME, Set.copyOf(gone.keySet()));
        }
        return result(shards, withheld, true);
    }

    /** The directory has a tenant's deletion before its shards do. */
    private void noteDeletions(Directory directory, Base base) {
        directory.rules().all().stream().filter(TenantRules::isDeleted)
                .map(rules -> Objects.requireNonNull(directory.tenant(rules.tenant())))
                .filter(tenant -> tenant.shards().contains(base.shard()) && !base.rulings().isDeleted(tenant.id()))
                .findFirst()
                .ifPresent(tenant -> undeleted.put(base.shard(), "it has yet to carry out the deletion of tenant "
                        + tenant.name() + "; run `hawser tenant delete` again, and then purge again"));
    }

    /**
     * A tenant that a recovery of the directory lost may have been created again, and given the same events. No removal of that one
     * covers the first one's. Returns whether the shard has deleted such a tenant, and has yet to say that it is gone.
     */
    private boolean removeLostTenants(Start start, PurgeSite.Archived archived, int shard, Predicate<Id128> isUnknown,
            Set<Integer> withRemovals) throws InterruptedException {
        Base base = base(archived, shard);
        ArchivedTenants tenants = new ArchivedTenants(start.cluster, base,
                new PageReader(shard, new ShardObjects(store, start.cluster, shard), PageReader.cacheForScans(1)));
        boolean isDue = false;
        for (Id128 lost : tenants.ids().stream().filter(isUnknown).toList()) {
            if (base.rulings().isDeleted(lost)) {
                isDue |= base.rulings().of(lost).getLast().index() > base.rulings()
                        .purgedThrough(PurgeRecord.Stage.GONE);
                continue;
            }
            Tenant heir = archived.directory().tenant(tenants.name(lost));
            if (heir != null && start.hasRecords && heir.shards().shards().stream().anyMatch(withRemovals::contains)) {
                String refusal = drops == Drops.NOTHING
                        ? "--drop-lost-history deletes them"
                        : deleteLost(base, lost, heir.name());
                isDue |= refusal == null;
                if (refusal != null) {
                    lostTenants.add("shard " + shard + " has the events of an earlier tenant " + heir.name()
                            + ", which a recovery gave up; " + refusal);
                }
            }
        }
        return isDue;
    }

    /** Returns why it could not, or null. */
    private @Nullable String deleteLost(Base base, Id128 tenant, String name) throws InterruptedException {
        for (Rulings.Standing standing : base.rulings().of(tenant)) {
            String refusal = drops == Drops.LOST_HISTORY_AND_ITS_HOLDS && standing.ruling() instanceof Hold hold
                    ? site.commit(base.shard(), PurgeOrders.releaseOfLost(hold))
                    : null;
            if (refusal != null) {
                return refusal;
            }
        }
        return site.commit(base.shard(), PurgeOrders.ofLostTenant(tenant, name));
    }

    private void purgeStore(Start start, List<Integer> shards, Map<Integer, Long> through)
            throws IOException, InterruptedException {
        Map<Integer, ShardPurge> listed = new ConcurrentSkipListMap<>();
        forEach(shards,
                shard -> listed.put(shard, new ShardPurge(new ShardObjects(store, start.cluster, shard), shredder)));
        if (listed.isEmpty()) {
            return;
        }
        PurgeSite.Archived newest = site.archive(PurgeSite.Cut.A_VOLUME, Set.copyOf(listed.keySet()));
        Map<Integer, ShardPurge.Planned> plans = new ConcurrentSkipListMap<>();
        forEach(listed.keySet(), shard -> {
            long swept = Objects.requireNonNull(through.get(shard));
            ShardPurge.Planned plan = Objects.requireNonNull(listed.get(shard)).plan(base(newest, shard), swept);
            if (!withLostTenants.contains(shard) && !withLostRemovals.contains(shard)
                    && !plan.strays.mayHaveEventsOf(isUnknown(newest.directory()))) {
                doubtful.remove(shard);
            }
            if (swept > 0 || doubtful.contains(shard) || !plan.strays.mayBeLostHistory()) {
                requireConsent(plan.strays, newest, shard);
                plan.requireNothingToRepair(!nodesLeft.isEmpty(), givesUpTables && !hasHold(newest, shard));
                commit(start, shard, plan.begun(start.place));
                plans.put(shard, plan);
            }
        });
        if (plans.isEmpty()) {
            return;
        }
        PurgeSite.Archived begun = site.archive(PurgeSite.Cut.A_VOLUME, Set.copyOf(plans.keySet()));
        Proofs proofs = new Proofs(begun.directory(), REMEMBERED_SIGNATURES);
        forEach(plans.keySet(), shard -> {
            ShardPurge.Planned plan = Objects.requireNonNull(plans.get(shard));
            Base later = base(begun, shard);
            if (start.hasRecords && later.rulings().purgedThrough(PurgeRecord.Stage.BEGUN) < Objects
                    .requireNonNull(through.get(shard))) {
                throw refusal("the archive does not show that the purge has begun");
            }
            requireConsent(plan.strays, begun, shard);
            Set<String> judged = new HashSet<>();
            ShardPurge.Outcome outcome = plan.run(later, proofs::verifies, () -> site.begunThrough(shard), () -> {
                // Judging a hold reads the lost history, so each is judged once.
                if (plan.strays.mayBeLostHistory() && judged.addAll(site.heldTenants())) {
                    requireConsent(plan.strays, begun, shard);
                }
            }, id);
            rewritten.addAndGet(outcome.rewritten());
            deleted.addAndGet(outcome.deleted());
            if (outcome.damage() != null) {
                throw refusal(outcome.damage());
            }
        });
        site.settle().forEach(nodesLeft::putIfAbsent);
        forEach(plans.keySet(), shard -> {
            gone.put(shard, Objects.requireNonNull(plans.get(shard)).gone(start.place));
            doubtful.remove(shard);
        });
    }

    /** After a recovery only the directory or only the shard may have a hold. The directory is asked now, since a purge can take hours. */
    private void requireConsent(Strays lost, PurgeSite.Archived archived, int shard) {
        if (!lost.mayBeLostHistory()) {
            return;
        }
        Stream<String> committed = base(archived, shard).rulings().all().stream().flatMap(
                each -> each.ruling() instanceof Hold hold && hold.held() ? Stream.of(hold.tenant()) : Stream.empty());
        Stream<String> archivedHolds = archived.directory().rules().all().stream()
                .filter(rules -> !rules.holds().isEmpty())
                .map(TenantRules::tenant);
        Predicate<Id128> isUnknown = isUnknown(archived.directory());
        List<String> held = Stream.of(site.heldTenants().stream(), archivedHolds, committed).flatMap(names -> names)
                .distinct().sorted().filter(name -> {
                    Tenant tenant = archived.directory().tenant(name);
                    // A tenant that was lost and created again has its earlier events under an id that the directory lacks, on any shard.
                    return lost.mayHaveEventsOf(isUnknown)
                            || (tenant != null && tenant.shards().contains(shard)
                                    && lost.mayHaveEventsOf(tenant.id()::equals));
                }).toList();
        if (!held.isEmpty() || drops == Drops.NOTHING) {
            throw refusal("volumes that a recovery or a restore gave up may hold removed events; " + (held.isEmpty()
                    ? "--drop-lost-history deletes them"
                    : "they must stay while there is a hold on tenant " + String.join(", ", held)));
        }
    }

    private static boolean hasHold(PurgeSite.Archived archived, int shard) {
        return base(archived, shard).rulings().all().stream().anyMatch(each -> each.ruling() instanceof Hold);
    }

    private static Predicate<Id128> isUnknown(Directory directory) {
        Set<Id128> known = directory.tenants().stream().map(Tenant::id).collect(Collectors.toSet());
        return tenant -> !known.contains(tenant);
    }

    private static @Nullable String withheld(Start start) {
        if (!start.hasRecords) {
            return "that needs level 5; run `hawser cluster upgrade`, and purge again";
        }
        return start.isMoving
                ? "a copy from the archive's old place could bring events back; after the last copy, run `hawser archive set"
                        + " URL --done`, and purge again"
                : null;
    }

    private void commit(Start start, int shard, PurgeRecord record) throws InterruptedException {
        String failure = start.hasRecords ? site.commit(shard, record) : null;
        if (failure != null) {
            throw refusal(failure);
        }
    }

    /** A shard that has had a problem takes no further step. */
    private void forEach(Collection<Integer> shards, PurgeSite.ShardStep step)
            throws IOException, InterruptedException {
        site.forEach(shards.stream().filter(shard -> !problems.containsKey(shard)).toList(), shard -> {
            try {
                step.take(shard);
            } catch (StoreException failure) {
                problems.put(shard, String.valueOf(failure.getMessage()));
            }
        });
    }

    private static Base base(PurgeSite.Archived archived, int shard) {
        Base base = archived.byShard().get(shard);
        if (base == null) {
            throw refusal("the archive shows no volume of shard " + shard);
        }
        return base;
    }

    private static StoreException refusal(String why) {
        return new StoreException(StoreException.Kind.UNAVAILABLE, why);
    }

    private static Set<Integer> shardsWhere(PurgeSite.Archived archived, Predicate<Base> wanted) {
        return archived.byShard().values().stream().filter(wanted).map(Base::shard)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Result result(int shards, @Nullable String withheld, boolean reachedTheStore) {
        undeleted.forEach(problems::putIfAbsent);
        return new Result(shards, rewritten.get(), deleted.get(), nodesLeft, problems, withheld, reachedTheStore);
    }
}
