package dev.hawser.sim.world;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Rejections;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The links between processes, as the transport keeps them, and all that can go wrong on the way. */
public final class Network {
    /** Decides the fate of single messages. It sees a block or its ack whole, and then each message that it stands for. */
    public interface Filter {
        /** Returns false to keep the message off the wire. */
        boolean passes(Boot from, int to, Message message);
    }

    /** A frame that was once sent. */
    public record Recording(Machine sender, Peer from, int to, byte[] bytes) {}

    private static final int RECORDINGS = 128;
    private static final int SILENT_HEARTBEATS = 20;

    public final BlockRecord blocks;

    private final World world;
    private final Dice dice;
    private final List<Boot> running = new ArrayList<>();
    private final List<Filter> filters = new ArrayList<>();
    private final List<Recording> recordings = new ArrayList<>();
    private final Map<Machine, Long> lag = new HashMap<>();
    private final Map<List<Machine>, Long> pathLag = new HashMap<>();
    private final Map<List<Machine>, Long> distances = new HashMap<>();
    private final WireWriter encoder = new WireWriter();
    private long framesSent;
    private long changedAt;

    Network(World world) {
        this.world = world;
        dice = world.dice;
        blocks = new BlockRecord(world);
    }

    /** The processes that are alive, paused ones included. */
    public List<Boot> running() {
        return running;
    }

    public boolean carries(Machine from, Machine to) {
        return from.unheardBy.isEmpty() || !from.unheardBy.contains(to);
    }

    /** When a path was last cut or healed. */
    public long changedAt() {
        return changedAt;
    }

    void changed() {
        changedAt = world.scheduler.now();
    }

    /** Stops what one group sends to the other. */
    public void silence(Collection<Machine> from, Collection<Machine> to) {
        world.trace(() -> "nothing from " + from + " reaches " + to);
        from.forEach(machine -> machine.unheardBy.addAll(to));
        changed();
    }

    public void partition(Collection<Machine> side, Collection<Machine> otherSide) {
        silence(side, otherSide);
        silence(otherSide, side);
    }

    public void heal() {
        world.trace(() -> "the network heals");
        world.machines().forEach(machine -> machine.unheardBy.clear());
        changed();
    }

    /** Adds up to this much delay to each frame from or to the machine, and half of it to each heartbeat. */
    public void lag(Machine machine, long nanos) {
        world.trace(() -> machine + " lags by " + nanos / MILLI + " ms");
        lag.put(machine, nanos);
    }

    /** The same for what one machine sends to one other. */
    public void lag(Machine from, Machine to, long nanos) {
        pathLag.put(List.of(from, to), nanos);
    }

    /** Puts machines in regions 0, 1 and 2, with round trips between 0 and 1, 0 and 2, and 1 and 2. The rest are in 0. */
    public void spreadOver(Map<Machine, Integer> regionOf, long... roundTrips) {
        world.trace(() -> "regions " + world.machines().stream().map(each -> regionOf.getOrDefault(each, 0)).toList()
                + " are " + Arrays.toString(roundTrips) + " ns apart");
        for (Machine one : world.machines()) {
            for (Machine other : world.machines()) {
                int here = regionOf.getOrDefault(one, 0);
                int there = regionOf.getOrDefault(other, 0);
                hold(one, other, here == there ? 0 : roundTrips[here + there - 1] / 2);
            }
        }
    }

    /** Delays all that passes between two machines by exactly this much, each way. */
    public void hold(Machine one, Machine other, long nanos) {
        distances.put(List.of(one, other), nanos);
        distances.put(List.of(other, one), nanos);
    }

    private long distance(Boot from, Boot to) {
        return distances.isEmpty() ? 0 : distances.getOrDefault(List.of(from.machine, to.machine), 0L);
    }

    /** Returns what removes the filter. */
    public Runnable filter(Filter filter) {
        filters.add(filter);
        return () -> filters.remove(filter);
    }

    /** Breaks each of the process's connections with the given odds. */
    public void reset(Boot boot, int oneIn) {
        for (Wire wire : List.copyOf(boot.wires.values())) {
            if (dice.oneIn(oneIn)) {
                disconnect(wire);
            }
        }
    }

    /** An even sample of all the frames so far. */
    public List<Recording> recordings() {
        return recordings;
    }

    /** Delivers an old frame again, to whichever process has the node's place now. */
    public void replay(Recording recording) {
        for (Boot boot : running) {
            if (boot.node() == recording.to && !boot.isPaused() && carries(recording.sender, boot.machine)) {
                deliver(recording.from, boot, recording.bytes);
            }
        }
    }

    /** Hands bytes to a node now, as if from that peer. They skip its ration, so that every lie meets the gate. */
    public void deliver(Peer from, Boot to, byte[] bytes) {
        hand(from, to, bytes, to.engine()::receive);
    }

    /** A frame reaches the end of its link. */
    void arrive(Peer from, Boot to, byte[] bytes) {
        hand(from, to, bytes, to.engine()::offer);
    }

    private void hand(Peer from, Boot to, byte[] bytes, BiConsumer<Peer, ByteBuffer> entrance) {
        Rejections rejections = to.engine().counters().rejections();
        boolean retired = from.keyRank() < to.engine().directory().keyFloor(from.node());
        long before = retired ? rejections.total(Rejection.RETIRED_KEY) : 0;
        world.trace(() -> to + " gets a frame from n" + from.node() + ", #" + Arrays.hashCode(bytes) % 1000);
        entrance.accept(from, ByteBuffer.wrap(bytes));
        long refused = retired ? rejections.total(Rejection.RETIRED_KEY) - before : 0;
        world.tell(watcher -> watcher.received(to, from, refused));
    }

    public byte[] encode(Frame frame) {
        frame.write(encoder.reset());
        return encoder.toBytes();
    }

    void send(Boot from, int to, Frame frame) {
        List<Message> passed = new ArrayList<>(frame.messages().size());
        for (Message message : frame.messages()) {
            Message left = watchAndFilter(from, to, message);
            if (left != null) {
                passed.add(left);
            }
        }
        Wire wire = from.wires.get(to);
        if (wire != null && !passed.isEmpty()) {
            Frame left = new Frame(frame.cluster(), passed);
            byte[] bytes = encode(left);
            world.trace(() -> from + " -> " + wire.to + " #" + Arrays.hashCode(bytes) % 1000 + " "
                    + passed.stream().map(Words::of).collect(Collectors.joining("; ")));
            world.fingerprint(bytes);
            record(new Recording(from.machine, wire.shown, to, bytes));
            wire.send(left, bytes);
        }
    }

    /** Returns what the filters leave of a message. */
    private @Nullable Message watchAndFilter(Boot from, int to, Message message) {
        if (message instanceof Message.InHistory named) {
            return watchAndFilter(from, to, named.message()) == null ? null : message;
        }
        Map<Integer, Message> parts = blocks.expand(from.node(), message);
        world.tell(watcher -> watcher.sent(from, to, message));
        parts.values().forEach(part -> world.tell(watcher -> watcher.sent(from, to, part)));
        Message left = passes(from, to, message) ? message : null;
        for (Map.Entry<Integer, Message> part : parts.entrySet()) {
            if (left != null && !passes(from, to, part.getValue())) {
                left = blocks.without(part.getKey(), left);
            }
        }
        return left;
    }

    private boolean passes(Boot from, int to, Message message) {
        return filters.isEmpty() || List.copyOf(filters).stream().allMatch(each -> each.passes(from, to, message));
    }

    private void record(Recording recording) {
        long slot = dice.nextLong(++framesSent);
        if (recordings.size() < RECORDINGS) {
            recordings.add(recording);
        } else if (slot < RECORDINGS) {
            recordings.set((int) slot, recording);
        }
    }

    private long lag(Boot from, Boot to) {
        return (lag.isEmpty() ? 0 : lag.getOrDefault(from.machine, 0L) + lag.getOrDefault(to.machine, 0L))
                + (pathLag.isEmpty() ? 0 : pathLag.getOrDefault(List.of(from.machine, to.machine), 0L));
    }

    long delay(Boot from, Boot to) {
        long extra = lag(from, to);
        return world.vary(world.shape.linkNanos()) + distance(from, to) + (extra == 0 ? 0 : dice.nextLong(extra));
    }

    void join(Boot boot) {
        running.add(boot);
        long period = world.shape.settings(boot.node()).heartbeatMillis() * MILLI;
        boot.later(dice.nextLong(period), () -> beat(boot, period));
    }

    void leave(Boot boot, boolean closesLinks) {
        running.remove(boot);
        for (Wire wire : List.copyOf(boot.wires.values())) {
            if (closesLinks) {
                disconnect(wire);
            } else {
                wire.close(dice.oneIn(2));
            }
        }
    }

    /** A new key comes into use on new connections, which replace the old without a gap. */
    void rekey(Boot boot) {
        for (Wire wire : List.copyOf(boot.wires.values())) {
            if (mayConnect(boot, wire.to)) {
                connect(boot, wire.to);
            } else {
                disconnect(wire);
            }
        }
    }

    private void beat(Boot boot, long period) {
        maintain(boot);
        for (Wire wire : List.copyOf(boot.wires.values())) {
            if (++wire.silentHeartbeats > SILENT_HEARTBEATS) {
                disconnect(wire);
            } else {
                wire.deliver();
                heartbeat(wire);
            }
        }
        boot.later(period, () -> beat(boot, period));
    }

    private void heartbeat(Wire wire) {
        if (!carries(wire.from.machine, wire.to.machine) || (wire.to.isPaused() && !wire.to.machine.stuttering)) {
            return;
        }
        byte[] heartbeat = wire.from.engine().failureDetector().heartbeat(wire.to.node());
        wire.to.later(world.shape.linkNanos() + distance(wire.from, wire.to) + lag(wire.from, wire.to) / 2, () -> {
            Wire back = reverse(wire);
            if (back != null) {
                back.silentHeartbeats = 0;
                wire.to.engine().failureDetector().heard(wire.shown, ByteBuffer.wrap(heartbeat));
            }
        });
    }

    /** Closes the links that are no longer wanted or allowed, and dials those that are missing. */
    void maintain(Boot boot) {
        for (Boot other : running) {
            Wire wire = boot.wires.get(other.node());
            boolean wants = boot.wanted.contains(other.node());
            if (wire == null) {
                // A twin that holds the other end gives it up only now and then.
                Wire rival = wants ? other.wires.get(boot.node()) : null;
                boolean taken = rival != null && !rival.to.equals(boot) && rival.to.isAlive();
                if (wants && mayConnect(boot, other) && (!taken || dice.oneIn(10))) {
                    connect(boot, other);
                }
            } else if (wire.to.equals(other) && (refuses(other, wire.shown)
                    || (!wants && !other.wanted.contains(boot.node()) && dice.oneIn(30)))) {
                disconnect(wire);
            }
        }
    }

    private boolean mayConnect(Boot from, Boot to) {
        return to.isAlive() && !to.isPaused() && carries(from.machine, to.machine) && carries(to.machine, from.machine)
                && !refuses(to, new Peer(from.node(), from.machine.signer.keyCertificate().rank()))
                && !refuses(from, new Peer(to.node(), to.machine.signer.keyCertificate().rank()));
    }

    private boolean refuses(Boot boot, Peer peer) {
        return world.shape.guardedLinks() && peer.keyRank() < boot.machine.knownFloors.getOrDefault(peer.node(), 0L);
    }

    private void connect(Boot one, Boot other) {
        world.trace(() -> one + " links to " + other);
        List<Wire> wires = List.of(new Wire(world, one, other), new Wire(world, other, one));
        for (Wire wire : wires) {
            Wire old = wire.from.wires.get(wire.to.node());
            if (old != null && old.to.equals(wire.to)) {
                old.close(true);
            } else if (old != null) {
                disconnect(old);
            }
            wire.from.wires.put(wire.to.node(), wire);
            wire.from.engine().linked(wire.to.node());
        }
        wires.forEach(this::heartbeat);
    }

    /** The sender's end closes now, and the other end when it is told, if it can be. */
    private void disconnect(Wire wire) {
        Wire back = reverse(wire);
        hangUp(wire);
        if (back != null && carries(wire.from.machine, wire.to.machine)) {
            wire.to.later(world.shape.linkNanos(), () -> hangUp(back));
        }
    }

    private void hangUp(Wire wire) {
        if (wire.from.wires.remove(wire.to.node(), wire)) {
            world.trace(() -> wire.from + " loses its link to " + wire.to);
            wire.close(dice.oneIn(2));
            wire.from.engine().failureDetector().lost(wire.to.node());
        }
    }

    private static @Nullable Wire reverse(Wire wire) {
        Wire back = wire.to.wires.get(wire.from.node());
        return back != null && back.to.equals(wire.from) ? back : null;
    }
}
