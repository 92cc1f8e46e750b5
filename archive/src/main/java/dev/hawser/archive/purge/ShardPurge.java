package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.Tables;
import dev.hawser.directory.topology.Era;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.PurgeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store's side of one shard's {@link Purge}, whose steps call it in the order of its methods. It can be stopped anywhere, and run
 * again or twice at once. Every call may throw {@link StoreException}.
 */
public final class ShardPurge {
    private static final int CACHE_BYTES = 16 << 20;

    /**
     * What it did.
     *
     * @param rewritten the objects that were replaced by editions
     * @param deleted the other objects that were deleted
     * @param damage of the first volume that could not be purged, or null
     */
    public record Outcome(int rewritten, int deleted, @Nullable String damage) {}

    private final ShardObjects objects;
    private final Shredder shredder;
    private final Inventory listed;

    /** Lists the shard's objects. Nothing that a leader uploads later is deleted as abandoned. */
    public ShardPurge(ShardObjects objects, Shredder shredder) {
        this.objects = objects;
        this.shredder = shredder;
        listed = Inventory.take(objects, shredder);
    }

    /** Whether the shard has been recovered or restored since its last finished purge, which left no lost history. */
    static boolean followsALoss(Base newest) {
        PurgeRecord gone = newest.rulings().purge(PurgeRecord.Stage.GONE);
        return era(newest) != (gone == null ? 0 : gone.era())
                || !newest.history().id().equals(gone == null ? Id128.ZERO : gone.history());
    }

    /** The same, or the archive has moved since, and may have been copied before that purge. */
    static boolean mayHaveLostHistory(Base newest, Hash place) {
        PurgeRecord gone = newest.rulings().purge(PurgeRecord.Stage.GONE);
        return followsALoss(newest) || (gone != null && !gone.place().equals(place));
    }

    static long era(Base base) {
        return base.end().term() >>> Era.TERM_BITS;
    }

    /** That a purge which goes by this base may delete. */
    public static PurgeRecord begun(Base newest, long through, Hash place) {
        return record(PurgeRecord.Stage.BEGUN, newest, through, place, Hash.ZERO, 0);
    }

    private static PurgeRecord record(PurgeRecord.Stage stage, Base newest, long through, Hash place, Hash manifest,
            int manifestBytes) {
        return new PurgeRecord(stage, era(newest), newest.history().id(), through, newest.digest(), place, manifest,
                manifestBytes);
    }

    /**
     * Changes nothing.
     *
     * @param newest a certified base that was cut after the listing. So whatever was listed is either in its chain or can never be.
     * @param through the end of the swept base that the nodes have wiped through, or 0 to delete only what the chain does not name
     */
    public Planned plan(Base newest, long through) {
        if (listed.has(objects.baseName(newest.digest()))) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "the archive shows no volume from after the purge began");
        }
        return new Planned(newest, through);
    }

    public final class Planned {
        /** Unless they are to be deleted, the purge must end here: a lost history needs objects that it shares with this one. */
        public final Strays strays;
        private final Base newest;
        private final long through;
        private final PageReader heads = new PageReader(objects.shard(), objects, new PageCache(CACHE_BYTES));
        private final PurgePlan plan;
        private final List<String> strayNames;
        private final Map<ObjectId, ObjectId> editions = new HashMap<>();
        /** With those of earlier purges, whose bases may have been lost since. */
        private final Set<ObjectId> oldTables = new HashSet<>();
        private final List<String> replaced = new ArrayList<>();

        private Planned(Base newest, long through) {
            this.newest = newest;
            this.through = through;
            requireNotOvertaken(newest.rulings().purgedThrough(PurgeRecord.Stage.BEGUN));
            PurgeRecord gone = newest.rulings().purge(PurgeRecord.Stage.GONE);
            Manifest manifest = gone == null ? null : Manifest.fetch(objects, gone);
            editions.putAll(manifest == null ? Map.of() : manifest.editions());
            plan = new PurgePlan(objects, heads, newest, through, gone == null || manifest == null ? 0 : gone.swept(),
                    manifest == null ? 0 : manifest.clearedBefore());
            oldTables.addAll(manifest == null ? Set.of() : manifest.oldTables());
            plan.oldTables.forEach(name -> oldTables.add(Objects.requireNonNull(objects.parse(name))));
            strayNames = listed.all().filter(copy -> plan.isStray(copy.name()) || copy.isUnfinished())
                    .map(Shredder.Copy::name).distinct().toList();
            strays = new Strays(objects, heads, newest, strayNames, followsALoss(newest));
            requireNewIndex(newest, listed);
        }

        /** The old one is the only way to make it again, and no node does that once the purge has begun. */
        private void requireNewIndex(Base base, Inventory stored) {
            if (plan.oldIndex.stream().anyMatch(stored::has)) {
                base.index().forEach(this::read);
            }
        }

        private void read(Table table) {
            Tables.scan(new PageReader(objects.shard(), objects, new PageCache(0)), table, new byte[0])
                    .forEachRemaining(_ -> {});
        }

        /**
         * Once it has begun, no node writes any of its volumes again. A table follows from its volume, and a volume from a log that a
         * node has yet to trim.
         *
         * @param givesUpTables for one that no node can make, as when a table that it merged is lost too
         */
        void requireNothingToRepair(boolean anyHasALog, boolean givesUpTables) {
            long recorded = newest.rulings().purgedThrough(PurgeRecord.Stage.BEGUN);
            long reached = recorded > 0
                    ? recorded
                    : PurgeMarks.begun(objects).mapToLong(PurgeMarks.Mark::through).findFirst().orElse(0);
            List<ObjectId> lost = plan.objectsAfter(reached)
                    .filter(object -> !listed.has(objects.name(object))
                            && !Inventory.gives(objects, objects.name(object)))
                    .toList();
            if (anyHasALog && !lost.isEmpty()) {
                throw notYet("the archive has no " + objects.name(lost.getFirst()),
                        "A node that does not answer may have its events, so start or remove that first");
            }
            Stream.concat(newest.index().stream(),
                    Stream.ofNullable(plan.swept()).flatMap(base -> base.index().stream()))
                    .filter(table -> !givesUpTables && table.lastIndex() > reached && table.lastIndex() <= through
                            && lost.stream().noneMatch(object -> object.attempt() == table.root().object().attempt()))
                    .distinct().forEach(table -> Fetch.unlessDamaged(() -> Fetch.patiently(() -> {
                        read(table);
                        return table;
                    }), damage -> {
                        throw notYet(damage, "Put it back; or delete what is left of it, and read the shard's feed,"
                                + " so that a node makes it again. If none can, --give-up-lost-tables goes on without it,"
                                + " unless the shard has a hold");
                    }));
        }

        private static StoreException notYet(String damage, String advice) {
            return new StoreException(StoreException.Kind.UNAVAILABLE,
                    damage + ", which could not be written again after the purge. " + advice);
        }

        private void requireNotOvertaken(long begun) {
            if (begun > through) {
                throw new StoreException(StoreException.Kind.UNAVAILABLE,
                        "a purge of later removals has overtaken this one");
            }
        }

        public PurgeRecord begun(Hash place) {
            return ShardPurge.begun(newest, through, place);
        }

        /**
         * Deletes and rewrites.
         *
         * @param later a certified base that was cut after {@link #begun} was committed, or after the plan if the level has no records
         * @param begunThrough asks the shard's log anew each time
         * @param beforeEachStray throws if a lost history may no longer be deleted
         * @param id that no other run has
         */
        public Outcome run(Base later, BiPredicate<Seal, Hash> verifies, LongSupplier begunThrough,
                Runnable beforeEachStray, long id) {
            if (era(later) != era(newest) || !later.history().equals(newest.history())) {
                throw new StoreException(StoreException.Kind.UNAVAILABLE,
                        "it has been recovered since the purge began");
            }
            boolean isRecorded = later.rulings().purgedThrough(PurgeRecord.Stage.BEGUN) >= through;
            Runnable requireNotOvertaken = () -> requireNotOvertaken(
                    Math.max(begunThrough.getAsLong(), isRecorded ? 0 : PurgeMarks.addedSince(objects, listed)));
            requireNotOvertaken.run();
            Inventory present = Inventory.take(objects, shredder);
            Base swept = plan.swept();
            if (swept != null) {
                Stream.of(swept, newest, later).flatMap(base -> base.kept().stream()).distinct().forEach(objects::page);
                requireNewIndex(later, present);
                PurgeMarks.pointAt(objects, isRecorded ? later : swept);
            }
            // The heads go before the bodies, since no restore can then start from a base that lacks the removals.
            List<String> deleted = Stream.concat(strayNames.stream(), oldTables.stream().map(objects::name).sorted())
                    .filter(present::has)
                    .toList();
            Set<String> strayed = Set.copyOf(strayNames);
            for (String name : deleted) {
                if (strayed.contains(name)) {
                    beforeEachStray.run();
                }
                present.of(name).forEach(shredder::delete);
            }
            listed.all().filter(copy -> isOldManifest(copy) || plan.isStrayMark(copy.name())).forEach(shredder::delete);
            String damage = plan.damage();
            for (PurgePlan.Target target : plan.targets(original -> isUnsettled(original, present))) {
                try {
                    rewrite(target, present, () -> new ObjectPurge(objects, shredder,
                            new VolumeContents(objects, objects.base(target.indexed()), target.first(), target.last(),
                                    verifies),
                            new ArchivedRemovals(Objects.requireNonNull(swept), heads), through, id,
                            requireNotOvertaken));
                } catch (StoreException failure) {
                    if (!failure.isDamage()) {
                        throw failure;
                    }
                    requireNotOvertaken.run();
                    damage = damage == null ? failure.getMessage() + unproved(target, failure) : damage;
                }
            }
            return new Outcome(replaced.size(), deleted.size(), damage);
        }

        /** If the volume's chain is what is damaged, the objects that cannot be purged without it. */
        private String unproved(PurgePlan.Target target, StoreException failure) {
            String chain = objects.name(new ObjectId(target.originals().getFirst().attempt(), 0));
            return String.valueOf(failure.getMessage()).contains(chain) && target.originals().getFirst().number() > 0
                    ? "; put it back, or give up all events of " + target.originals().stream().map(objects::name)
                            .collect(Collectors.joining(", "))
                            + " by deleting those, with any folder of that name under "
                            + ShardObjects.purgedFolder(objects.shard())
                    : "";
        }

        private boolean isOldManifest(Shredder.Copy copy) {
            PurgeRecord gone = newest.rulings().purge(PurgeRecord.Stage.GONE);
            return gone != null && Manifest.isOne(objects, copy.name())
                    && !copy.name().equals(Manifest.name(objects, gone.manifest()));
        }

        /** Whether the store has any form of it but the one that the last purge left, or may yet be given one. */
        private boolean isUnsettled(ObjectId original, Inventory present) {
            String expected = objects.name(editions.getOrDefault(original, original));
            return forms(original, present)
                    .anyMatch(copy -> ObjectPurge.isEarlierClaim(copy, through)
                            || (copy.size() != 0 && !copy.name().equals(expected)));
        }

        /** Then it holds no removed event, and no earlier purge is about to store an edition of it. */
        private boolean isLost(ObjectId original, Inventory present) {
            return forms(original, present)
                    .noneMatch(copy -> copy.size() > 0 || ObjectPurge.isEarlierClaim(copy, through))
                    && !Inventory.gives(objects, objects.name(original));
        }

        private Stream<Shredder.Copy> forms(ObjectId original, Inventory present) {
            return Stream.concat(present.of(objects.name(original)).stream(),
                    present.under(objects.editionsFolder(original)));
        }

        private void rewrite(PurgePlan.Target target, Inventory present, Supplier<ObjectPurge> ofVolume) {
            Map<Boolean, List<ObjectId>> byLoss = target.originals().stream()
                    .collect(Collectors.partitioningBy(original -> isLost(original, present)));
            Objects.requireNonNull(byLoss.get(true)).forEach(lost -> editions.put(lost, lost.inEdition(Manifest.LOST)));
            List<ObjectId> stored = Objects.requireNonNull(byLoss.get(false));
            if (stored.isEmpty()) {
                return;
            }
            ObjectPurge purge = ofVolume.get();
            for (ObjectId original : stored) {
                ObjectPurge.Standing standing = purge.run(original, present.of(objects.name(original)));
                editions.compute(original, (_, _) -> standing.form().equals(original) ? null : standing.form());
                if (standing.isNew()) {
                    replaced.add(objects.name(original));
                }
            }
        }

        /** Looks at the store afresh, and throws unless it can account for all that is there. */
        public PurgeRecord gone(Hash place) {
            Base swept = plan.swept();
            Manifest left = new Manifest(swept == null ? 0 : swept.end().term(), plan.clearedBefore(), plan.attempts,
                    oldTables, editions);
            Set<String> deleted = Set.copyOf(strayNames);
            // A node may be uploading, but only what is from after its wipe. An overtaken purge writes a file before it finds the name taken.
            new LastLook(objects, through, left).require(Inventory.take(objects, shredder).all()
                    .filter(copy -> !copy.isUnfinished() || deleted.contains(copy.name())
                            || copy.name().matches("purged/[0-9]+/[0-9a-f]{16}-[0-9]+/.*")));
            // Both listings may be short.
            Stream.of(replaced, strayNames, plan.newlyOldTables).flatMap(Collection::stream).sorted()
                    .filter(name -> Inventory.gives(objects, name)).findFirst().ifPresent(name -> {
                        throw LastLook.stillHas(name);
                    });
            byte[] manifest = left.toBytes();
            Hash digest = Manifest.digest(manifest);
            objects.put(Manifest.name(objects, digest), manifest, manifest.length);
            PurgeRecord gone = record(PurgeRecord.Stage.GONE, newest, through, place, digest, manifest.length);
            if (Manifest.fetch(objects, gone) == null) {
                throw StoreException.wrong(Manifest.name(objects, digest), "it is not what was to be stored");
            }
            return gone;
        }
    }
}
