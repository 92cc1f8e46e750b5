package dev.hawser.protocol.trust;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What a client needs of the directory: the nodes, and who holds each shard.
 *
 * @param version the directory index that last changed nodes, keys or placement
 * @param nodes by id from 1, removed ones included
 * @param seatings the directory's own, then those of shards 0, 1, 2 and so on
 */
public record ClusterMap(long version, List<Reply.NodeRoute> nodes, List<Seating> seatings) {
    /** The voters of one shard's settled generation, which has number {@code settled}, and of each ordered since. */
    public record Seating(int settled, List<List<Integer>> generations) {
        public boolean seats(int node) {
            for (int i = 0; i < generations.size(); i++) {
                if (generations.get(i).contains(node)) {
                    return true;
                }
            }
            return false;
        }
    }

    public int shardCount() {
        return seatings.size() - 1;
    }

    public Seating seating(int shard) {
        return seatings.get(Shards.ordinal(shard));
    }

    /** The lowest key rank not retired, or 0 for a node that is newer than this map. */
    public long keyFloor(int node) {
        return node >= 1 && node <= nodes.size() ? nodes.get(node - 1).keyFloor() : 0;
    }

    /** Only settled members are named: one that is still copying a shard would refuse its reads. */
    public Reply.Routes routes(long asOf) {
        IntPredicate removed = node -> keyFloor(node) == KeyRank.NONE_VALID;
        return new Reply.Routes(asOf, nodes, seatings.stream().skip(1).map(each -> each.generations.get(0))
                .map(voters -> voters.stream().anyMatch(removed::test)
                        ? voters.stream().filter(node -> !removed.test(node)).toList()
                        : voters)
                .toList());
    }

    public static Hash digest(byte[] encoded) {
        return Sha256.of(Domain.CLUSTER_MAP.begin(), encoded);
    }

    public byte[] encode() {
        return new WireWriter().number(version).list(nodes, Reply.NodeRoute::write)
                .list(seatings, (each, out) -> out.number(each.settled).list(each.generations,
                        (voters, to) -> to.numbers(voters)))
                .toBytes();
    }

    public static ClusterMap decode(byte[] encoded) {
        int many = Integer.MAX_VALUE;
        return WireReader.whole(encoded, in -> new ClusterMap(in.number(), in.list(many, Reply.NodeRoute::read),
                in.list(many, from -> new Seating(from.smallNumber(),
                        from.list(many, voters -> voters.numbers(Shards.MAX_MEMBERS))))));
    }
}
