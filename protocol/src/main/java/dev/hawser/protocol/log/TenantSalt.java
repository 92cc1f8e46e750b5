package dev.hawser.protocol.log;

import dev.hawser.api.Anchor;
import dev.hawser.protocol.ids.Id128;
import org.jspecify.annotations.Nullable;

/** Binds a feed's anchors to its tenant's id. A cursor names only the tenant, and after a recovery another may have that name. */
public record TenantSalt(int bits) {
    public static final TenantSalt NONE = new TenantSalt(0);

    /** No entry has the index 0, so this tag is shown nowhere else. Null is a feed of all tenants. */
    public static TenantSalt of(@Nullable Id128 tenant) {
        return tenant == null ? NONE : new TenantSalt((int) (Header.ownerTag(tenant, 0).a() >>> Integer.SIZE));
    }

    public Anchor mix(Anchor entry) {
        return entry.index() == 0 ? entry : new Anchor(entry.index(), mix(entry.fingerprint()));
    }

    /** A fingerprint or a history's name, which stays known. */
    public int mix(int name) {
        return name == bits ? name : name ^ bits;
    }

    /** Whether a reader has seen this very entry. A cursor from below level 5 has no salt. */
    public boolean matches(Anchor seen, Anchor entry) {
        return seen.matches(entry) || seen.matches(mix(entry));
    }
}
