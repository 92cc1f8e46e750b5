package dev.hawser.directory.records;

import dev.hawser.api.Limits;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a bearer key is allowed. Only the key's hash is kept: {@code id} is its first half, {@code check} its second.
 *
 * @param tenants empty for every tenant, present and future
 * @param expiresMillis from when each node refuses it, by its own clock
 * @param erases whether it may also erase its tenants' streams
 */
public record Credential(long id, long check, Access access, Set<String> tenants, String label, long expiresMillis,
        boolean erases) {
    private static final long NEVER = Long.MAX_VALUE;
    /** The end of the year 9999. */
    private static final long LATEST = 253_402_300_799_999L;
    /** Set in the byte of the access if a time follows the label, so that other credentials keep their encoding. */
    private static final int EXPIRES = 0x80;
    private static final int ERASES = 0x40;

    public static Credential of(Id128 keyHash, Access access, Collection<String> tenants, String label) {
        return new Credential(keyHash.high(), keyHash.low(), access, Set.copyOf(tenants), label, NEVER, false);
    }

    public Credential expiringAt(Instant end) {
        return new Credential(id, check, access, tenants, label, end.toEpochMilli(), erases);
    }

    public Credential erasing() {
        return new Credential(id, check, access, tenants, label, expiresMillis, true);
    }

    public Credential revoked() {
        return new Credential(id, check, Access.REVOKED, tenants, label, NEVER, false);
    }

    /** As it is listed, with nothing by which to test a guess at the key. */
    public Credential withoutCheck() {
        return new Credential(id, 0, access, tenants, label, expiresMillis, erases);
    }

    /** Null if it lasts until it is revoked. */
    public @Nullable Instant expires() {
        return expiresMillis == NEVER ? null : Instant.ofEpochMilli(expiresMillis);
    }

    public boolean hasExpired(long nowMillis) {
        return nowMillis >= expiresMillis;
    }

    public boolean mayRead(String tenant) {
        return reads() && covers(tenant);
    }

    public boolean mayWrite(String tenant) {
        return (access == Access.WRITE || access == Access.READ_WRITE || admin()) && covers(tenant);
    }

    public boolean mayAppend(String tenant, String stream) {
        return mayWrite(tenant)
                || (access == Access.CONSUME && covers(tenant) && stream.startsWith(Limits.POSITION_PREFIX));
    }

    public boolean mayErase(String tenant) {
        return erases && covers(tenant);
    }

    /** Whether it may read every tenant, as a feed of a whole shard does. */
    public boolean allTenants() {
        return reads() && tenants.isEmpty();
    }

    public boolean admin() {
        return access == Access.ADMIN;
    }

    /** Whether the cluster can be operated with it for good. */
    public boolean lastingAdmin() {
        return admin() && expiresMillis == NEVER;
    }

    /** The name that operators list and revoke it by. It does not reveal the key. */
    public String name() {
        return HexFormat.of().toHexDigits(id);
    }

    private boolean reads() {
        return access == Access.READ || access == Access.READ_WRITE || access == Access.CONSUME || admin();
    }

    private boolean covers(String tenant) {
        return tenants.isEmpty() || tenants.contains(tenant);
    }

    public void write(WireWriter out) {
        out.i64(id).i64(check).u8(access.ordinal() | (expiresMillis == NEVER ? 0 : EXPIRES) | (erases ? ERASES : 0))
                .list(tenants.stream().sorted().toList(), (tenant, to) -> to.string(tenant)).string(label);
        if (expiresMillis != NEVER) {
            out.number(expiresMillis);
        }
    }

    public static Credential read(WireReader in) {
        long id = in.i64();
        long check = in.i64();
        int flagged = in.u8();
        int access = flagged & ~(EXPIRES | ERASES);
        WireReader.require(access < Access.ALL.size(), "unknown kind of credential");
        Set<String> tenants = Set.copyOf(in.list(SignedCommand.MAX_CHANGES, WireReader::string));
        String label = in.string();
        long expiresMillis = (flagged & EXPIRES) == 0 ? NEVER : in.number();
        WireReader.require(expiresMillis <= LATEST || expiresMillis == NEVER, "bad time of expiry");
        return new Credential(id, check, Access.ALL.get(access), tenants, label, expiresMillis,
                (flagged & ERASES) != 0);
    }
}
