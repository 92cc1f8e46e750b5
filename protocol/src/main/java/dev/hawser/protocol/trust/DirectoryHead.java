package dev.hawser.protocol.trust;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * A summary of the directory at one index, which its members sign so that any node can prove it to a client.
 *
 * @param map the {@link ClusterMap#digest} at that index
 * @param tenantRoot the root of the {@link TenantProof} tree over the first {@code tenants} tenants
 */
public record DirectoryHead(long version, Hash map, int tenants, Hash tenantRoot) {
    public Hash digest(Hash cluster) {
        return Sha256.of(write(cluster.write(Domain.DIRECTORY_HEAD.begin())));
    }

    public WireWriter write(WireWriter out) {
        return tenantRoot.write(map.write(out.number(version)).number(tenants));
    }

    public static DirectoryHead read(WireReader in) {
        return new DirectoryHead(in.number(), Hash.read(in), in.smallNumber(), Hash.read(in));
    }
}
