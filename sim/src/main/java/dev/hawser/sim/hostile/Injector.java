package dev.hawser.sim.hostile;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Rejections;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.SealChecker;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands a node one frame at a time, with its clock stopped, and holds it to P3: what it rejects changes nothing. */
public final class Injector {
    /**
     * What one frame of one message did.
     *
     * @param rejection null if it was not counted as rejected
     * @param change the first thing that it changed, or null
     */
    public record Verdict(@Nullable Rejection rejection, @Nullable String change) {}

    private final World world;
    private final Boot target;
    private Snapshot state;
    private Map<Rejections.Source, Long> counts;

    /** Nothing else may run in the world while this is in use. */
    public Injector(World world, Boot target) {
        this.world = world;
        this.target = target;
        target.drain();
        state = new Snapshot(target);
        counts = rejections();
    }

    public Verdict inject(Peer from, byte[] frame, Supplier<String> what) {
        Snapshot before = state;
        long version = target.engine().directory().version();
        Map<Rejections.Source, Long> countsBefore = counts;
        world.network.deliver(from, target, frame);
        target.drain();
        state = new Snapshot(target);
        counts = rejections();

        Rejections.Source counted = counts.keySet().stream()
                .filter(source -> !Objects.equals(counts.get(source), countsBefore.get(source))).findFirst()
                .orElse(null);
        Verdict verdict = new Verdict(counted == null ? null : counted.reason(), state.changeSince(before));
        world.trace(() -> "hostile: " + what.get() + " gives " + verdict);
        if (counted != null && counted.sender() != from.node()) {
            throw new Violation("P3 rejection", what.get() + " is blamed on node " + counted.sender());
        }
        // Proof of two signed histories is meant to end the replica's trust in that key. And each directory delta has
        // its own proof, so the true ones before a false one are applied; P2's check sees that they are true.
        if (counted != null && counted.reason() != Rejection.EQUIVOCATION && verdict.change != null
                && target.engine().directory().version() == version
                && Math.max(1, state.replicasChangedSince(before)) + total(counts)
                        - total(countsBefore) > messagesIn(frame, from)) {
            throw new Violation("P3 rejection",
                    target + " rejects " + what.get() + " as " + counted.reason() + ", and yet " + verdict.change);
        }
        return verdict;
    }

    /**
     * A block that its sender has sealed stands for several messages. Each is refused, or may change one replica.
     */
    private int messagesIn(byte[] frame, Peer from) {
        List<Message> messages;
        try {
            messages = WireReader.whole(frame, Frame::read).messages();
        } catch (MalformedException refused) {
            return 1;
        }
        SealChecker seals = new SealChecker(world.cluster(), world.history.directory()::authority);
        return messages.size() == 1 && messages.getFirst() instanceof Message.Entries entries
                && entries.seal().node() == from.node() && seals.verifies(entries.seal(), entries.block().root())
                && !target.engine().directory().isRetired(from.node(), from.keyRank())
                        ? entries.block().size() - entries.skipped().cardinality()
                        : 1;
    }

    private static long total(Map<Rejections.Source, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private Map<Rejections.Source, Long> rejections() {
        return target.engine().counters().rejections().snapshot();
    }
}
