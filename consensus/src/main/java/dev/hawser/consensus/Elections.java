package dev.hawser.consensus;

/** The node's part in its replicas' elections: it gives each its turn, and accounts for every change of leader. */
public interface Elections {
    /** What had become of the last term's leader when a replica stood. */
    enum Cause {
        /** It resigned in favour of this replica. */
        HAND_OVER,
        /** It resigned, and named nobody, or a successor that did not win. */
        RESIGNED,
        /** It is not {@link Peers#healthy}. */
        DOWN,
        /** It is up, and does not say that it leads the shard, as after a restart. */
        NOT_LEADING,
        /** It sealed two entries for one place. */
        DISTRUSTED,
        /** There was none: the shard is new, or the term had no winner. */
        NO_WINNER
    }

    /** How many working voters should stand before this node, leaving out {@code except}. */
    int rank(Replica replica, int except);

    /** Takes a place among the elections that this node runs at once, if one is free. */
    boolean mayStand(int shard, boolean preferred);

    /** This node has won its pre-votes, and so has begun a term. */
    void began(int shard, Cause cause, int formerLeader);

    void won(Cause cause);

    /** Whether every node of the cluster knows a sealed resignation. */
    boolean sealsResignations();

    /** This node has stopped leading, with no successor: it has lost its majority, or is itself down. */
    void resigned(int shard, boolean lostMajority);
}
