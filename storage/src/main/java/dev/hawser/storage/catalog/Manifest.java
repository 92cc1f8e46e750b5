package dev.hawser.storage.catalog;

import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import dev.hawser.storage.index.Backlog;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.TableLayout;
import dev.hawser.storage.log.FolderIdentity;
import dev.hawser.storage.log.Segment;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where a restart begins: the catalog at one address, the index files that cover all that was committed by then, and
 * the segments that existed. It is derived, so a damaged one counts as none.
 */
public record Manifest(Catalog.Image catalog, List<TableLayout> tables, List<Segment> segments,
        Backlog backlog) {
    public static final String FILE = "snapshot";
    /** Of the snapshot and the index files. With one that is not here, they are rebuilt. */
    private static final int FORMAT = 6;
    private static final int FORMAT_WITHOUT_TENANTS = 4;
    private static final int FORMAT_WITHOUT_NAMES = 2;

    void save(Disk disk, FolderIdentity identity) throws IOException {
        WireWriter out = new WireWriter().i64(identity.secret()).u8(FORMAT);
        catalog.write(out);
        out.list(tables, TableLayout::write).list(segments,
                (segment, to) -> to.number(segment.base()).number(segment.compactions()).number(segment.fileBytes()));
        backlog.write(out);
        // The last release reads no further, and its wipes spare the index. So without this, nothing counts as wiped.
        out.bool(true);
        out.i64(Checksums.crc(ByteBuffer.wrap(out.array()), 0, out.size()));
        WholeFiles.replace(disk, FILE, out.toBytes());
    }

    /** {@code readBack} makes the summary of an earlier release's uncommitted run from its spilled form. */
    public static @Nullable Manifest load(Disk disk, FolderIdentity identity, UnaryOperator<BatchSummary> readBack)
            throws IOException {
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
            case FORMAT -> read(in, checkAt);
            case FORMAT_WITHOUT_TENANTS -> readOld(in, true, readBack);
            case FORMAT_WITHOUT_NAMES -> readOld(in, false, readBack);
            default -> null;
        };
    }

    private static Manifest read(WireReader in, int end) {
        Catalog.Image catalog = Catalog.Image.read(in, false, true, BatchSummary::read);
        List<TableLayout> tables = in.list(Integer.MAX_VALUE, TableLayout::read);
        List<Segment> segments = readSegments(in);
        Backlog backlog = Backlog.read(in);
        return new Manifest(in.position() < end ? catalog : catalog.unwiped(), tables, segments, backlog);
    }

    private static Manifest readOld(WireReader in, boolean withNames, UnaryOperator<BatchSummary> readBack) {
        Catalog.Image catalog = Catalog.Image.read(in, !withNames, false,
                from -> BatchSummary.readOld(from, withNames, readBack));
        List<Backlog.Range> indexed = catalog.replicas().stream().map(replica -> new Backlog.Range(replica.shard(),
                replica.incarnation(), replica.start().trimmed() + 1, replica.committed().index())).toList();
        return new Manifest(catalog,
                in.list(Integer.MAX_VALUE, withNames ? TableLayout::readOld : TableLayout::readWithoutNames),
                readSegments(in), Backlog.of(indexed, !withNames || in.optional(WireReader::i64) != null));
    }

    private static List<Segment> readSegments(WireReader in) {
        return in.list(Integer.MAX_VALUE, from -> new Segment(from.number(), from.smallNumber(), from.number()));
    }

    public static void delete(Disk disk) throws IOException {
        disk.delete(FILE);
        disk.syncFolder();
    }
}
