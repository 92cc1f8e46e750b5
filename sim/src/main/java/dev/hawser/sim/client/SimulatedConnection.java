package dev.hawser.sim.client;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Io;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A client's connection. Like TCP it keeps order, and holds what a partition stops until that heals. */
final class SimulatedConnection implements Io.Connection {
    private static final long RETRANSMIT = 100 * MILLI;

    private record Packet(long due, Runnable arrival) {}

    /** One direction. */
    private final class Pipe {
        private final ArrayDeque<Packet> packets = new ArrayDeque<>();
        private final boolean towardsNode;

        Pipe(boolean towardsNode) {
            this.towardsNode = towardsNode;
        }

        void send(Runnable arrival) {
            long delay = io.delay(machine);
            packets.add(new Packet(world.scheduler.now() + delay, arrival));
            if (packets.size() == 1) {
                deliverIn(delay);
            }
        }

        private void deliverIn(long nanos) {
            if (towardsNode) {
                world.scheduler.after(nanos, this::deliver);
            } else {
                io.later(nanos, this::deliver);
            }
        }

        private void deliver() {
            if (!io.carries(carrier, machine, towardsNode)
                    || (towardsNode && isServed() && boot != null && boot.isPaused())) {
                if (open) {
                    deliverIn(RETRANSMIT);
                }
                return;
            }
            Packet packet = packets.remove();
            if (!packets.isEmpty()) {
                deliverIn(Math.max(0, packets.element().due - world.scheduler.now()));
            }
            packet.arrival.run();
        }
    }

    final Machine machine;
    /** The process that accepted it, or null if an impostor did. */
    final @Nullable Boot boot;
    private final @Nullable Boot carrier;
    private final World world;
    private final SimulatedIo io;
    private final ClientPorts ports;
    private final Identity node;
    private final NodeConnection.Listener listener;
    private final Pipe up = new Pipe(true);
    private final Pipe down = new Pipe(false);
    private boolean open = true;
    private long heard;

    SimulatedConnection(SimulatedIo io, ClientPorts ports, @Nullable Boot carrier, Machine machine, @Nullable Boot boot,
            Identity node,
            NodeConnection.Listener listener) {
        world = io.world;
        this.io = io;
        this.ports = ports;
        this.machine = machine;
        this.boot = boot;
        this.carrier = carrier;
        this.node = node;
        this.listener = listener;
        heard = world.scheduler.now();
    }

    @Override
    public Identity node() {
        return node;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void send(long id, Request request, String shown) {
        if (!open) {
            return;
        }
        WireWriter out = new WireWriter();
        request.write(out, shown);
        byte[] bytes = out.toBytes();
        world.fingerprint(bytes);
        Request received = WireReader.whole(bytes, Request::read);
        world.trace(() -> this + " #" + id + " " + Words.of(received));
        world.tell(watcher -> watcher.disclosed(node, received));
        toNode(() -> ports.serve(this, received, reply -> answer(id, reply)));
    }

    @Override
    public void ping() {
        toNode(() -> down.send(() -> heard = world.scheduler.now()));
    }

    private void toNode(Runnable arrival) {
        up.send(() -> {
            if (isServed()) {
                arrival.run();
            } else {
                down.send(this::close);
            }
        });
    }

    /** A liar keeps its connections, whatever becomes of the node's process. */
    private boolean isServed() {
        return (boot != null && boot.isAlive()) || ports.liars.hold(node);
    }

    private void answer(long id, Reply reply) {
        WireWriter out = new WireWriter();
        reply.write(out);
        byte[] bytes = out.toBytes();
        world.fingerprint(bytes);
        down.send(() -> receive(id, bytes));
    }

    private void receive(long id, byte[] bytes) {
        Reply reply;
        try {
            reply = WireReader.whole(bytes, Reply::read);
        } catch (MalformedException e) {
            close();
            return;
        }
        if (open) {
            heard = world.scheduler.now();
            world.trace(() -> this + " #" + id + " gives " + Words.of(reply));
            if (carrier != null && reply instanceof Reply.Appended) {
                world.reach(Landmark.APPENDED_BY_DETOUR);
            }
            listener.replied(id, reply);
        }
    }

    @Override
    public long heardNanos() {
        return heard;
    }

    @Override
    public long unsentBytes() {
        return 0;
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            world.trace(() -> this + " closes");
            io.execute(() -> listener.closed(null));
        }
    }

    @Override
    public String toString() {
        return io + " to n" + node.node() + " key " + Words.rank(node.rank());
    }
}
