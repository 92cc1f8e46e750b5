package dev.hawser.directory.accounts;

import dev.hawser.api.ShardRange;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.UnaryOperator;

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

    void write(WireWriter out) {
        shards.write(id.write(out.string(name)));
        out.number(bytesPerSecond).bool(provisioned).u8(freeze.ordinal());
    }

    static Tenant read(WireReader in, int number, UnaryOperator<ShardRange> shared) {
        return new Tenant(in.string(), Id128.read(in), shared.apply(ShardRange.read(in)), in.number(), number,
                in.bool(),
                in.choice(List.of(Freeze.values())));
    }
}
