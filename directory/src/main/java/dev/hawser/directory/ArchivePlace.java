package dev.hawser.directory;

import dev.hawser.directory.records.Outcome;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which stay of the archive at a location this is. What a purge found in one says nothing of the next, which began as a copy.
 *
 * @param since the index of the order that brought it there, or 0 if that came before level 5
 * @param left the place before, for as long as the operator may still copy objects from it
 * @param order the one that last named the location, or null if that came before level 5
 */
public record ArchivePlace(long since, @Nullable ArchiveLocation left, @Nullable Id128 order) {
    static final ArchivePlace FIRST = new ArchivePlace(0, null, null);

    /** It begins the order, or follows a restore. Others may have these words further on, in a name or a prefix. */
    private static final Pattern SUMMARY = Pattern.compile(
            "((publish authority|restore from the archive) .*; )?set the archive to ");

    /** A restore reads the archive where it is, so it begins no move. */
    ArchivePlace after(@Nullable ArchiveLocation from, ArchiveLocation to, Id128 by, long index, boolean byRestore) {
        return to.isSamePlaceAs(from)
                ? new ArchivePlace(since, left, by)
                : new ArchivePlace(index, byRestore ? null : from, by);
    }

    ArchivePlace arrived() {
        return new ArchivePlace(since, null, order);
    }

    /** The {@link #order}, at any level. Before the fifth, only the audit list has it. */
    @Nullable
    Id128 orderIn(List<Outcome> audit) {
        return order != null
                ? order
                : audit.reversed().stream()
                        .filter(line -> line.refusal() == null && SUMMARY.matcher(line.summary()).lookingAt())
                        .findFirst().map(Outcome::order).orElse(null);
    }

    Hash name(ArchiveLocation location) {
        return Sha256.of(new WireWriter().string(location.url()).string(location.endpoint().toLowerCase(Locale.ROOT))
                .number(since));
    }

    void write(WireWriter out) {
        out.number(since).optional(left, ArchiveLocation::write).optional(order, Id128::write);
    }

    static ArchivePlace read(WireReader in) {
        return new ArchivePlace(in.number(), in.optional(ArchiveLocation::read), in.optional(Id128::read));
    }
}
