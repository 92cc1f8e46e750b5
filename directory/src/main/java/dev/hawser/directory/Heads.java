package dev.hawser.directory;

import dev.hawser.directory.accounts.TenantTree;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
        /** Null in a base, for a map that is no longer the newest. */
        private final @Nullable Topology topology;
        private byte @Nullable [] bytes;

        private EncodedMap(long version, @Nullable Topology topology) {
            this.version = version;
            this.topology = topology;
        }

        synchronized byte[] bytes() {
            if (bytes == null) {
                bytes = Objects.requireNonNull(topology).map(version).encode();
            }
            return bytes;
        }
    }

    record Certified(HeadCertificate certificate, EncodedMap map) {}

    private static final class State {
        final EncodedMap map;
        final int tenants;
        @Nullable
        DirectoryHead head;

        State(EncodedMap map, int tenants) {
            this.map = map;
            this.tenants = tenants;
        }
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
            awaitCertificate(index);
        }
    }

    /** Makes a head of the newest state, even if that has a certificate already. */
    synchronized void awaitCertificate(long index) {
        pending.put(index, new State(newestMap, newestTenants));
        if (pending.size() > MAX_PENDING) {
            pending.pollFirstEntry();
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

    synchronized Consumer<WireWriter> capture() {
        long newest = newestMap.version;
        Certified proved = certified;
        List<Map.Entry<Long, State>> states = List.copyOf(new TreeMap<>(pending).entrySet());
        // The newest map follows from the topology.
        BiConsumer<EncodedMap, WireWriter> writeMap = (map, out) -> out.number(map.version)
                .optional(map.version == newest ? null : map.bytes(), (bytes, to) -> to.bytes(bytes));
        return out -> out.number(newest).optional(proved, (each, to) -> {
            each.certificate.write(to);
            writeMap.accept(each.map, to);
        }).list(states, (each, to) -> {
            writeMap.accept(each.getValue().map, to.number(each.getKey()));
            to.number(each.getValue().tenants);
        });
    }

    /** Once the tenants have been loaded. */
    synchronized void load(WireReader in, Topology topology) {
        newestMap = new EncodedMap(in.number(), topology);
        newestTenants = tree.size();
        certified = in.optional(from -> new Certified(HeadCertificate.read(from), readMap(from)));
        for (int left = in.smallNumber(); left > 0; left--) {
            pending.put(in.number(), new State(readMap(in), in.smallNumber()));
        }
    }

    private EncodedMap readMap(WireReader in) {
        EncodedMap older = new EncodedMap(in.number(), null);
        older.bytes = in.optional(WireReader::bytes);
        return older.version == newestMap.version ? newestMap : older;
    }
}
