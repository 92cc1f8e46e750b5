package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.HardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the disk holds of one replica at start.
 *
 * @param committed the last entry known to be committed: the end of a sealed batch, or the origin
 * @param tail every entry after that, in order, one list for each sealed batch; of a spilled one, only its end
 * @param controls the newest committed {@link ControlEntry} entry, if there is one, then all those in the tail
 * @param tip the end of the log, or null if it is empty
 */
public record SavedReplica(HardState hardState, LogPosition committed, List<List<LogPosition>> tail,
        List<Entry> controls,
        @Nullable SignedHead tip) {
    public static SavedReplica empty(Hash cluster, int shard, HardState hardState) {
        return new SavedReplica(hardState, LogPosition.origin(cluster, shard), List.of(), List.of(), null);
    }
}
