package dev.hawser.node.peers;

import dev.hawser.directory.Build;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.runtime.RefusalCounts;
import dev.hawser.peer.gate.Peer;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireReader;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A node's links over real sockets, with a recorder in place of the engine. */
final class LinkedNode implements LinkHost, AutoCloseable {
    final int id;
    final String address;
    final KnownTrust trust;
    final KeyRing keys;
    final PeerLinks links;
    final RefusalCounts refusals = new RefusalCounts();
    final List<String> frames = new CopyOnWriteArrayList<>();
    final List<String> alarms = new CopyOnWriteArrayList<>();
    final Set<Integer> callers = ConcurrentHashMap.newKeySet();
    final AtomicLong receivedBytes = new AtomicLong();
    final AtomicInteger heartbeatsHeard = new AtomicInteger();
    final AtomicInteger linkings = new AtomicInteger();
    final AtomicInteger losses = new AtomicInteger();
    volatile boolean backlogged;
    volatile boolean enlisted = true;
    /** Runs on the link's thread, in the middle of a read. */
    volatile Runnable onFrame = () -> {};

    private final EventLoopGroup network = Sockets.loops("test-net", 1);
    private final EventLoopGroup heartbeats = Sockets.loops("test-pulse", 1);

    LinkedNode(Bundle bundle, String address, List<String> seeds, long silenceMillis) throws IOException {
        NodeConfig config = NodeConfig.load(bundle.config());
        this.id = config.node();
        this.address = address;
        trust = new KnownTrust(bundle.keys(), config.cluster());
        keys = new KeyRing(bundle.keys(), config.cluster(), id, trust);
        links = new PeerLinks(new LinkSettings(id, ThreadLocalRandom.current().nextLong(), address, seeds, 20,
                silenceMillis, 256 << 10), this, keys, trust, network, network, heartbeats.next());
        links.start();
    }

    void want(LinkedNode peer) {
        links.connect(Map.of(peer.id, peer.address));
    }

    void send(LinkedNode to, String text) {
        links.send(to.id, (out, _) -> out.string(text));
    }

    @Override
    public void receive(Peer from, ByteBuffer frame) {
        receivedBytes.addAndGet(frame.remaining());
        frames.add(from.node() + ":" + new WireReader(frame).string());
        onFrame.run();
    }

    @Override
    public boolean backlogged() {
        return backlogged;
    }

    @Override
    public void linked(int node) {
        linkings.incrementAndGet();
    }

    @Override
    public void wake() {
        links.resume();
    }

    @Override
    public byte[] heartbeat(int to) {
        return new byte[]{(byte) to};
    }

    @Override
    public void heard(Peer from, ByteBuffer heartbeat) {
        if (heartbeat.remaining() == 1 && heartbeat.get() == id
                && Thread.currentThread().getName().startsWith("test-pulse")) {
            heartbeatsHeard.incrementAndGet();
        }
    }

    @Override
    public void lost(int node) {
        losses.incrementAndGet();
    }

    @Override
    public int newestLevel() {
        return Build.CURRENT.newestLevel();
    }

    @Override
    public boolean isBelowThirdLevel(int peer) {
        return false;
    }

    @Override
    public boolean enlisted() {
        return enlisted;
    }

    @Override
    public void calledBy(Peer caller) {
        callers.add(caller.node());
    }

    @Override
    public void twin(int node) {}

    @Override
    public void refused(Refusal refusal) {
        refusals.accept(refusal);
    }

    @Override
    public void mended(String alarm) {}

    @Override
    public void alarm(String message) {
        alarms.add(message);
    }

    @Override
    public void close() {
        if (!heartbeats.isShuttingDown()) {
            links.close();
            network.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
            heartbeats.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
