package dev.hawser.archive.purge;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.ObjectId;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of something in an object's folder of editions.
 *
 * @param claimant empty for the edition itself. Otherwise it is an empty object, by which a purge says that it may upload the edition.
 */
record EditionName(ObjectId edition, String claimant) {
    /** An edition's number is how far its purge was swept, and then so many bits that count the tries. */
    static final int TRY_BITS = 8;

    private static final Pattern NAME = Pattern
            .compile("purged/[0-9]+/([0-9a-f]{16})-([0-9]{1,9})/([0-7][0-9a-f]{15})(-claim-[0-9a-f]{16})?");

    static EditionName claim(ObjectId edition, long purge) {
        return new EditionName(edition, "-claim-" + HexFormat.of().toHexDigits(purge));
    }

    static @Nullable EditionName parse(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? new EditionName(
                        new ObjectId(HexFormat.fromHexDigitsToLong(parts.group(1)), Integer.parseInt(parts.group(2)),
                                HexFormat.fromHexDigitsToLong(parts.group(3))),
                        Objects.requireNonNullElse(parts.group(4), ""))
                : null;
    }

    String in(ShardObjects objects) {
        return objects.name(edition) + claimant;
    }

    boolean isClaim() {
        return !claimant.isEmpty();
    }

    /** Whether its purge knew fewer removals than one that is swept so far. */
    boolean isBefore(long swept) {
        return edition.edition() >>> TRY_BITS < swept;
    }
}
