package dev.hawser.directory;

import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Which stay of the archive at a location this is. What a purge found in one says nothing of the next, which began as a copy.
 *
 * @param since the index of the order that brought it there, or 0 if that came before level 5
 * @param left the place before, for as long as the operator may still copy objects from it
 */
public record ArchivePlace(long since, @Nullable ArchiveLocation left) {
    static final ArchivePlace FIRST = new ArchivePlace(0, null);

    /** A restore reads the archive where it is, so it begins no move. */
    ArchivePlace after(@Nullable ArchiveLocation from, ArchiveLocation to, long index, boolean byRestore) {
        return to.isSamePlaceAs(from) ? this : new ArchivePlace(index, byRestore ? null : from);
    }

    ArchivePlace arrived() {
        return new ArchivePlace(since, null);
    }

    Hash name(ArchiveLocation location) {
        return Sha256.of(new WireWriter().string(location.url()).string(location.endpoint().toLowerCase(Locale.ROOT))
                .number(since));
    }

    void write(WireWriter out) {
        out.number(since).optional(left, ArchiveLocation::write);
    }

    static ArchivePlace read(WireReader in) {
        return new ArchivePlace(in.number(), in.optional(ArchiveLocation::read));
    }
}
