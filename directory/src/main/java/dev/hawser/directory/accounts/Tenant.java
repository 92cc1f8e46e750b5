package dev.hawser.directory.accounts;

import dev.hawser.api.ShardRange;
import dev.hawser.protocol.ids.Id128;

/**
 * A tenant. Its id is a secret of the cluster: it ties entries and tokens to the tenant without naming it.
 *
 * @param bytesPerSecond its quota for appends, or 0 for none
 * @param number how many tenants were created before it
 * @param provisioned whether a provisioner made it. No other tenant is in a provisioner's reach.
 */
public record Tenant(String name, Id128 id, ShardRange shards, long bytesPerSecond, int number, boolean provisioned,
        Freeze freeze) {
    /** Who has frozen a tenant. A provisioner cannot undo what the authority did. */
    public enum Freeze {
        NONE, BY_PROVISIONER, BY_AUTHORITY
    }

    public boolean frozen() {
        return freeze != Freeze.NONE;
    }

    Tenant withQuota(long quota) {
        return new Tenant(name, id, shards, quota, number, provisioned, freeze);
    }

    Tenant with(Freeze changed) {
        return new Tenant(name, id, shards, bytesPerSecond, number, provisioned, changed);
    }
}
