package dev.hawser.node.peers;

import dev.hawser.directory.Build;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.transport.Protocol;
import dev.hawser.transport.Refusal;
import dev.hawser.wire.WireReader;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes an authenticated connection through the exchange of {@link Hello}s, and decides whether it replaces the one in
 * use. Every decision is made on the heartbeat thread.
 */
final class PeerHandshake {
    /** How long a replaced connection is still read, for the frames on their way. */
    private static final int LINGER_MILLIS = 2000;

    private final PeerLinks links;
    private final LinkSettings settings;
    private final LinkHost host;
    private final KeyRing keys;
    private final KeyWatch watch;
    private final EventLoop loop;
    private final EventLoopGroup dataLoops;
    /** Each peer keeps its thread, so that reconnections do not crowd the peers onto a few. */
    private final Map<Integer, EventLoop> dataLoopOf = new HashMap<>();

    PeerHandshake(PeerLinks links, LinkSettings settings, LinkHost host, KeyRing keys, KeyWatch watch,
            EventLoop heartbeatLoop,
            EventLoopGroup dataLoops) {
        this.links = links;
        this.settings = settings;
        this.host = host;
        this.keys = keys;
        this.watch = watch;
        this.loop = heartbeatLoop;
        this.dataLoops = dataLoops;
    }

    /** Sends the dialler's hello. */
    void greet(PeerState state, Link link, PeerChannel peerChannel) {
        if (watch.retired(link)) {
            host.refused(Refusal.RETIRED_KEY);
            link.close();
        }
        if (watch.retired(link) || !link.isOpen() || refuseVersion(link, peerChannel)) {
            state.dialEnded(false, System.nanoTime());
            return;
        }
        state.attempt = link;
        link.admit();
        sendHello(link, peerChannel, Math.min(state.highestSerial + 1, WireReader.MAX_NUMBER), "");
    }

    private void sendHello(Link link, PeerChannel peerChannel, long serial, String refusal) {
        Hello own = new Hello(peerChannel, settings.boot(), serial, refusal, host.newestLevel());
        link.send((out, _) -> own.write(out));
    }

    void greeted(Link link, Hello hello) {
        links.control(() -> {
            if (refuseVersion(link, hello.peerChannel())) {
                return;
            }
            if (!hello.refusal().isEmpty()) {
                // The refusal of a key that has since been replaced is no news.
                if (link.ownRank == keys.current().rank()) {
                    host.alarm(hello.explainRefusal(link.peer.node()));
                }
                link.close();
            } else if (link.isOpen() && links.running() && !refuse(link, hello)) {
                EventLoop target = hello.peerChannel() == PeerChannel.HEARTBEAT
                        ? loop
                        : dataLoopOf.computeIfAbsent(link.peer.node(), _ -> dataLoops.next());
                link.moveTo(target, () -> links.control(() -> install(link, hello)));
            }
        });
    }

    private boolean refuseVersion(Link link, PeerChannel peerChannel) {
        if (!link.versionAgreed) {
            host.refused(Refusal.WRONG_VERSION);
            host.alarm("node " + link.peer.node() + " is refused: it " + Protocol.PEER.mismatch()
                    + "; " + Build.WAY_TO_THIRD_LEVEL);
            sendHello(link, peerChannel, 0, Hello.UPGRADE);
            link.loop().execute(link::close);
        }
        return !link.versionAgreed;
    }

    private boolean refuse(Link link, Hello hello) {
        int node = link.peer.node();
        Refusal refusal = null;
        if (watch.retired(link)) {
            refusal = Refusal.RETIRED_KEY;
        } else if (node == settings.node()) {
            refusal = Refusal.WRONG_NODE;
        } else if (links.state(node).isShunned(hello.boot(), System.nanoTime())) {
            refusal = Refusal.WRONG_VERSION;
        } else if (links.state(node).isTwin(hello.boot())) {
            refusal = Refusal.TWIN;
            host.twin(node);
            host.alarm("two live processes claim to be node " + node + ", at "
                    + Stream.of(link, Objects.requireNonNull(links.state(node).data)).map(Link::remoteHost).sorted()
                            .collect(Collectors.joining(" and "))
                    + "; stop one of them");
        }
        if (refusal != null) {
            host.refused(refusal);
            link.shutOut();
            if (!link.dialled) {
                sendHello(link, hello.peerChannel(), 0,
                        refusal == Refusal.WRONG_VERSION ? Hello.LEVEL_TOO_LOW : refusal.code());
            }
            link.loop().execute(link::close);
        }
        return refusal != null;
    }

    private void install(Link link, Hello hello) {
        if (!link.isOpen() || !links.running() || watch.retired(link)) {
            link.close();
            return;
        }
        PeerState state = links.state(link.peer.node());
        if (!state.isBoot(hello.boot())) {
            links.sever(state);
            state.rebooted(hello.boot());
        }
        state.newestLevel = hello.newestLevel();
        link.serial = hello.serial();
        link.admit();
        state.highestSerial = Math.max(state.highestSerial, link.serial);
        if (!link.dialled) {
            sendHello(link, hello.peerChannel(), link.serial, "");
        } else if (link.equals(state.attempt)) {
            state.dialEnded(true, System.nanoTime());
        }
        Link rival = state.link(hello.peerChannel());
        Link loser = link;
        if (rival == null || outranks(link, rival)) {
            loser = rival;
            links.use(state, hello.peerChannel(), link);
        }
        if (loser != null) {
            loop.schedule(loser::close, LINGER_MILLIS, TimeUnit.MILLISECONDS);
        }
        links.maintain(state);
    }

    /** Both ends reach the same answer, in whichever order they see the two connections. */
    private boolean outranks(Link link, Link rival) {
        return link.serial != rival.serial
                ? link.serial > rival.serial
                : link.dialled == (settings.node() < link.peer.node());
    }
}
