package dev.hawser.protocol.archive;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's whole archived history in a few kilobytes: enough to go on with its log, and the roots by which anything
 * older is found and proved. It follows from the base before it and one volume, so any member can make it again.
 *
 * @param previous the digest of the base before it, or zero
 * @param attempt names its objects
 * @param volumeBytes the size of its volume
 * @param tip the entry at {@code end}
 * @param control the newest control entry by then
 * @param index where each entry, stream version and event id is; the oldest table first
 * @param heads each stream's version and greatest id, likewise. Replicas keep these on their own disks.
 * @param layout null if its volume is in log order, as before level 4
 * @param rulings what the removals and holds through {@code end} add up to
 */
public record Base(int shard, Hash previous, long attempt, int volumeBytes, LogPosition end, SignedHead tip,
        Entry control,
        Totals totals, List<Table> index, List<Table> heads, @Nullable TenantLayout layout, Rulings rulings) {
    private static final int LOG_ORDER_FORMAT = 1;
    private static final int BY_TENANT_FORMAT = 2;
    private static final int FORMAT = 3;

    /**
     * Of all the volumes so far.
     *
     * @param bytes with their indexes
     * @param timeMillis of the last event
     */
    public record Totals(long volumes, long events, long bytes, long timeMillis) {
        public static final Totals NONE = new Totals(0, 0, 0, 0);
    }

    /** The objects that a replica needs in order to check versions without the archive. */
    public List<PageRef> kept() {
        return kept(Long.MAX_VALUE);
    }

    /** The same without the leaves of any table that has more bytes of them. Its filters still show that a stream is new. */
    public List<PageRef> kept(long mostLeafBytes) {
        return heads.stream().flatMap(table -> Stream.concat(table.kept().stream(),
                table.leafBytes() <= mostLeafBytes ? table.leaves().stream() : Stream.empty())).toList();
    }

    public boolean isByTenant() {
        return layout != null;
    }

    /** See {@link TenantLayout#isOfFifthLevel}. */
    public boolean isOfFifthLevel() {
        return layout != null && layout.isOfFifthLevel();
    }

    /** The last entry that is in a volume in log order, or 0. */
    public long logOrderThrough() {
        return layout == null ? end.index() : layout.after();
    }

    /** The end of the newest base for which all heads were written anew, or 0. They hold no id that a removal through there covers. */
    public long sweptThrough() {
        return layout == null ? 0 : layout.sweptThrough();
    }

    public boolean isSwept() {
        return sweptThrough() == end.index();
    }

    /** The last entry of level 4 if the tables still have that level's rows, with the times at which events occurred. Otherwise 0. */
    public long exactThrough() {
        return layout == null ? 0 : layout.isOfFifthLevel() ? layout.exactThrough() : end.index();
    }

    /** The end of the swept base that wrote the index anew without those, or 0. A purge deletes the tables from before it. */
    public long blurredAt() {
        return layout == null ? 0 : layout.blurredAt();
    }

    /** The base whose index has this one's volume, however far a purge that goes by a later one has come. */
    public Base indexedBeside(Base later) {
        return isByTenant() && end.index() < later.blurredAt() ? later : this;
    }

    /** Those of its objects that a purge deletes if it goes by a later base. */
    public List<PageRef> outdatedBy(Base later) {
        if (layout != null && end.index() < later.blurredAt()) {
            return Stream.concat(kept().stream(), layout.tables().stream()).distinct().toList();
        }
        return end.index() < later.sweptThrough() ? kept() : List.of();
    }

    /** The history that its last entry was made in. */
    public RecoveryRecord history() {
        return ((ControlEntry) control.body()).history();
    }

    public Hash digest() {
        return digest(toBytes());
    }

    public static Hash digest(byte[] encoded) {
        return Sha256.of(Domain.BASE.begin(), encoded);
    }

    public byte[] toBytes() {
        return write(new WireWriter()).toBytes();
    }

    public WireWriter write(WireWriter out) {
        int format = isOfFifthLevel() ? FORMAT : isByTenant() ? BY_TENANT_FORMAT : LOG_ORDER_FORMAT;
        tip.write(previous.write(Shards.write(shard, out.u8(format))).i64(attempt)
                .number(volumeBytes));
        control.write(out);
        BiConsumer<Table, WireWriter> writeTable = (table, to) -> table.write(to, isByTenant());
        out.number(totals.volumes).number(totals.events).number(totals.bytes).number(totals.timeMillis)
                .list(index, writeTable).list(heads, writeTable);
        return layout == null ? out : rulings.write(layout.write(out));
    }

    public static Base read(Hash cluster, WireReader in) {
        int format = in.u8();
        WireReader.require(format >= LOG_ORDER_FORMAT && format <= FORMAT, "a base in a newer format");
        boolean byTenant = format != LOG_ORDER_FORMAT;
        Function<WireReader, Table> readTable = from -> Table.read(from, byTenant);
        int shard = Shards.read(in);
        Hash previous = Hash.read(in);
        long attempt = in.i64();
        int volumeBytes = in.smallNumber();
        SignedHead tip = SignedHead.read(in);
        return new Base(shard, previous, attempt, volumeBytes, tip.header().position(cluster), tip,
                Entry.read(cluster, in), new Totals(in.number(), in.number(), in.number(), in.number()),
                in.list(Integer.MAX_VALUE, readTable), in.list(Integer.MAX_VALUE, readTable),
                byTenant ? TenantLayout.read(in, format == FORMAT) : null, byTenant ? Rulings.read(in) : Rulings.NONE);
    }
}
