package dev.hawser.admin;

import dev.hawser.api.ShardRange;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A tenant as operators see it: without its secret id. */
public record TenantInfo(String name, ShardRange shards, long bytesPerSecond, boolean frozen) {
    public void write(WireWriter out) {
        shards.write(out.string(name));
        out.number(bytesPerSecond).bool(frozen);
    }

    static TenantInfo read(WireReader in) {
        return new TenantInfo(in.string(), ShardRange.read(in), in.number(), in.bool());
    }
}
