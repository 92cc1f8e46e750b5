package dev.hawser.protocol.trust;

import dev.hawser.api.ShardRange;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a tenant lives: its path in a Merkle tree of all tenants, in the order of their creation. The tree has the
 * shape of RFC 9162's, so it only ever grows, and a node can give the path for whichever size a client has proof of.
 *
 * @param salt derived from the tenant's secret id, so that a neighbour cannot test guesses at its name against a path
 * @param path the siblings, from the leaf up
 */
public record TenantProof(int number, Hash salt, List<Hash> path) {
    public static Hash salt(Id128 tenantId) {
        return Sha256.of(tenantId.write(Domain.TENANT_SALT.begin()));
    }

    public static Hash leaf(Hash salt, String tenant, ShardRange shards) {
        WireWriter out = salt.write(Domain.TENANT_LEAF.begin()).string(tenant);
        shards.write(out);
        return Sha256.of(out);
    }

    public static Hash branch(Hash left, Hash right) {
        return Sha256.of(right.write(left.write(Domain.TENANT_BRANCH.begin())));
    }

    /** How many of a subtree's two or more leaves lie on its left. */
    public static int leftSize(int size) {
        return Integer.highestOneBit(size - 1);
    }

    public boolean proves(DirectoryHead head, String tenant, ShardRange shards) {
        return number < head.tenants()
                && head.tenantRoot().equals(root(leaf(salt, tenant, shards), number, head.tenants(), path.size()));
    }

    /** Returns null unless the first {@code depth} siblings are exactly those of a subtree of this size. */
    private @Nullable Hash root(Hash leaf, int index, int size, int depth) {
        if (size == 1 || depth == 0) {
            return size == 1 && depth == 0 ? leaf : null;
        }
        int left = leftSize(size);
        Hash sibling = path.get(depth - 1);
        Hash below = index < left
                ? root(leaf, index, left, depth - 1)
                : root(leaf, index - left, size - left, depth - 1);
        return below == null ? null : index < left ? branch(below, sibling) : branch(sibling, below);
    }

    public byte[] encode() {
        return salt.write(new WireWriter().number(number)).list(path, Hash::write).toBytes();
    }

    public static TenantProof decode(byte[] encoded) {
        return WireReader.whole(encoded,
                in -> new TenantProof(in.smallNumber(), Hash.read(in), in.list(Integer.SIZE, Hash::read)));
    }
}
