package dev.hawser.restore;

import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.wire.Formats;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restored node starts from. Once that is planted, its store is like that of any node after a power cut, so
 * nothing that runs afterwards needs to know of the restore.
 */
public record Seed(ArchiveLocation archive, List<Delta> deltas, List<Replica> replicas) {
    /** A committed log: the entries that follow a base, or that begin the shard if it has none. */
    public record Replica(Cut.@Nullable Certified base, List<SealedBatch> log) {}

    private static final int FORMAT = 1;
    private static final int MANY = Integer.MAX_VALUE;

    /** Makes it durable, and closes the disk. After a failure, do it again. A disk with another history is refused. */
    public void plant(Disk disk, Hash cluster, int node, StoreSettings settings) throws IOException {
        new Planter(cluster).plant(this, disk, node, settings);
    }

    public byte[] encode() {
        WireWriter body = archive.write(new WireWriter().u8(FORMAT)).list(deltas, Delta::write)
                .list(replicas, (replica, out) -> out
                        .optional(replica.base, (base, to) -> base.base().write(base.certificate().write(to)))
                        .list(replica.log, SealedBatch::write));
        return Sha256.of(body).write(body).toBytes();
    }

    /** Throws {@link dev.hawser.wire.MalformedException} unless the bytes are a seed. */
    public static Seed decode(Hash cluster, byte[] bytes) {
        byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Hash.BYTES));
        WireReader.require(Arrays.equals(Sha256.of(Sha256.scratch(), body).toBytes(),
                Arrays.copyOfRange(bytes, body.length, bytes.length)), "it fails its checksum");
        return WireReader.whole(body, in -> {
            int format = in.u8();
            WireReader.require(format == FORMAT, "it " + Formats.unreadable("" + format, FORMAT));
            return new Seed(ArchiveLocation.read(in), in.list(MANY, from -> Delta.read(cluster, from)),
                    in.list(MANY, from -> new Replica(
                            from.optional(
                                    base -> new Cut.Certified(ArchiveCertificate.read(base), Base.read(cluster, base))),
                            from.list(MANY, batch -> SealedBatch.read(cluster, batch)))));
        });
    }
}
