package dev.hawser.engine.archive;

import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the shards that a node leads are archived, and what it keeps of them all.
 *
 * @param trouble why its last use of the store failed, or empty
 * @param directoryVersion through which it has read the directory back from the store
 */
public record ArchiveReport(String trouble, long directoryVersion, List<Shard> shards, KeptLogs kept) {
    /**
     * One of the tenants' shards.
     *
     * @param certified what the newest committed certificate says
     * @param trimmed the last index that this node no longer holds
     * @param bytes in the archive, as last read from there
     * @param waitingBytes an estimate of what is committed and not archived
     * @param waitingMillis the age of the oldest event among that
     */
    public record Shard(int shard, @Nullable ArchiveStatement certified, long trimmed, long bytes, long waitingBytes,
            long waitingMillis) {}
}
