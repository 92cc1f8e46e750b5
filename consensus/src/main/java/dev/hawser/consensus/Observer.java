package dev.hawser.consensus;

import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Checkpoint;

/** Hears what happens to one replica. It is called in the middle of the replica's work, and must not call back in. */
public interface Observer {
    /** {@link Row#storedCommit()} has risen. It is said only while {@link Row#watchCommits} asks for it. */
    void commitRose();

    /** The leader, this replica's role or its recovery status may have changed. */
    void changed();

    /** As leader: a new generation has taken over, and the directory does not know yet. */
    void settled(Checkpoint checkpoint);

    /** The leader sealed this batch, and also the different entry that this replica holds at {@code index}. */
    void equivocated(SealedBatch batch, long index);

    /** Another incarnation of this node has taken its seat: two processes may be running with one identity. */
    void displaced();
}
