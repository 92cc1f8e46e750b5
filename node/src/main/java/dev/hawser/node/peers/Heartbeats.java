package dev.hawser.node.peers;

import dev.hawser.directory.Build;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends and hears heartbeats, and finds dead links by them. Each heartbeat says how many frames its sender has put on
 * the data channel, so a half-open data channel shows without any traffic of its own. Runs on the heartbeat thread.
 */
final class Heartbeats {
    private final LinkSettings settings;
    private final LinkHost host;
    private final Consumer<PeerState> sever;

    Heartbeats(LinkSettings settings, LinkHost host, Consumer<PeerState> sever) {
        this.settings = settings;
        this.host = host;
        this.sever = sever;
    }

    /** Heartbeats need both channels: a node that cannot be sent frames must not look alive. */
    void send(PeerState state) {
        Link data = state.data;
        if (data != null && state.heartbeat != null && state.heartbeat.hasRoom()) {
            byte[] heartbeat = host.heartbeat(state.node);
            boolean wanted = state.address != null;
            long serial = data.serial;
            long frames = data.framesSent();
            state.heartbeat.send((out, _) -> out.bool(wanted).number(serial).number(frames).raw(heartbeat));
        }
    }

    void heard(PeerState state, Link link, ByteBuffer frame) {
        WireReader in = new WireReader(frame);
        state.wantedByPeer = in.bool();
        long serial = in.number();
        long frames = in.number();
        state.silentTicks = 0;
        state.pulsing |= link.equals(state.heartbeat);
        Link data = state.data;
        if (data != null) {
            state.framesOwed = data.serial == serial && frames > data.framesReceived();
            host.heard(link.peer, frame.position(in.position()));
            refuseEarlierRelease(state);
        }
    }

    /** Below level 3 an earlier release ignores messages that this one relies on, so catching up could stall. */
    private void refuseEarlierRelease(PeerState state) {
        if (state.newestLevel < host.newestLevel() && host.isBelowThirdLevel(state.node)) {
            host.refused(Refusal.WRONG_VERSION);
            host.alarm("node " + state.node + " is refused: it runs an earlier release below level 3; "
                    + Build.WAY_TO_THIRD_LEVEL);
            state.shun(System.nanoTime());
            sever.accept(state);
        }
    }

    void tick(PeerState state) {
        Link data = state.data;
        state.missingTicks = data == null || state.heartbeat == null ? Math.min(state.missingTicks + 1, 2) : 0;
        if (data == null && state.heartbeat == null) {
            state.unwantedTicks = 0;
            return;
        }
        send(state);
        state.silentTicks++;
        state.unwantedTicks = state.address != null || state.wantedByPeer ? 0 : state.unwantedTicks + 1;
        int limit = settings.ticks(settings.silenceMillis());
        int handshake = settings.ticks(Sockets.HANDSHAKE_MILLIS);
        if (state.silentTicks > (state.pulsing ? limit : limit + handshake)
                || state.unwantedTicks > limit + handshake) {
            sever.accept(state);
        } else if (data != null) {
            watch(state, data, limit);
        }
    }

    private void watch(PeerState state, Link data, int limit) {
        long heard = data.heardNanos();
        boolean stalled = state.framesOwed && !data.paused() && heard == state.dataHeardNanos;
        state.dataHeardNanos = heard;
        state.stalledTicks = stalled ? state.stalledTicks + 1 : 0;
        if (state.stalledTicks > limit) {
            state.stalledTicks = 0;
            // The connection's own thread decides, in case it was only too busy to read.
            data.loop().schedule(() -> {
                if (data.heardNanos() == heard && !data.paused()) {
                    data.close();
                }
            }, settings.heartbeatMillis(), TimeUnit.MILLISECONDS);
        }
    }
}
