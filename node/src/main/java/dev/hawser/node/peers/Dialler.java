package dev.hawser.node.peers;

import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Opens the connections that a node lacks: to the peers that it wants, and to its seeds while it is lost. */
final class Dialler {
    /** A new key replaces all of a node's links within about this time. All at once, they fill a busy core for a second. */
    private static final long REKEYING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final PeerLinks links;
    private final LinkSettings settings;
    private final LinkHost host;
    private final KeyRing keys;
    private final EventLoopGroup network;
    private final Executor control;
    private final Map<Integer, String> seedsFound = new HashMap<>();
    /** The last alarm about each address, until its node is linked. */
    private final Map<String, String> alarms = new HashMap<>();
    private Map<Integer, String> wanted = Map.of();
    /** Where an operator says that nodes have moved. Each lasts until the directory moves that peer. */
    private final Map<Integer, String> hints = new TreeMap<>();
    private int lonelyTicks;
    private int seedTicks;
    private int nextSeed;
    private long nextRekeyAt = System.nanoTime();

    Dialler(PeerLinks links, LinkSettings settings, LinkHost host, KeyRing keys, EventLoopGroup network,
            Executor control) {
        this.links = links;
        this.settings = settings;
        this.host = host;
        this.keys = keys;
        this.network = network;
        this.control = control;
    }

    void hint(Map<Integer, String> addresses) {
        hints.clear();
        hints.putAll(addresses);
    }

    void want(Map<Integer, String> peers) {
        hints.keySet().removeIf(node -> wanted.containsKey(node) && !wanted.get(node).equals(peers.get(node)));
        wanted = peers;
        assignAddresses();
    }

    private void assignAddresses() {
        Stream.concat(wanted.keySet().stream(), seedsFound.keySet().stream())
                .filter(node -> node != settings.node()).forEach(links::state);
        links.states().forEach(state -> state.address = wanted.getOrDefault(state.node, seedsFound.get(state.node)));
    }

    /** Seeds are for a node that the directory does not know yet, or whose old copy names only peers that are gone. */
    void tickSeeds() {
        boolean linked = links.states().stream()
                .anyMatch(state -> state.data != null && wanted.containsKey(state.node));
        lonelyTicks = linked ? 0 : lonelyTicks + 1;
        if (host.enlisted() && lonelyTicks < settings.ticks(settings.silenceMillis())) {
            seedTicks = 0;
            if (linked && !seedsFound.isEmpty()) {
                seedsFound.clear();
                assignAddresses();
            }
        } else if (seedTicks++ % settings.ticks(500) == 0) {
            tryNextSeed();
        }
    }

    private void tryNextSeed() {
        List<String> seeds = Stream.concat(settings.seeds().stream(), hints.values().stream()).toList();
        if (!seeds.isEmpty()) {
            String seed = seeds.get(Math.floorMod(nextSeed++, seeds.size()));
            if (!seedsFound.containsValue(seed)) {
                askWhoIsAt(seed);
            }
        }
    }

    private void askWhoIsAt(String seed) {
        Sockets.dial(network.next(), keys.current().dialPeer(), seed, settings.connectMillis(), secured -> {
            secured.channel().close();
            return secured.remote().node();
        }).whenCompleteAsync((node, failure) -> {
            if (failure == null) {
                seedsFound.put(node, seed);
                assignAddresses();
            } else {
                report(seed, failure);
            }
        }, control);
    }

    /** Dials a channel that is missing or worn, or that still shows this node's previous key. */
    void maintain(PeerState state) {
        String alarm = state.data == null ? null : alarms.remove(state.address);
        if (alarm != null) {
            host.mended(alarm);
        }
        NodeKeys own = keys.current();
        for (PeerChannel peerChannel : PeerChannel.ALL) {
            Link link = state.link(peerChannel);
            if (link == null || link.ownRank < own.rank() || link.needsReplacing()) {
                // The lower id goes first, which spares most pairs a duplicate handshake.
                boolean myTurn = link != null || settings.node() < state.node || state.missingTicks > 1;
                if (myTurn && state.address != null && state.mayDial(System.nanoTime())
                        && (link == null || link.ownRank == own.rank() || takeTurnToRekey())) {
                    dial(state, nextAddress(state, state.address), peerChannel, own);
                }
                return;
            }
        }
    }

    /** Turns that were missed between two ticks are made up, as a node may have more links than there are ticks. */
    private boolean takeTurnToRekey() {
        long now = System.nanoTime();
        if (now - nextRekeyAt < 0) {
            return false;
        }
        long late = Math.min(now - nextRekeyAt, TimeUnit.MILLISECONDS.toNanos(settings.heartbeatMillis()));
        nextRekeyAt = now - late + REKEYING_NANOS / PeerChannel.ALL.size() / links.states().size();
        return true;
    }

    /** The directory's address and another take turns, so that whichever is wrong cannot hide the peer. */
    private String nextAddress(PeerState state, String usual) {
        state.triedHint = !state.triedHint;
        return state.triedHint ? hints.getOrDefault(state.node, seedsFound.getOrDefault(state.node, usual)) : usual;
    }

    private void dial(PeerState state, String address, PeerChannel peerChannel, NodeKeys own) {
        state.dialling = true;
        Sockets.dial(network.next(), own.dialPeer(), address, settings.connectMillis(),
                secured -> links.open(secured, true)).whenCompleteAsync((link, failure) -> {
                    if (failure != null) {
                        report(address, failure);
                        knockIfUntrusted(address, failure, own);
                        state.dialEnded(false, System.nanoTime());
                    } else if (link.peer.node() != state.node) {
                        report(address, new PeerRefusedException(Refusal.WRONG_NODE,
                                "node " + link.peer.node() + " answers there, not node " + state.node));
                        link.close();
                        state.dialEnded(false, System.nanoTime());
                    } else {
                        links.handshake.greet(state, link, peerChannel);
                    }
                }, control);
    }

    /** A copy from before the authority changed would otherwise never see who calls, and so that it is old. */
    private void knockIfUntrusted(String address, Throwable failure, NodeKeys own) {
        if (Refusal.of(failure) == Refusal.UNTRUSTED) {
            var _ = Sockets.dial(network.next(), own.knock(), address, settings.connectMillis(),
                    secured -> secured.channel().close());
        }
    }

    private void report(String address, Throwable failure) {
        if (failure instanceof PeerRefusedException refused) {
            host.refused(refused.refusal());
            String alarm = "the peer at " + address + " is refused: " + refused.getMessage();
            alarms.put(address, alarm);
            host.alarm(alarm);
        }
    }
}
