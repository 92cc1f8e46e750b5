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

    /** The base that a mark names, and how far it says that is swept. */
    public record Mark(long through, Hash base) {}

    /** The newest first. */
    public static Stream<Mark> begun(ShardObjects objects) {
        return marks(objects, BEGUN);
    }

    /** The same for those that have ended in that very place. A copy of the archive has the marks, but perhaps the originals too. */
    public static Stream<Mark> gone(ShardObjects objects, ArchiveLocation place) {
        return marks(objects, goneFrom(place));
    }

    /** Says that the removals which a base has been swept for have left the nodes and that place. */
    public static void markGone(ShardObjects objects, ArchiveLocation place, Base base) {
        put(objects, name(goneFrom(place), base), List.of());
    }

    private static String goneFrom(ArchiveLocation place) {
        return "gone-" + HexFormat.of()
                .toHexDigits(Sha256.of(new WireWriter().string(place.url()).string(place.endpoint())).a()) + "/";
    }

    private static Stream<Mark> marks(ShardObjects objects, String kind) {
        return objects.store().stream(ShardObjects.purgedFolder(objects.shard()) + kind, "")
                .map(item -> NAME.matcher(item.name())).filter(Matcher::matches)
                .map(name -> new Mark(WireReader.MAX_NUMBER - HexFormat.fromHexDigitsToLong(name.group(1)),
                        Hash.parse(name.group(2))));
    }

    /** An edition that it wrote after the later purge had been there would hold events that the other has deleted. */
    public static void requireNotOvertaken(ShardObjects objects, long through, Set<Mark> begunBefore) {
        if (begun(objects).takeWhile(mark -> mark.through > through).anyMatch(mark -> !begunBefore.contains(mark))) {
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
