package dev.hawser.consensus;

import dev.hawser.protocol.Urgency;

/** The stored entries that a leader has yet to send to one member. Its answers change while it waits for its turn. */
public interface Backlog {
    int shard();

    int node();

    /** False once its leader has gone, or the member has left. */
    boolean isWanted();

    Urgency urgency();

    /** Whether the member counts in no quorum yet. */
    boolean isLearner();

    /** Whether the member is a recovered voter that has fallen behind, and that commits do not wait for. */
    boolean isStraggler();

    /** Whether nothing commits without the member, which has kept its data, and could count once it has caught up. */
    boolean wouldRestoreMajority();

    /** The first entry to send. */
    long from();

    /** The last entry of the leader's log. */
    long last();

    /** A slice must reach an entry of a later term than this, even past its usual size. */
    long pastTerm();

    /** Ends the wait. The slice was read at {@code from}, and is empty if nothing could be. */
    void send(long from, Slice slice);
}
