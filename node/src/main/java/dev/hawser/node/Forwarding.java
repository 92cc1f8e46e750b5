package dev.hawser.node;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.api.ShardRange;
import dev.hawser.client.ForwardingServer;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Credential;
import org.jspecify.annotations.Nullable;

/** Lends a node's copy of the directory to its own client. */
record Forwarding(Directory directory, Retirements known) implements ForwardingServer {
    @Override
    public Reply routesProof() {
        return directory.prover().routes(Request.ProveRoutes.NOTHING);
    }

    /** A tenant never moves, so a copy that is behind is still right about those that it has. */
    @Override
    public @Nullable ShardRange locate(String key, String name) {
        Credential credential = directory.authenticate(key, System.currentTimeMillis());
        Tenant tenant = directory.tenant(name);
        return tenant != null && credential != null
                && (credential.mayRead(name) || credential.mayWrite(name))
                        ? tenant.shards()
                        : null;
    }
}
