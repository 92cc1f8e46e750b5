package dev.hawser.engine.requests;

import dev.hawser.api.Guard;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.pools.Payer;

/** What is settled once for a request that writes, however many appends it has. {@code appends} are those of its shard. */
record Admitted(Appends appends, Tenant owner, Payer payer, Permit permit, Guard guard) {}
