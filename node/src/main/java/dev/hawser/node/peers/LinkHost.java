package dev.hawser.node.peers;

import dev.hawser.peer.gate.Peer;
import dev.hawser.transport.Refusal;
import java.nio.ByteBuffer;

/** The node as its links see it. Called from the network's threads and the heartbeat thread. */
public interface LinkHost {
    /** The buffer is valid only during the call. */
    void receive(Peer from, ByteBuffer frame);

    /** While true, data channels are not read. Call {@link PeerLinks#resume()} after anything that may clear it. */
    boolean backlogged();

    /** A data channel has opened, or frames to that node were lost. */
    void linked(int node);

    /** A link has room again, or has been paused for the backlog. */
    void wake();

    byte[] heartbeat(int to);

    void heard(Peer from, ByteBuffer heartbeat);

    void lost(int node);

    /** The highest level that this node's build knows. */
    int newestLevel();

    /** Whether this node's copy of the directory is below level 3, and that peer's has nothing more. */
    boolean isBelowThirdLevel(int peer);

    /** Whether the node's own copy of the directory has heard of it. */
    boolean enlisted();

    /** That node has shown its certificate, whether or not a link comes of it. */
    void calledBy(Peer caller);

    /** A second process with that node's keys has just been refused. */
    void twin(int node);

    void refused(Refusal refusal);

    void alarm(String message);

    /** Withdraws an alarm. */
    void mended(String alarm);
}
