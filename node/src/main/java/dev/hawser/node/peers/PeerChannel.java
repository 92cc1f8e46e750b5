package dev.hawser.node.peers;

import java.util.List;

/** The two connections between a pair of nodes. */
public enum PeerChannel {
    /** Frames for the engine. */
    DATA,
    /** Heartbeats, on a thread of its own, so that no backlog of frames delays it. */
    HEARTBEAT;

    static final List<PeerChannel> ALL = List.of(values());
}
