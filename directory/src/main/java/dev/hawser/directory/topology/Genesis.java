package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.trust.Founding;
import dev.hawser.wire.Formats;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/** The cluster before its first record. Its hash is the cluster's id, which every signature covers. */
public final class Genesis {
    public static final int DEFAULT_REPLICAS = 5;
    public static final int DEFAULT_SETS_PER_NODE = 1;
    public static final int MAX_SETS_PER_NODE = 64;
    public static final int MAX_SHARDS = 1 << 16;
    private static final int FORMAT = 1;

    private final Topology topology;
    private final Id128 adminKeyHash;
    private final Hash cluster;

    private Genesis(Topology topology, Id128 adminKeyHash) {
        this.topology = topology;
        this.adminKeyHash = adminKeyHash;
        this.cluster = Founding.cluster(encode());
    }

    public static Genesis create(List<NodeSpec> nodes, int shardCount, AuthorityKey authority, Id128 adminKeyHash) {
        return create(nodes, shardCount, DEFAULT_REPLICAS, DEFAULT_SETS_PER_NODE, authority, adminKeyHash);
    }

    /**
     * Places the shards. The same arguments give the same genesis.
     *
     * @param nodes with ids 1, 2, 3 and so on
     * @param replicas members of each shard; fewer if there are fewer nodes
     * @param setsPerNode each replica set gives a node {@code replicas - 1} peers
     * @param adminKeyHash see {@code BearerKey.hash()}
     */
    public static Genesis create(List<NodeSpec> nodes, int shardCount, int replicas, int setsPerNode,
            AuthorityKey authority, Id128 adminKeyHash) {
        requireRange("shards", shardCount, MAX_SHARDS);
        requireRange("replicas", replicas, Shards.MAX_MEMBERS);
        requireRange("replica sets for each node", setsPerNode, MAX_SETS_PER_NODE);
        if (nodes.isEmpty() || IntStream.range(0, nodes.size()).anyMatch(i -> nodes.get(i).id() != i + 1)) {
            throw new IllegalArgumentException("a cluster needs at least one node, with ids counting from 1");
        }
        List<Placement> placements = Copysets.place(nodes, shardCount + 1, replicas, setsPerNode).stream()
                .map(Placement::founding).toList();
        List<NodeEntry> entries = nodes.stream().map(node -> NodeEntry.joining(node, 0, 0)).toList();
        return new Genesis(new Topology(replicas, setsPerNode, entries, List.of(authority), 0, placements),
                adminKeyHash);
    }

    private static void requireRange(String what, int value, int most) {
        if (value < 1 || value > most) {
            throw new IllegalArgumentException("the number of " + what + " must be from 1 to " + most);
        }
    }

    /** Throws {@link MalformedException} unless the bytes are an encoded genesis. */
    public static Genesis decode(byte[] bytes) {
        return WireReader.whole(bytes, in -> {
            int format = in.u8();
            WireReader.require(format == FORMAT, "the genesis " + Formats.unreadable("" + format, FORMAT));
            return new Genesis(Topology.read(in), Id128.read(in));
        });
    }

    public byte[] encode() {
        WireWriter out = new WireWriter().u8(FORMAT);
        topology.write(out);
        return adminKeyHash.write(out).toBytes();
    }

    public Hash cluster() {
        return cluster;
    }

    public int shardCount() {
        return topology.shardCount();
    }

    public List<NodeSpec> nodes() {
        return topology.active();
    }

    public AuthorityKey authority() {
        return topology.authorities().getFirst();
    }

    public Id128 adminKeyHash() {
        return adminKeyHash;
    }

    /** Generation 0 of a shard, or of the directory. */
    public List<Integer> voters(int shard) {
        return topology.placement(shard).current();
    }

    public Topology topology() {
        return topology;
    }
}
