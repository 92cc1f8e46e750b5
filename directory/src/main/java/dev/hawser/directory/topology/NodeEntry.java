package dev.hawser.directory.topology;

import dev.hawser.api.KeyRank;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One node in the directory.
 *
 * @param since the directory index at which it took its state
 * @param keyFloor the lowest key rank that is not retired
 * @param issued the newest key ordered for it, which it should use once it sees this; null until a rotation
 * @param lastEpoch for a removed node, whose floor no longer shows it: the highest epoch that its keys had
 */
public record NodeEntry(NodeSpec spec, NodeState state, long since, long keyFloor, @Nullable IssuedKey issued,
        int lastEpoch) {
    public NodeEntry(NodeSpec spec, NodeState state, long since, long keyFloor, @Nullable IssuedKey issued) {
        this(spec, state, since, keyFloor, issued, 0);
    }

    public static NodeEntry joining(NodeSpec spec, int authority, long index) {
        return new NodeEntry(spec, NodeState.ACTIVE, index, KeyRank.of(authority, 1), null);
    }

    public int id() {
        return spec.id();
    }

    public boolean removed() {
        return state == NodeState.REMOVED;
    }

    /** The highest rank that the directory knows this node to have or to have been offered. */
    public long newestRank() {
        return issued == null ? keyFloor : Math.max(keyFloor, issued.keyCertificate().rank());
    }

    /** An epoch above all of this node's so far, so that a key with it is not retired whichever authority enrols it. */
    public int nextEpoch(long rankInUse) {
        return Math.max(KeyRank.epoch(keyFloor), Math.max(KeyRank.epoch(newestRank()), KeyRank.epoch(rankInUse))) + 1;
    }

    public NodeEntry withState(NodeState changed, long index) {
        return changed == NodeState.REMOVED
                ? new NodeEntry(spec, changed, index, KeyRank.NONE_VALID, null, nextEpoch(0) - 1)
                : new NodeEntry(spec, changed, index, keyFloor, issued);
    }

    public NodeEntry withAddressesOf(NodeSpec moved) {
        return new NodeEntry(new NodeSpec(id(), spec.zone(), moved.peer(), moved.client(), moved.http()), state, since,
                keyFloor, issued, lastEpoch);
    }

    public NodeEntry withFloor(long floor) {
        return new NodeEntry(spec, state, since, Math.max(floor, keyFloor), issued, lastEpoch);
    }

    public NodeEntry withIssued(IssuedKey key) {
        return new NodeEntry(spec, state, since, keyFloor, key);
    }

    void write(WireWriter out) {
        spec.write(out);
        // The genesis is stored in this encoding, with one byte for the state, and has no removed node.
        out.number(state.ordinal() + (long) lastEpoch * NodeState.ALL.size()).number(since).number(keyFloor)
                .optional(issued, IssuedKey::write);
    }

    static NodeEntry read(WireReader in) {
        NodeSpec spec = NodeSpec.read(in);
        int packed = in.smallNumber();
        return new NodeEntry(spec, NodeState.ALL.get(packed % NodeState.ALL.size()), in.number(), in.number(),
                in.optional(IssuedKey::read), packed / NodeState.ALL.size());
    }
}
