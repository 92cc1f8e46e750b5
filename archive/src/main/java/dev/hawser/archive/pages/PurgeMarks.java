package dev.hawser.archive.pages;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How far purges say that they have come in a shard. It is only the store's word, so no purge deletes anything on it. */
public final class PurgeMarks {
    private static final String BEGUN = "begun/";
    private static final String DONE = "done/";
    private static final int MOST_BYTES = 256 << 20;
    private static final Pattern NAME = Pattern.compile(".*/([0-3][0-9a-f]{15})-([0-9a-f]{64})");

    private PurgeMarks() {}

    /** Objects of the volumes through this entry may have been deleted on purpose. */
    public static long begunThrough(ShardObjects objects) {
        return greatest(objects, BEGUN);
    }

    /** What the removals through this entry cover has left that very place. A copy of the archive has the marks, but perhaps the originals too. */
    public static long goneThrough(ShardObjects objects, ArchiveLocation place, long atMost) {
        return marks(objects, goneFrom(place)).map(PurgeMarks::through).filter(through -> through <= atMost).findFirst()
                .orElse(0L);
    }

    /** Says so of the removals that a base has been swept for. */
    public static void markGone(ShardObjects objects, ArchiveLocation place, Base base) {
        put(objects, name(goneFrom(place), base), List.of());
    }

    private static String goneFrom(ArchiveLocation place) {
        return "gone-" + HexFormat.of()
                .toHexDigits(Sha256.of(new WireWriter().string(place.url()).string(place.endpoint())).a()) + "/";
    }

    /** The base that the newest purge names, which proves what it has taken. Nothing says that it is certified. */
    public static Optional<Hash> newestBase(ShardObjects objects) {
        return newest(objects, BEGUN).map(name -> Hash.read(new WireReader(HexFormat.of().parseHex(name.group(2)))));
    }

    private static long greatest(ShardObjects objects, String kind) {
        return newest(objects, kind).map(PurgeMarks::through).orElse(0L);
    }

    private static long through(Matcher name) {
        return WireReader.MAX_NUMBER - HexFormat.fromHexDigitsToLong(name.group(1));
    }

    private static Optional<Matcher> newest(ShardObjects objects, String kind) {
        return marks(objects, kind).findFirst();
    }

    private static Stream<Matcher> marks(ShardObjects objects, String kind) {
        return objects.store().stream(ShardObjects.purgedFolder(objects.shard()) + kind, "")
                .map(item -> NAME.matcher(item.name()))
                .filter(Matcher::matches);
    }

    /** An edition that it wrote after the later purge had been there would hold events that the other has deleted. */
    public static void requireNotOvertaken(ShardObjects objects, long through) {
        if (begunThrough(objects) > through) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "by " + ShardObjects.purgedFolder(objects.shard())
                    + BEGUN + ", a purge of later removals has overtaken this one; run it again");
        }
    }

    public static void begin(ShardObjects objects, Base swept) {
        put(objects, name(BEGUN, swept), List.of());
    }

    public static void finish(ShardObjects objects, Base swept, List<String> replaced) {
        put(objects, name(DONE, swept), replaced);
    }

    /** The names of the originals that finished purges have replaced. One that is there again has been put back from a copy. */
    public static Set<String> replaced(ShardObjects objects) {
        return done(objects)
                .flatMap(mark -> new String(objects.store().get(mark.name(), 0, Math.clamp(mark.size(), 0, MOST_BYTES)),
                        StandardCharsets.US_ASCII).lines())
                .collect(Collectors.toSet());
    }

    private static Stream<ObjectStore.Item> done(ShardObjects objects) {
        return objects.store().stream(ShardObjects.purgedFolder(objects.shard()) + DONE, "");
    }

    /** Whether a purge ended under that very base, and not under one of a history that has been given up. */
    public static Predicate<Base> finished(ShardObjects objects) {
        Set<String> names = done(objects)
                .map(ObjectStore.Item::name).collect(Collectors.toSet());
        return base -> base.isSwept() && names.contains(name(DONE, base));
    }

    private static void put(ShardObjects objects, String name, List<String> lines) {
        byte[] bytes = (String.join("\n", lines) + "\n").getBytes(StandardCharsets.US_ASCII);
        objects.put(name, bytes, bytes.length);
    }

    /** The newest is listed first. */
    private static String name(String kind, Base swept) {
        return ShardObjects.purgedFolder(swept.shard()) + kind
                + HexFormat.of().toHexDigits(WireReader.MAX_NUMBER - swept.sweptThrough()) + "-" + swept.digest();
    }
}
