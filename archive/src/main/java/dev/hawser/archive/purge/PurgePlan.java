package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchiveAudit;
import dev.hawser.archive.shard.ArchivedTenants;
import dev.hawser.archive.shard.IndexedVolume;
import dev.hawser.archive.shard.StreamHead;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a purge has to do in one shard, as it follows from the chain of bases under a certified one. */
final class PurgePlan {
    /** A volume, and those of its objects that may hold removed events. The base has it in its index. */
    record Target(Hash indexed, long first, long last, List<ObjectId> originals) {}

    /** The entries from one index through another. */
    private record Reach(long first, long last) {
        Reach with(Reach other) {
            return new Reach(Math.min(first, other.first), Math.max(last, other.last));
        }
    }

    /** @param covered those of its objects that the removals since the last finished purge may cover */
    private record Volume(Hash indexed, long first, long last, List<ObjectId> originals, Set<ObjectId> covered) {}

    private final List<Volume> volumes = new ArrayList<>();
    /** The names of the objects with the heads from before the sweep, and with the index of level 4. */
    final Set<String> oldTables = new HashSet<>();
    /** Those of them that are from before the index was written anew. */
    final Set<String> oldIndex = new HashSet<>();
    /** Those of them that no finished purge has seen to be gone. */
    final Set<String> newlyOldTables = new HashSet<>();
    private final Set<String> bases = new HashSet<>();
    /** Each attempt that was certified, and the number of its objects. */
    final Map<Long, Integer> attempts = new HashMap<>();
    private final ShardObjects objects;
    private final PageReader heads;
    /** By tenant, what the removals since the last finished purge may cover. */
    private final Map<Id128, Reach> reaches = new HashMap<>();
    /** Without them nothing is called gone, and the index stays as it is. */
    private final boolean hasRecords;
    private @Nullable Base swept;
    private @Nullable String lostBase;
    private boolean isIncomplete;
    private long clearedBefore;

    /**
     * @param through the end of a swept base, or 0 to plan no change to the chain
     * @param done how far an earlier purge's work is taken over
     * @param cleared see {@link Manifest#clearedBefore}
     */
    PurgePlan(ShardObjects objects, PageReader heads, Base newest, long through, long done, long cleared) {
        this.objects = objects;
        this.heads = heads;
        clearedBefore = through;
        hasRecords = newest.rulings().hasPurges();
        for (Base base = newest; base != null;) {
            Base before = before(base, through);
            long first = lostBase == null
                    ? ArchiveAudit.firstAfter(before)
                    : VolumeContents.links(objects, base).getFirst().header().index();
            TenantLayout layout = base.layout();
            bases.add(objects.baseName(base.digest()));
            attempts.merge(base.attempt(), layout == null ? Integer.MAX_VALUE : layout.objects().size(), Math::max);
            if (swept != null) {
                List<String> names = base.outdatedBy(swept).stream().map(object -> objects.name(object.object()))
                        .toList();
                oldTables.addAll(names);
                oldIndex.addAll(base.isByTenant() && base.end().index() < swept.blurredAt() ? names : List.of());
                newlyOldTables.addAll(base.end().index() >= done ? names : List.of());
            } else if (base.end().index() == through && base.isSwept()) {
                swept = base;
            }
            if (swept != null) {
                if (base.end().index() > done && base.rulings().lastRemoval() >= first) {
                    addRemovals(base, swept);
                }
                addVolume(base, first, newest);
            }
            if (lostBase != null) {
                addUnproved(newest, first - 1, Math.min(base.rulings().lastRemoval(), first - 1) > done, cleared);
            }
            base = before;
        }
        if (swept == null && through > 0) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "it has been recovered since the purge began");
        }
    }

    /**
     * The volumes through a damaged base's. The index has their bodies, but only their bases say which objects are heads.
     *
     * @param mayHaveRemovals that no earlier purge has seen to
     */
    private void addUnproved(Base newest, long end, boolean mayHaveRemovals, long cleared) {
        List<IndexedVolume> older = IndexedVolume.through(newest, heads, end);
        older.forEach(volume -> attempts.putIfAbsent(volume.attempt(), Integer.MAX_VALUE));
        if (swept == null) {
            return;
        }
        for (IndexedVolume volume : older.reversed()) {
            Map<ObjectId, Boolean> bodies = volume.bodies(newest, heads, reaching(volume.first(), volume.last()));
            volumes.add(new Volume(newest.digest(), volume.first(), volume.last(), List.copyOf(bodies.keySet()),
                    bodies.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey)
                            .collect(Collectors.toSet())));
        }
        clearedBefore = end < cleared ? clearedBefore : cleared;
        isIncomplete = mayHaveRemovals || (end >= cleared && !reaching(1, end).isEmpty());
    }

    long clearedBefore() {
        return clearedBefore;
    }

    /** Null for the first, and for one that is damaged: nothing then proves the bases before it. */
    private @Nullable Base before(Base base, long through) {
        try {
            return ArchiveAudit.before(objects, base);
        } catch (StoreException failure) {
            if (!failure.isDamage() || !base.isByTenant() || (through > 0 && base.end().index() > through)) {
                throw failure;
            }
            lostBase = failure.getMessage();
            return null;
        }
    }

    /** Why it leaves out objects that may hold something of removed events, or null. */
    @Nullable
    String damage() {
        if (isIncomplete) {
            return lostBase;
        }
        return swept != null && hasRecords && swept.exactThrough() > 0
                ? "its index still has the times at which removed events occurred; put back any object that"
                        + " `archive verify` names, and run this again"
                : null;
    }

    /** The base whose heads have no removed id. Null if no change is planned. */
    @Nullable
    Base swept() {
        return swept;
    }

    /** A removal covers only what is before it, so the volumes are taken from the newest. */
    private void addRemovals(Base base, Base withHeads) {
        List<ChainPage.Link> links = Fetch
                .unlessDamaged(() -> Fetch.patiently(() -> VolumeContents.links(objects, base)), _ -> {});
        if (links == null) {
            // Any tenant may have one there. An object that has nothing removed stays as it is.
            Stream.of(new ArchivedTenants(objects.cluster(), withHeads, heads).ids(),
                    base.rulings().byTenant().keySet(), Set.of(Id128.ZERO)).flatMap(Set::stream)
                    .forEach(tenant -> reaches.merge(tenant, new Reach(1, base.end().index()), Reach::with));
            return;
        }
        for (ChainPage.Link link : links) {
            if (link.body() instanceof RulingEntry entry && entry.ruling() instanceof Removal removal) {
                StreamHead head = removal.scope() == Removal.Scope.STREAM
                        ? StreamHead.find(heads, withHeads,
                                UnsequencedAppend.streamKey(removal.tenantId(), removal.name()))
                        : null;
                reaches.merge(removal.tenantId(), new Reach(head == null ? 1 : head.firstIndex(), removal.through()),
                        Reach::with);
            }
        }
    }

    /** The tenants whose removals may cover some of these entries. */
    private Set<Id128> reaching(long first, long last) {
        return reaches.entrySet().stream()
                .filter(each -> each.getValue().first <= last && each.getValue().last >= first)
                .map(Map.Entry::getKey).collect(Collectors.toSet());
    }

    private void addVolume(Base base, long first, Base newest) {
        StoredVolume volume = StoredVolume.of(base);
        Set<Id128> tenants = reaching(first, base.end().index());
        List<Id128> owners = volume.isByTenant() ? volume.owners() : List.of(Id128.ZERO);
        List<ObjectId> originals = new ArrayList<>();
        Set<ObjectId> covered = new HashSet<>();
        for (int at = 0; at < owners.size(); at++) {
            ObjectId object = new ObjectId(volume.attempt(), volume.isByTenant() ? at + 1 : 0);
            originals.add(object);
            if (owners.get(at).equals(Id128.ZERO) ? !tenants.isEmpty() : tenants.contains(owners.get(at))) {
                covered.add(object);
            }
        }
        volumes.add(new Volume(base.indexedBeside(newest).digest(), first, base.end().index(), originals, covered));
    }

    /** @param isUnsettled whether an object needs purging whatever the newer removals cover */
    List<Target> targets(Predicate<ObjectId> isUnsettled) {
        return volumes.stream()
                .map(volume -> new Target(volume.indexed, volume.first, volume.last,
                        volume.originals.stream().filter(isUnsettled.or(volume.covered::contains)).toList()))
                .filter(target -> !target.originals.isEmpty()).toList();
    }

    /** The chains and bodies of the swept volumes that end after an entry. */
    Stream<ObjectId> objectsAfter(long index) {
        return volumes.stream().filter(volume -> volume.last > index).flatMap(volume -> volume.originals.stream())
                .flatMap(object -> Stream.of(new ObjectId(object.attempt(), 0), object)).distinct();
    }

    /** Whether it is the mark of a base that the chain lacks. Without that base, it would stop repairs as far as it points. */
    boolean isStrayMark(String name) {
        Hash base = PurgeMarks.baseOf(objects, name);
        return base != null && swept != null && lostBase == null && !bases.contains(objects.baseName(base));
    }

    /** Whether it is an object, an edition or a base, and none of this chain's. */
    boolean isStray(String name) {
        ObjectId object = Strays.objectOf(objects, name);
        if (object != null) {
            return object.number() >= attempts.getOrDefault(object.attempt(), 0);
        }
        Hash digest = objects.parseBase(name);
        if (digest == null || bases.contains(name)) {
            return false;
        } else if (lostBase == null) {
            return true;
        }
        Base base = Strays.unlessDamaged(() -> objects.base(digest));
        return base != null && !attempts.containsKey(base.attempt());
    }
}
