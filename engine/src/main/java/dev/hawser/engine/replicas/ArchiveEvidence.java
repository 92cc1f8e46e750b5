package dev.hawser.engine.replicas;

import dev.hawser.protocol.ids.Id128;

/** What this node's own reading of the archive shows of a log that is to go. Asking starts the reading, so ask again. On the loop. */
public interface ArchiveEvidence {
    enum Finding {
        SOUND, FAILED, PENDING
    }

    /** Whether the archive of a history has just given back all of a replica's events through an index. */
    boolean hasAll(HostedShard shard, long through, Id128 history);

    /** The same only of those that the store shows to be certified, for a member that cannot wait for the next volume. */
    Finding ofCertified(HostedShard shard, long through);
}
