package dev.hawser.admin;

import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of its disk and the archive.
 *
 * @param bytesPerDay what its log has lately gained
 * @param location null if the cluster has no archive
 * @param era how many restores the cluster's history has been through, or more
 * @param directoryVersion through which this node has read the directory back from the archive
 * @param trouble why its last use of the archive failed, or empty
 */
public record NodeArchive(long freeBytes, long bytesPerDay, @Nullable ArchiveLocation location, int era,
        long directoryVersion, String trouble, List<Shard> shards) {
    /**
     * One of the tenants' shards that it leads.
     *
     * @param archived the last index that a committed certificate covers
     * @param trimmed the last index that only the archive can give this node
     * @param bytes of the shard in the archive
     * @param waitingBytes committed here, and not yet archived
     * @param waitingMillis the age of the oldest event among those
     */
    public record Shard(int shard, long archived, long trimmed, long bytes, long waitingBytes, long waitingMillis) {}

    /** Until the disk is full. Null if the log is not growing. */
    public @Nullable Double daysLeft() {
        return bytesPerDay == 0 ? null : (double) freeBytes / bytesPerDay;
    }

    void write(WireWriter out) {
        out.number(freeBytes).number(bytesPerDay).optional(location, ArchiveLocation::write).number(era)
                .number(directoryVersion).string(trouble)
                .list(shards, (each, to) -> to.number(each.shard).number(each.archived).number(each.trimmed)
                        .number(each.bytes).number(each.waitingBytes).number(each.waitingMillis));
    }

    static NodeArchive read(WireReader in) {
        return new NodeArchive(in.number(), in.number(), in.optional(ArchiveLocation::read), in.smallNumber(),
                in.number(), in.string(), in.list(Integer.MAX_VALUE, from -> new Shard(from.smallNumber(),
                        from.number(), from.number(), from.number(), from.number(), from.number())));
    }
}
