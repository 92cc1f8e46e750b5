package dev.hawser.archive.purge;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.PurgeMarks;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of the store all that one shard's archived removals cover. It can be stopped anywhere, and run again or twice at once. Every call
 * may throw {@link StoreException}. See {@code journal/purge.md}.
 */
public final class ShardPurge {
    private static final int CACHE_BYTES = 16 << 20;

    /**
     * What it did.
     *
     * @param rewritten the objects that were replaced by editions
     * @param deleted the other objects that were deleted
     * @param refusal why it changed nothing, in order to keep a lost history whole; or null
     * @param damage of the first volume that could not be purged, or null
     */
    public record Outcome(int rewritten, int deleted, @Nullable String refusal, @Nullable String damage) {
        public boolean hasOtherHistory() {
            return refusal != null;
        }

        /** Null if all that was removed has left the store. */
        public @Nullable String problem() {
            return hasOtherHistory() ? refusal : damage;
        }
    }

    /** Is asked before the first deletion, if the store has volumes that a recovery or a restore gave up. */
    public interface Consent {
        Consent WITHHELD = _ -> "--drop-lost-history deletes them";

        /** Null lets them go. */
        @Nullable
        String objection(Strays lost);
    }

    private final ShardObjects objects;
    private final Shredder shredder;
    private final Map<String, List<Shredder.Copy>> listed;
    /** A purge that had begun by then has not overtaken this one. If it reaches further, it is of another history. */
    private final Set<PurgeMarks.Mark> begunBefore;

    /** Lists the shard's objects. Nothing that a leader uploads later is deleted as abandoned. */
    public ShardPurge(ShardObjects objects, Shredder shredder) {
        this.objects = objects;
        this.shredder = shredder;
        listed = list();
        begunBefore = PurgeMarks.begun(objects).collect(Collectors.toSet());
    }

    private Map<String, List<Shredder.Copy>> list() {
        return shredder.copies(objects.folder()).stream().collect(Collectors.groupingBy(Shredder.Copy::name));
    }

    /**
     * Returns once the store lists nothing that it has deleted.
     *
     * @param newest a certified base that has been swept or follows one, and that was cut after this purge was made. So whatever was
     *     listed then is either in its chain or can never be.
     */
    public Outcome run(Base newest, BiPredicate<Seal, Hash> verifies, Consent consent) {
        if (listed.containsKey(objects.baseName(newest.digest()))) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "the archive shows no volume from after the purge began");
        }
        Runnable requireNotOvertaken = () -> PurgeMarks.requireNotOvertaken(objects,
                newest.sweptThrough(), begunBefore);
        requireNotOvertaken.run();
        Map<String, List<Shredder.Copy>> copies = list();
        PageReader heads = new PageReader(objects.shard(), objects, new PageCache(CACHE_BYTES));
        PurgePlan plan = new PurgePlan(objects, heads, newest, unsettled(copies.keySet()));
        Base swept = plan.swept();
        List<String> strays = listed.values().stream().map(List::getFirst)
                .filter(copy -> plan.isStray(copy.name()) || shredder.isUnfinished(copy)).map(Shredder.Copy::name)
                .sorted().toList();
        Strays others = new Strays(objects, heads, newest, strays, plan.followsALoss);
        String objection = others.mayBeLostHistory() ? consent.objection(others) : null;
        if (objection != null) {
            // A lost history needs the heads and the bodies that it shares with this one.
            return new Outcome(0, 0,
                    "volumes that a recovery or a restore gave up may hold removed events; " + objection, null);
        }

        Stream.concat(swept.kept().stream(), newest.kept().stream()).distinct().forEach(objects::page);
        PurgeMarks.begin(objects, swept);
        // The heads go first, since no restore can then start from a base that lacks the removals.
        List<String> deleted = delete(
                Stream.concat(plan.oldHeads.stream(), strays.stream()).toList(), copies);
        List<String> settled = new ArrayList<>();
        List<String> rewritten = new ArrayList<>();
        String damage = null;
        for (PurgePlan.Target target : plan.targets) {
            try {
                ObjectPurge purge = new ObjectPurge(objects, shredder,
                        new VolumeContents(objects, objects.base(target.base()), target.first(), verifies),
                        new ArchivedRemovals(swept, heads), swept.end().index(), requireNotOvertaken);
                for (ObjectId original : target.originals()) {
                    String name = objects.name(original);
                    if (purge.run(original, copies.getOrDefault(name, List.of()))) {
                        rewritten.add(name);
                    }
                    settled.add(name);
                }
            } catch (StoreException failure) {
                if (!failure.isDamage()) {
                    throw failure;
                }
                damage = damage == null ? failure.getMessage() : damage;
            }
        }
        Set<String> left = list().keySet();
        requireGone(Stream.concat(deleted.stream(), rewritten.stream()), left);
        requireNotOvertaken.run();
        if (damage == null) {
            PurgeMarks.finish(objects, swept, settled.stream().filter(name -> !left.contains(name)).toList());
        }
        return new Outcome(rewritten.size(), deleted.size(), null, damage);
    }

    /** The removals through this entry have left that place. A mark counts only if it names a base of a replica's own log. */
    public static long goneThrough(ShardObjects objects, ArchiveLocation place, Base own) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        ArchivedLog log = new ArchivedLog(objects.cluster(), own, pages, pages);
        return PurgeMarks.gone(objects, place).filter(mark -> mark.through() <= own.sweptThrough())
                .filter(mark -> Boolean.TRUE.equals(Strays.unlessDamaged(() -> {
                    Base base = objects.base(mark.base());
                    while (base.sweptThrough() == mark.through() && !base.isSwept()) {
                        base = objects.base(base.previous());
                    }
                    return base.sweptThrough() == mark.through() && Strays.isIn(log, base);
                }))).findFirst().map(PurgeMarks.Mark::through).orElse(0L);
    }

    /** Takes an object of which the store has several forms, or an original that was deleted before. */
    private Predicate<ObjectId> unsettled(Set<String> present) {
        Map<String, Long> editions = objects.store().stream(ShardObjects.purgedFolder(objects.shard()), "")
                .collect(Collectors.groupingBy(item -> item.name().substring(0, item.name().lastIndexOf('/') + 1),
                        Collectors.counting()));
        Set<String> replaced = PurgeMarks.replaced(objects);
        return object -> {
            long count = editions.getOrDefault(objects.editionsFolder(object), 0L);
            return count > 1 || (present.contains(objects.name(object))
                    && (count > 0 || replaced.contains(objects.name(object))));
        };
    }

    /** Returns those that were there. */
    private List<String> delete(Collection<String> names, Map<String, List<Shredder.Copy>> copies) {
        List<String> present = names.stream().filter(copies::containsKey).toList();
        present.forEach(name -> Objects.requireNonNull(copies.get(name)).forEach(shredder::delete));
        return present;
    }

    private static void requireGone(Stream<String> names, Set<String> left) {
        names.filter(left::contains).findFirst().ifPresent(name -> {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "the archive still lists " + name + ", which was deleted");
        });
    }
}
