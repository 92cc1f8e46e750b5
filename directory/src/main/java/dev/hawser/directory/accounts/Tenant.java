package dev.hawser.directory.accounts;

import dev.hawser.api.ShardRange;
import dev.hawser.protocol.ids.Id128;

/**
 * A tenant. Its id is a secret of the cluster: it ties entries and tokens to the tenant without naming it.
 *
 * @param bytesPerSecond its quota for appends, or 0 for none
 * @param number how many tenants were created before it
 */
public record Tenant(String name, Id128 id, ShardRange shards, long bytesPerSecond, int number) {}
