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
 * @param isMoving whether the operator may still copy objects there from the place before
 */
public record ArchivePlace(long since, boolean isMoving) {
    static final ArchivePlace FIRST = new ArchivePlace(0, false);

    /** A restore reads the archive where it is, so it begins no move. */
    ArchivePlace after(@Nullable ArchiveLocation from, ArchiveLocation to, long index, boolean byRestore) {
        return to.isSamePlaceAs(from) ? this : new ArchivePlace(index, from != null && !byRestore);
    }

    ArchivePlace arrived() {
        return new ArchivePlace(since, false);
    }

    Hash name(ArchiveLocation location) {
        return Sha256.of(new WireWriter().string(location.url()).string(location.endpoint().toLowerCase(Locale.ROOT))
                .number(since));
    }

    void write(WireWriter out) {
        out.number(since).bool(isMoving);
    }

    static ArchivePlace read(WireReader in) {
        return new ArchivePlace(in.number(), in.bool());
    }
}
