package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for each of a shard's objects: it is what a purge has left, or of a volume from after its sweep. The purge ends with this, and
 * it is done again whenever anything is to be called gone, since a backup or a late request can bring an object back.
 */
public final class LastLook {
    private static final int CHAINS_AT_ONCE = 128;

    private final ShardObjects objects;
    private final long swept;
    private final Manifest manifest;
    /** The first object of each upload that the manifest lacks. That is its chain, unless it is unfinished. */
    private final Map<Long, ObjectId> uploads = new TreeMap<>();

    LastLook(ShardObjects objects, long swept, Manifest manifest) {
        this.objects = objects;
        this.swept = swept;
        this.manifest = manifest;
    }

    /** Why the store may not be as the record says, or null. It needs no more rights than a node has, so it sees no old versions. */
    public static @Nullable String objection(ShardObjects objects, PurgeRecord gone) {
        try {
            Manifest manifest = Manifest.fetch(objects, gone);
            if (manifest == null) {
                return "the archive has lost " + Manifest.name(objects, gone.manifest()) + "; purge again";
            }
            new LastLook(objects, gone.swept(), manifest)
                    .require(Stream.of(objects.folder(), ShardObjects.purgedFolder(objects.shard()))
                            .flatMap(folder -> objects.store().stream(folder, ""))
                            .map(item -> new Shredder.Copy(item.name(), "", item.size())));
            return null;
        } catch (StoreException failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    /** Throws {@link StoreException} for the first that may hold something of a removed event. */
    void require(Stream<Shredder.Copy> copies) {
        copies.filter(copy -> copy.size() > 0).forEach(this::account);
        List<ObjectId> chains = new ArrayList<>();
        for (ObjectId first : uploads.values()) {
            if (first.number() == 0) {
                chains.add(first);
            } else if (!hasOnlyLaterEntries(first)) {
                throw stillHas(objects.name(first));
            }
        }
        chains.stream().gather(Gatherers.windowFixed(CHAINS_AT_ONCE)).forEach(this::requireLater);
    }

    private void account(Shredder.Copy copy) {
        String name = copy.name();
        EditionName edition = EditionName.parse(name);
        ObjectId object = objects.parse(name);
        if (edition != null) {
            if (!edition.isClaim() && edition.isBefore(swept)
                    && !edition.edition().equals(manifest.editions().get(edition.edition().original()))) {
                throw stillHas(name);
            }
        } else if (object != null) {
            Integer count = manifest.attempts().get(object.attempt());
            if (count == null) {
                uploads.merge(object.attempt(), object, (one, other) -> one.number() < other.number() ? one : other);
            } else if (object.number() >= count || manifest.oldTables().contains(object)
                    || manifest.editions().containsKey(object)) {
                throw stillHas(name);
            }
        } else if (objects.parseBase(name) == null && !PurgeMarks.isOne(name) && !Manifest.isOne(objects, name)) {
            throw copy.isUnfinished()
                    ? stillHas(name)
                    : new StoreException(StoreException.Kind.UNAVAILABLE, "the archive has " + name
                            + ", which Hawser did not write and which may hold removed events; delete it");
        }
    }

    private boolean hasOnlyLaterEntries(ObjectId object) {
        List<LogPosition> entries = Strays.unlessDamaged(() -> Strays.entries(objects, object));
        return entries != null && !entries.isEmpty()
                && entries.stream().allMatch(entry -> isLater(entry.term(), entry.index()));
    }

    private void requireLater(List<ObjectId> chains) {
        List<byte[]> starts = objects.store().getAll(chains.stream()
                .map(chain -> new ObjectStore.Part(objects.name(chain), 0, ChainPage.Start.MOST_BYTES)).toList());
        for (int at = 0; at < chains.size(); at++) {
            WireReader in = new WireReader(starts.get(at));
            ChainPage.Start start = Strays.unlessDamaged(() -> ChainPage.Start.read(in));
            if (start == null || start.shard() != objects.shard() || !isLater(start.term(), start.index())) {
                throw stillHas(objects.name(chains.get(at)));
            }
        }
    }

    /** A lost history, or a cluster that was replaced, may have gone further in an earlier term. */
    private boolean isLater(long term, long index) {
        return term >= manifest.term() && index > swept;
    }

    static StoreException stillHas(String name) {
        return new StoreException(StoreException.Kind.UNAVAILABLE,
                "the archive has " + name + " again, or has not deleted it; purge again");
    }
}
