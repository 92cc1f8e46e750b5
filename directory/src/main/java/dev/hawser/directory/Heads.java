package dev.hawser.directory;

import dev.hawser.directory.accounts.TenantTree;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The directory's states that await a certificate, and the newest that has one. Certificates are records of the
 * directory's own log, so every node has them, and keeps them through a restart. Thread-safe.
 */
final class Heads {
    /** A certificate takes a round trip and a commit, during which later changes go on. */
    private static final int MAX_PENDING = 64;

    /** A map in the form that is hashed and sent. Most heads share theirs with the head before. */
    static final class EncodedMap {
        final long version;
        private final Topology topology;
        private byte @Nullable [] bytes;

        private EncodedMap(long version, Topology topology) {
            this.version = version;
            this.topology = topology;
        }

        synchronized byte[] bytes() {
            if (bytes == null) {
                bytes = topology.map(version).encode();
            }
            return bytes;
        }
    }

    record Certified(HeadCertificate certificate, EncodedMap map) {}

    private final class State {
        final EncodedMap map = newestMap;
        final int tenants = tree.size();
        @Nullable
        DirectoryHead head;
    }

    private final TenantTree tree;
    private final NavigableMap<Long, State> pending = new TreeMap<>();
    private EncodedMap newestMap;
    private int newestTenants;
    private volatile @Nullable Certified certified;

    Heads(Topology founding, TenantTree tree) {
        this.tree = tree;
        newestMap = new EncodedMap(0, founding);
    }

    /** Notes the state after an entry, if a client could tell it from the one before. */
    synchronized void reached(long index, Topology topology) {
        boolean remapped = !topology.equals(newestMap.topology);
        if (remapped || tree.size() > newestTenants) {
            newestMap = remapped ? new EncodedMap(index, topology) : newestMap;
            newestTenants = tree.size();
            pending.put(index, new State());
            if (pending.size() > MAX_PENDING) {
                pending.pollFirstEntry();
            }
        }
    }

    /** Null once the newest state has its certificate. */
    synchronized @Nullable DirectoryHead newestPending() {
        return pending.isEmpty() ? null : pendingAt(pending.lastKey());
    }

    synchronized @Nullable DirectoryHead pendingAt(long version) {
        State state = pending.get(version);
        if (state != null && state.head == null) {
            state.head = new DirectoryHead(version, ClusterMap.digest(state.map.bytes()), state.tenants,
                    tree.root(state.tenants));
        }
        return state == null ? null : state.head;
    }

    /** The certificate must be valid, and of a pending head. */
    synchronized void certify(HeadCertificate certificate) {
        long version = certificate.head().version();
        certified = new Certified(certificate, Objects.requireNonNull(pending.get(version)).map);
        pending.headMap(version, true).clear();
    }

    @Nullable
    Certified certified() {
        return certified;
    }
}
