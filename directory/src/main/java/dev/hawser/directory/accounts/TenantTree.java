package dev.hawser.directory.accounts;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.TenantProof;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The Merkle tree behind {@link TenantProof}. Thread-safe. */
public final class TenantTree {
    /** Smaller subtrees are hashed again when needed, since every node keeps this for every tenant. */
    private static final int SMALLEST_KEPT = 16;

    private final List<Tenant> tenants = new ArrayList<>();
    /** The roots of the complete subtrees, by size and then from the left. */
    private final Map<Integer, List<Hash>> kept = new HashMap<>();

    /** The tenant's number must be the tree's size. */
    synchronized void add(Tenant tenant) {
        tenants.add(tenant);
        int count = tenants.size();
        for (int size = SMALLEST_KEPT; count % size == 0; size *= 2) {
            Hash root = fromHalves(count - size, size);
            kept.computeIfAbsent(size, _ -> new ArrayList<>()).add(root);
        }
    }

    public synchronized int size() {
        return tenants.size();
    }

    /** Of the tree as it was with {@code size} tenants. */
    public synchronized Hash root(int size) {
        return size == 0 ? Hash.ZERO : subtree(0, size);
    }

    /** Returns null unless the tree has had that size, with the tenant in it. */
    public synchronized @Nullable TenantProof prove(Tenant tenant, int size) {
        if (tenant.number() >= size || size > tenants.size()) {
            return null;
        }
        List<Hash> path = new ArrayList<>();
        for (int from = 0, rest = size; rest > 1;) {
            int left = TenantProof.leftSize(rest);
            if (tenant.number() < from + left) {
                path.addFirst(subtree(from + left, rest - left));
                rest = left;
            } else {
                path.addFirst(subtree(from, left));
                from += left;
                rest -= left;
            }
        }
        return new TenantProof(tenant.number(), TenantProof.salt(tenant.id()), path);
    }

    private Hash subtree(int from, int size) {
        if (size == 1) {
            Tenant tenant = tenants.get(from);
            return TenantProof.leaf(TenantProof.salt(tenant.id()), tenant.name(), tenant.shards());
        }
        List<Hash> complete = kept.get(size);
        return complete != null ? complete.get(from / size) : fromHalves(from, size);
    }

    private Hash fromHalves(int from, int size) {
        int left = TenantProof.leftSize(size);
        return TenantProof.branch(subtree(from, left), subtree(from + left, size - left));
    }
}
