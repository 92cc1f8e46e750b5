package dev.hawser.consensus;

/** What the liveness lane says of other nodes, and of this one. It steers timers; nothing commits on its word. */
public interface Peers {
    /** Whether each of the two nodes hears the other. */
    boolean reachable(int node);

    /** Whether this node has just lost all its peers at once, or is finding them again. The network may have paused. */
    boolean wasCutOff();

    /** Not down: reachable, with a working disk and event loop. */
    boolean healthy(int node);

    /** Whether the node says that it is slow. Its frames may then come seconds after its heartbeats. */
    boolean isSlow(int node);

    /** Notes that a member has acked a block which this node sealed at that time. */
    void acked(long sealedAt);

    /** Whether the node has been silent for half as long as it is waited for. */
    boolean isLate(int node);

    /** Whether the node says that its disk is full. See {@link DiskSpace}. */
    boolean diskFull(int node);

    /** Healthy, with room on its disk and no work queueing. */
    boolean keepsUp(int node);

    /** Whether the node says that it leads the shard. */
    boolean leads(int node, int shard);

    /** Whether the node says that it has this version of the directory on disk. */
    boolean hasDirectory(int node, long version);

    /** Changes whenever the node restarts. */
    long boot(int node);

    /** Whether the link to the node has room for entries. */
    boolean hasRoom(int node);

    /** Whether an operator's signed statement, checked here, vouches for this incarnation. */
    boolean vouched(int node, long incarnationId);

    /** The same, for the node's present boot. */
    default boolean isVouchedFor(int node) {
        return vouched(node, boot(node));
    }
}
