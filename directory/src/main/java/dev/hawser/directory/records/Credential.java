package dev.hawser.directory.records;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;

/**
 * What a bearer key is allowed. Only the key's hash is kept: {@code id} is its first half, {@code check} its second.
 *
 * @param tenants empty for every tenant, present and future
 */
public record Credential(long id, long check, Access access, Set<String> tenants, String label) {
    public static Credential of(Id128 keyHash, Access access, Collection<String> tenants, String label) {
        return new Credential(keyHash.high(), keyHash.low(), access, Set.copyOf(tenants), label);
    }

    public boolean mayRead(String tenant) {
        return reads() && covers(tenant);
    }

    public boolean mayWrite(String tenant) {
        return (access == Access.WRITE || access == Access.READ_WRITE || admin()) && covers(tenant);
    }

    /** Whether it may read every tenant, as a feed of a whole shard does. */
    public boolean allTenants() {
        return reads() && tenants.isEmpty();
    }

    public boolean admin() {
        return access == Access.ADMIN;
    }

    /** The name that operators list and revoke it by. It does not reveal the key. */
    public String name() {
        return HexFormat.of().toHexDigits(id);
    }

    private boolean reads() {
        return access == Access.READ || access == Access.READ_WRITE || admin();
    }

    private boolean covers(String tenant) {
        return tenants.isEmpty() || tenants.contains(tenant);
    }

    public void write(WireWriter out) {
        out.i64(id).i64(check).u8(access.ordinal())
                .list(tenants.stream().sorted().toList(), (tenant, to) -> to.string(tenant)).string(label);
    }

    public static Credential read(WireReader in) {
        return new Credential(in.i64(), in.i64(), in.choice(Access.ALL),
                Set.copyOf(in.list(SignedCommand.MAX_CHANGES, WireReader::string)), in.string());
    }
}
