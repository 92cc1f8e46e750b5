package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Objects whose names point readers at the base that shows a purge. Anyone who can write to the store can add one, so a mark proves
 * nothing: see {@link LastPurge.Search}.
 */
public final class PurgeMarks {
    private static final String BEGUN = "begun/";
    private static final Pattern NAME = Pattern.compile(".*/([0-3][0-9a-f]{15})-([0-9a-f]{64})");
    /** With those that only earlier releases wrote. */
    private static final Pattern ANY = Pattern.compile("purged/[0-9]+/(begun|done|gone-[0-9a-f]{16})/[^/]+");

    private PurgeMarks() {}

    /** The base that a mark names, and where it says that this ends. */
    record Mark(long through, Hash base) {}

    /** The newest first. */
    static Stream<Mark> begun(ShardObjects objects) {
        return objects.store().stream(ShardObjects.purgedFolder(objects.shard()) + BEGUN, "")
                .map(item -> NAME.matcher(item.name())).filter(Matcher::matches)
                .map(name -> new Mark(WireReader.MAX_NUMBER - HexFormat.fromHexDigitsToLong(name.group(1)),
                        Hash.parse(name.group(2))));
    }

    public static boolean hasAny(ShardObjects objects) {
        return begun(objects).findAny().isPresent();
    }

    /** The furthest that another purge has marked meanwhile, or 0. Below level 5 nothing else tells of one. */
    static long addedSince(ShardObjects objects, Inventory listed) {
        return begun(objects).filter(mark -> !listed.has(name(objects, mark))).mapToLong(Mark::through).findFirst()
                .orElse(0);
    }

    private static String name(ShardObjects objects, Mark mark) {
        return ShardObjects.purgedFolder(objects.shard()) + BEGUN
                + HexFormat.of().toHexDigits(WireReader.MAX_NUMBER - mark.through) + "-" + mark.base;
    }

    public static void pointAt(ShardObjects objects, Base base) {
        objects.put(name(objects, new Mark(base.end().index(), base.digest())), new byte[]{'\n'}, 1);
    }

    /** The base that a mark of a purge's beginning points at, or null for any other name. */
    static @Nullable Hash baseOf(ShardObjects objects, String name) {
        Matcher parts = NAME.matcher(name);
        return name.startsWith(ShardObjects.purgedFolder(objects.shard()) + BEGUN) && parts.matches()
                ? Hash.parse(parts.group(2))
                : null;
    }

    static boolean isOne(String name) {
        return ANY.matcher(name).matches();
    }
}
