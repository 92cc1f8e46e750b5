package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The edition that stands for each replaced original. A {@link PurgeRecord} has its digest, so the next purge can tell an earlier
 * edition that has been put back.
 */
record Manifest(Map<ObjectId, ObjectId> editions) {
    private static final String PREFIX = "manifest-";
    private static final int MOST_BYTES = 256 << 20;

    /** Null if the store does not give it. */
    static @Nullable Manifest fetch(ShardObjects objects, Hash digest, Inventory listed) {
        String name = name(objects, digest);
        return listed.of(name).stream().filter(copy -> copy.size() > 0 && copy.size() <= MOST_BYTES)
                .map(copy -> Strays.unlessDamaged(() -> objects.store().get(name, 0, (int) copy.size())))
                .filter(bytes -> bytes != null && Sha256.of(new WireWriter().raw(bytes)).equals(digest))
                .map(bytes -> WireReader.whole(bytes, Manifest::read)).findFirst().orElse(null);
    }

    private static Manifest read(WireReader in) {
        return new Manifest(in.list(Integer.MAX_VALUE, from -> ObjectId.read(from).inEdition(from.i64())).stream()
                .collect(Collectors.toMap(ObjectId::original, edition -> edition)));
    }

    /** Returns its digest. If the store loses it, the next purge only takes longer. */
    Hash store(ShardObjects objects) {
        WireWriter out = new WireWriter().list(
                editions.values().stream()
                        .sorted(Comparator.comparingLong(ObjectId::attempt).thenComparingInt(ObjectId::number))
                        .toList(),
                (edition, to) -> edition.write(to).i64(edition.edition()));
        Hash digest = Sha256.of(out);
        objects.put(name(objects, digest), out.array(), out.size());
        return digest;
    }

    static String name(ShardObjects objects, Hash digest) {
        return ShardObjects.purgedFolder(objects.shard()) + PREFIX + digest;
    }

    static boolean isOne(ShardObjects objects, String name) {
        return name.matches(ShardObjects.purgedFolder(objects.shard()) + PREFIX + "[0-9a-f]{64}");
    }
}
