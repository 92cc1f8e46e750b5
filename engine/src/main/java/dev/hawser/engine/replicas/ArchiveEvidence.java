package dev.hawser.engine.replicas;

import dev.hawser.protocol.ids.Id128;
import org.jspecify.annotations.Nullable;

/** What this node's own reading of the archive shows of a log that is to go. Asking starts the reading, so ask again. On the loop. */
public interface ArchiveEvidence {
    /** Whether the archive of a history has just given back all of a replica's events through an index. */
    boolean hasAll(HostedShard shard, long through, Id128 history);

    /** A reading has proved the log to be spare through an index. */
    record Finding(long through) {
        public static final Finding FAILED = new Finding(0);
    }

    /**
     * How far it has just given them back, for a member that cannot wait for the next volume; or null while it reads. The store may have
     * lost later volumes, which the other members have trimmed.
     */
    @Nullable
    Finding ofCertified(HostedShard shard, long through);
}
