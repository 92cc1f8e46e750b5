package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a purge has left of a shard's objects. A {@link PurgeRecord} has its digest, so whoever looks later can tell what has been put back.
 *
 * @param term of the last swept entry, or 0
 * @param clearedBefore the heads of every base that ends before this entry are among the old tables
 * @param attempts of the chain's volumes, each with the number of its objects
 * @param oldTables those of their objects that have been deleted for good
 * @param editions the one that stands for each replaced original
 */
record Manifest(long term, long clearedBefore, Map<Long, Integer> attempts, Set<ObjectId> oldTables,
        Map<ObjectId, ObjectId> editions) {
    /** No edition has this number. It stands for an object that the store has lost, which must be purged if it comes back. */
    static final long LOST = 1;
    private static final String PREFIX = "manifest-";

    /** Null if the store does not give it. */
    static @Nullable Manifest fetch(ShardObjects objects, PurgeRecord gone) {
        byte[] bytes = Strays
                .unlessDamaged(() -> objects.store().get(name(objects, gone.manifest()), 0, gone.manifestBytes()));
        return bytes != null && digest(bytes).equals(gone.manifest()) ? WireReader.whole(bytes, Manifest::read) : null;
    }

    private static Manifest read(WireReader in) {
        return new Manifest(in.number(), in.number(),
                in.list(Integer.MAX_VALUE, from -> Map.entry(from.i64(), from.smallNumber())).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                Set.copyOf(in.list(Integer.MAX_VALUE, ObjectId::read)),
                in.list(Integer.MAX_VALUE, from -> ObjectId.read(from).inEdition(from.i64())).stream()
                        .collect(Collectors.toMap(ObjectId::original, edition -> edition)));
    }

    byte[] toBytes() {
        return new WireWriter().number(term).number(clearedBefore)
                .list(List.copyOf(new TreeMap<>(attempts).entrySet()),
                        (each, to) -> to.i64(each.getKey()).number(each.getValue()))
                .list(sorted(oldTables), ObjectId::write)
                .list(sorted(editions.values()), (edition, to) -> edition.write(to).i64(edition.edition())).toBytes();
    }

    private static List<ObjectId> sorted(Collection<ObjectId> ids) {
        return ids.stream().sorted(Comparator.comparingLong(ObjectId::attempt).thenComparingInt(ObjectId::number))
                .toList();
    }

    static Hash digest(byte[] bytes) {
        return Sha256.of(new WireWriter().raw(bytes));
    }

    static String name(ShardObjects objects, Hash digest) {
        return ShardObjects.purgedFolder(objects.shard()) + PREFIX + digest;
    }

    static boolean isOne(ShardObjects objects, String name) {
        return name.matches(ShardObjects.purgedFolder(objects.shard()) + PREFIX + "[0-9a-f]{64}");
    }
}
