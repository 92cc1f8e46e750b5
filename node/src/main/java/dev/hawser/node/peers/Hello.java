package dev.hawser.node.peers;

import dev.hawser.transport.Refusal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * The first frame each way on a peer connection. The dialler sends first, and waits for the answer. Its first
 * fields are the same in every release, so that a refusal is always understood; later ones are ignored.
 *
 * @param boot tells a restarted process, or a second one, from the one already linked
 * @param serial chosen by the dialler above all that it has seen; of two connections, the higher stays
 * @param refusal the code of the answering node's {@link Refusal}, or empty
 * @param newestLevel that the sender knows, or 0 from a release before level 4
 */
public record Hello(PeerChannel peerChannel, long boot, long serial, String refusal, int newestLevel) {
    /** A refusal for a node with no protocol in common. Release 0.1.0 prints it, if it has at most 32 letters. */
    static final String UPGRADE = "upgrade_the_older_hawser_release";
    /** A refusal for an earlier release, while the cluster's level is too low for the two to run together. */
    static final String LEVEL_TOO_LOW = "rolling_needs_level_three";
    private static final int VERSION = 1;

    public void write(WireWriter out) {
        out.u8(VERSION).u8(peerChannel.ordinal()).i64(boot).number(serial).string(refusal).u8(newestLevel);
    }

    String explainRefusal(int refuser) {
        String told = "node " + refuser + " refuses this node: " + refusal;
        if (refusal.equals(Refusal.RETIRED_KEY.code())) {
            return PeerLinks.KEY_RETIRED;
        }
        return refusal.equals(Refusal.TWIN.code()) ? told + "; another process runs with this node's keys" : told;
    }

    static Hello read(WireReader in) {
        WireReader.require(in.u8() == VERSION, "unknown link version");
        Hello hello = new Hello(in.choice(PeerChannel.ALL), in.i64(), in.number(), in.string(),
                in.hasMore() ? in.u8() : 0);
        WireReader.require(hello.refusal.matches("[a-z_]{0,32}"), "bad refusal");
        return hello;
    }
}
