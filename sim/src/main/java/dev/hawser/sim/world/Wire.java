package dev.hawser.sim.world;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Frame;
import java.util.ArrayDeque;
import java.util.List;

/** One direction of one connection. Frames keep their order, and wait while the path or the reader is stuck. */
final class Wire {
    private record InFlight(long arrivesAt, Frame frame, byte[] bytes) {}

    final Boot from;
    final Boot to;
    /** What the sender's certificate said when the connection was made. */
    final Peer shown;
    int silentHeartbeats;

    private final World world;
    private final ArrayDeque<InFlight> frames = new ArrayDeque<>();
    /** When the frames so far will have left a choked machine. */
    private long freeAt;
    private boolean overflowed;
    private boolean roomAwaited;

    Wire(World world, Boot from, Boot to) {
        this.world = world;
        this.from = from;
        this.to = to;
        shown = new Peer(from.node(), from.machine.signer.keyCertificate().rank());
    }

    boolean hasRoom() {
        boolean room = frames.size() < world.shape.roomFrames();
        roomAwaited |= !room;
        return room;
    }

    void send(Frame frame, byte[] bytes) {
        if (frames.size() >= 16 * world.shape.roomFrames()) {
            overflowed = true;
            return;
        }
        long rate = from.machine.bytesPerSecond;
        long now = world.scheduler.now();
        freeAt = rate == 0 ? now : Math.max(freeAt, now) + bytes.length * SECOND / rate;
        long delay = freeAt - now + world.network.delay(from, to);
        frames.add(new InFlight(now + delay, frame, bytes));
        world.scheduler.after(delay, this::deliver);
    }

    /** The sender is no longer choked, so the frames that wait leave at the usual speed. */
    void unchoke() {
        if (freeAt > world.scheduler.now()) {
            freeAt = world.scheduler.now();
            long delay = world.network.delay(from, to);
            for (int left = frames.size(); left > 0; left--) {
                InFlight next = frames.removeFirst();
                frames.add(new InFlight(Math.min(next.arrivesAt, freeAt + delay), next.frame, next.bytes));
            }
            world.scheduler.after(delay, this::deliver);
        }
    }

    void deliver() {
        while (!frames.isEmpty() && frames.getFirst().arrivesAt <= world.scheduler.now() && to.isAlive()
                && !to.isPaused() && world.network.carries(from.machine, to.machine) && !to.engine().backlogged()) {
            arrive(frames.removeFirst());
        }
        if ((roomAwaited || overflowed) && frames.size() < world.shape.roomFrames()) {
            boolean lostFrames = overflowed;
            roomAwaited = false;
            overflowed = false;
            from.later(0, lostFrames ? () -> from.engine().linked(to.node()) : from::wake);
        }
    }

    private void arrive(InFlight sent) {
        sent.frame.messages().forEach(message -> world.tell(watcher -> watcher.arriving(to, message)));
        world.network.arrive(shown, to, sent.bytes);
    }

    /** Loses the frames in flight, or lets them arrive late, after those of the next connection. */
    void close(boolean linger) {
        List<InFlight> stragglers = linger ? List.copyOf(frames) : List.of();
        frames.clear();
        if (!stragglers.isEmpty()) {
            to.later(world.dice.spread(MILLI, 2 * SECOND), () -> {
                if (world.network.carries(from.machine, to.machine)) {
                    stragglers.forEach(this::arrive);
                }
            });
        }
    }
}
