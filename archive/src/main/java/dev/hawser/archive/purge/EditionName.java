package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.ObjectId;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of something in an object's folder of editions. No name there begins with another, since SeaweedFS lists such names out of order.
 *
 * @param claimant null for the edition itself. Otherwise it is an empty object, by which that purge says that it may upload the edition.
 */
record EditionName(ObjectId edition, @Nullable Long claimant) {
    /** An edition's number is how far its purge was swept, and then so many bits that count the tries. */
    static final int TRY_BITS = 8;

    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern NAME = Pattern
            .compile("purged/[0-9]+/([0-9a-f]{16})-([0-9]{1,9})/(?:claim-([0-9a-f]{16})-)?([0-7][0-9a-f]{15})");

    static String claim(ShardObjects objects, ObjectId edition, long purge) {
        return objects.editionsFolder(edition) + "claim-" + HEX.toHexDigits(purge) + "-"
                + HEX.toHexDigits(edition.edition());
    }

    static @Nullable EditionName parse(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? new EditionName(
                        new ObjectId(HexFormat.fromHexDigitsToLong(parts.group(1)), Integer.parseInt(parts.group(2)),
                                HexFormat.fromHexDigitsToLong(parts.group(4))),
                        parts.group(3) == null ? null : HexFormat.fromHexDigitsToLong(parts.group(3)))
                : null;
    }

    boolean isClaim() {
        return claimant != null;
    }

    /** Whether its purge knew fewer removals than one that is swept so far. */
    boolean isBefore(long swept) {
        return edition.edition() >>> TRY_BITS < swept;
    }
}
