package dev.hawser.node.peers;

import dev.hawser.api.KeyRank;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.transport.PeerRefusedException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Holds every open peer connection to the keys in force. Runs on the heartbeat thread. */
final class KeyWatch {
    /** One key cannot fill the port. Two connections are in use; the rest are being replaced. */
    private static final int MAX_CONNECTIONS_EACH = 16;

    private final KnownTrust trust;
    private final Set<Link> all = new HashSet<>();
    private int authorityFloor;

    KeyWatch(KnownTrust trust) {
        this.trust = trust;
        authorityFloor = trust.facts().authorityFloor();
    }

    /** Returns false if the link's key has too many already. */
    boolean add(Link link) {
        all.add(link);
        return all.stream().filter(other -> other.peer.equals(link.peer)).count() <= MAX_CONNECTIONS_EACH;
    }

    void remove(Link link) {
        all.remove(link);
    }

    void cutAll() {
        all.forEach(Link::cut);
    }

    /** Thread-safe. */
    boolean retired(Link link) {
        return link.peer.keyRank() < trust.keyFloor(link.peer.node());
    }

    boolean removed(int node) {
        return trust.keyFloor(node) == KeyRank.NONE_VALID;
    }

    /** The links that a retirement since the last call has overtaken. */
    List<Link> overtaken() {
        int before = authorityFloor;
        authorityFloor = trust.facts().authorityFloor();
        return all.stream().filter(link -> retired(link) || (authorityFloor != before && !trusted(link))).toList();
    }

    /** A retired authority could have put any rank in a certificate, so the floors alone are not enough. */
    private boolean trusted(Link link) {
        try {
            trust.peers().check(link.chain);
            return true;
        } catch (PeerRefusedException e) {
            return false;
        }
    }
}
