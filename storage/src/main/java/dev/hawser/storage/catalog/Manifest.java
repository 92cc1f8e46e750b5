package dev.hawser.storage.catalog;

import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import dev.hawser.storage.index.NameBackfill;
import dev.hawser.storage.index.TableLayout;
import dev.hawser.storage.log.FolderIdentity;
import dev.hawser.storage.log.Segment;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a restart begins: the catalog at one address, the index files that cover all that was committed by then, and
 * the segments that existed. It is derived, so a damaged one counts as none.
 *
 * @param namesFrom where the {@link NameBackfill} goes on, or null if the index has every stream's name
 */
public record Manifest(Catalog.Image catalog, List<TableLayout> tables, List<Segment> segments,
        @Nullable Long namesFrom) {
    public static final String FILE = "snapshot";
    /** Of the snapshot and the index files. With one that is not here, they are rebuilt. */
    private static final int FORMAT = 4;
    private static final int FORMAT_WITHOUT_NAMES = 2;

    void save(Disk disk, FolderIdentity identity) throws IOException {
        WireWriter out = new WireWriter().i64(identity.secret()).u8(FORMAT);
        catalog.write(out);
        out.list(tables, TableLayout::write).list(segments,
                (segment, to) -> to.number(segment.base()).number(segment.compactions()).number(segment.fileBytes()));
        out.optional(namesFrom, (from, to) -> to.i64(from));
        out.i64(Checksums.crc(ByteBuffer.wrap(out.array()), 0, out.size()));
        WholeFiles.replace(disk, FILE, out.toBytes());
    }

    public static @Nullable Manifest load(Disk disk, FolderIdentity identity) throws IOException {
        if (!disk.list().contains(FILE)) {
            return null;
        }
        ByteBuffer bytes;
        try {
            bytes = ByteBuffer.wrap(WholeFiles.read(disk, FILE));
        } catch (Disk.UnreadableException e) {
            return null;
        }
        int checkAt = bytes.limit() - Long.BYTES;
        WireReader in = new WireReader(bytes);
        if (checkAt <= Long.BYTES || bytes.getLong(checkAt) != Checksums.crc(bytes, 0, checkAt)
                || in.i64() != identity.secret()) {
            return null;
        }
        return switch (in.u8()) {
            case FORMAT -> new Manifest(Catalog.Image.read(in, false), in.list(Integer.MAX_VALUE, TableLayout::read),
                    readSegments(in), in.optional(WireReader::i64));
            case FORMAT_WITHOUT_NAMES -> new Manifest(Catalog.Image.read(in, true),
                    in.list(Integer.MAX_VALUE, TableLayout::readWithoutNames), readSegments(in), NameBackfill.START);
            default -> null;
        };
    }

    private static List<Segment> readSegments(WireReader in) {
        return in.list(Integer.MAX_VALUE, from -> new Segment(from.number(), from.smallNumber(), from.number()));
    }

    public static void delete(Disk disk) throws IOException {
        disk.delete(FILE);
        disk.syncFolder();
    }
}
