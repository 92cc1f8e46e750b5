package dev.hawser.node.peers;

import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection for each peer and {@link PeerChannel}. Either side may dial, and the newest connection replaces
 * the one before it, which is also how a new key comes into use without a gap. Every decision is made on the heartbeat
 * thread.
 */
public final class PeerLinks implements AutoCloseable {
    /** One alarm, however many peers report it. */
    public static final String KEY_RETIRED = "peers refuse this node: retired_key; it has been removed, or needs a new"
            + " key from `hawser keys enrol`";
    private static final int MAX_CONNECTIONS = 8192;

    private final LinkSettings settings;
    private final LinkHost host;
    private final KeyRing keys;
    private final KeyWatch watch;
    private final EventLoop loop;
    private final Dialler dialler;
    private final Heartbeats heartbeats;
    final PeerHandshake handshake;
    private final Acceptor acceptor;
    private final Map<Integer, PeerState> states = new ConcurrentHashMap<>();
    private final Queue<Link> paused = new ConcurrentLinkedQueue<>();
    private @Nullable Future<?> ticker;
    private boolean closed;

    /** Binds the peer port. Connections are turned away until {@link #start}. */
    public PeerLinks(LinkSettings settings, LinkHost host, KeyRing keys, KnownTrust trust, EventLoopGroup network,
            EventLoopGroup dataLoops, EventLoop heartbeatLoop) throws IOException {
        this.settings = settings;
        this.host = host;
        this.keys = keys;
        watch = new KeyWatch(trust);
        this.loop = heartbeatLoop;
        dialler = new Dialler(this, settings, host, keys, network, this::control);
        heartbeats = new Heartbeats(settings, host, this::sever);
        handshake = new PeerHandshake(this, settings, host, keys, watch, heartbeatLoop, dataLoops);
        acceptor = new Acceptor(network, "peers", settings.listen(), () -> keys.current().acceptPeer(), MAX_CONNECTIONS,
                secured -> open(secured, false), host::refused);
    }

    public void start() {
        control(() -> ticker = loop.scheduleWithFixedDelay(this::tick, 0, settings.heartbeatMillis(),
                TimeUnit.MILLISECONDS));
    }

    /** Names the peers to keep links to. */
    public void connect(Map<Integer, String> peers) {
        Map<Integer, String> copy = Map.copyOf(peers);
        control(() -> dialler.want(copy));
    }

    /** Takes the body of {@code AdminClient.hintPeers}. A false hint costs every other dial, and nothing else. */
    public void hint(byte[] body) {
        Map<Integer, String> hints = new HashMap<>();
        for (var hint : WireReader.whole(body,
                in -> in.list(MAX_CONNECTIONS, from -> Map.entry(from.smallNumber(), from.string())))) {
            try {
                Addresses.parse(hint.getValue());
            } catch (IllegalArgumentException e) {
                throw new MalformedException("an address is not host:port");
            }
            hints.put(hint.getKey(), hint.getValue());
        }
        hints.remove(settings.node());
        control(() -> dialler.hint(hints));
    }

    /** Sends a frame on the data channel, or drops it if there is none. It is encoded on the connection's thread. */
    public void send(int node, FrameContent frame) {
        Link link = data(node);
        if (link != null) {
            link.send(frame);
        }
    }

    public boolean hasRoom(int node) {
        Link link = data(node);
        return link != null && link.hasRoom();
    }

    /** The peers with an open data channel, and the rank of the key that each showed. */
    public Map<Integer, Long> linked() {
        return states.values().stream().map(state -> state.data).filter(Objects::nonNull)
                .collect(Collectors.toMap(link -> link.peer.node(), link -> link.peer.keyRank()));
    }

    /** Reads paused data channels again if the backlog has cleared. Cheap when none is paused. */
    public void resume() {
        if (!paused.isEmpty() && !host.backlogged()) {
            for (Link link = paused.poll(); link != null; link = paused.poll()) {
                link.resume();
            }
        }
    }

    /** Closes the links whose keys are no longer in force, and replaces those that show this node's previous key. */
    public void keysChanged() {
        control(() -> {
            for (Link link : watch.overtaken()) {
                if (link.equals(data(link.peer.node()))) {
                    host.refused(Refusal.RETIRED_KEY);
                }
                link.cut();
            }
            states.values().forEach(this::maintain);
        });
    }

    /**
     * Runs {@code action} once the links show this node's newest key, or have had long enough. Only then is it safe to
     * have the old key retired.
     */
    public void afterRekeying(Runnable action) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Sockets.HANDSHAKE_MILLIS);
        control(() -> awaitRekeying(action, deadline));
    }

    private void awaitRekeying(Runnable action, long deadline) {
        long rank = keys.current().rank();
        boolean waiting = states.values().stream().filter(state -> state.address != null)
                .flatMap(state -> PeerChannel.ALL.stream().map(state::link))
                .anyMatch(link -> link != null && link.ownRank < rank);
        if (waiting && !closed && System.nanoTime() - deadline < 0) {
            loop.schedule(() -> awaitRekeying(action, deadline), settings.heartbeatMillis(), TimeUnit.MILLISECONDS);
        } else {
            action.run();
        }
    }

    @Override
    public void close() {
        loop.submit(() -> {
            closed = true;
            if (ticker != null) {
                ticker.cancel(false);
            }
            watch.cutAll();
        }).awaitUninterruptibly();
        acceptor.close();
    }

    private @Nullable Link data(int node) {
        PeerState state = states.get(node);
        return state == null ? null : state.data;
    }

    PeerState state(int node) {
        return states.computeIfAbsent(node, PeerState::new);
    }

    Collection<PeerState> states() {
        return states.values();
    }

    void control(Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.execute(task);
        }
    }

    boolean running() {
        return ticker != null && !closed;
    }

    private void tick() {
        try {
            dialler.tickSeeds();
            for (PeerState state : states.values()) {
                heartbeats.tick(state);
                maintain(state);
            }
        } catch (RuntimeException e) {
            // Thrown on, it would silently cancel the ticker.
            host.alarm("sending pulses failed: " + e);
        }
    }

    void maintain(PeerState state) {
        if (running() && !watch.removed(state.node)) {
            dialler.maintain(state);
        }
    }

    /** Takes over a connection that has just been authenticated. Runs on that connection's thread. */
    Link open(Sockets.Secured secured, boolean dialled) {
        Link link = new Link(this, host, secured, dialled, settings.roomBytes());
        control(() -> {
            boolean room = watch.add(link);
            link.whenClosed(() -> control(() -> forget(link)));
            if (!running()) {
                link.close();
            } else if (!room) {
                host.refused(Refusal.TOO_MANY_CONNECTIONS);
                link.close();
            } else if (!dialled) {
                host.calledBy(link.peer);
            }
        });
        return link.start();
    }

    /** Makes a link that has finished its handshake the one in use for its channel. */
    void use(PeerState state, PeerChannel peerChannel, Link link) {
        state.set(peerChannel, link);
        if (peerChannel == PeerChannel.DATA) {
            host.linked(state.node);
        }
        heartbeats.send(state);
    }

    private void forget(Link link) {
        watch.remove(link);
        PeerState state = states.get(link.peer.node());
        if (state == null || closed) {
            return;
        }
        if (link.equals(state.attempt)) {
            state.dialEnded(false, System.nanoTime());
        }
        for (PeerChannel peerChannel : PeerChannel.ALL) {
            if (link.equals(state.link(peerChannel))) {
                state.set(peerChannel, null);
                host.lost(state.node);
            }
        }
        maintain(state);
    }

    /** Closes both channels. */
    void sever(PeerState state) {
        for (PeerChannel peerChannel : PeerChannel.ALL) {
            Link link = state.link(peerChannel);
            if (link != null) {
                state.set(peerChannel, null);
                link.cut();
                host.lost(state.node);
            }
        }
    }

    void heartbeatSent(Link link, ByteBuffer frame) {
        // A heartbeat can overtake the connection's move to this thread; another follows.
        if (loop.inEventLoop()) {
            heartbeats.heard(state(link.peer.node()), link, frame);
        }
    }

    void paused(Link link) {
        paused.add(link);
        host.wake();
    }
}
