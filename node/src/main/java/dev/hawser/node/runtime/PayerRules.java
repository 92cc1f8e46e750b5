package dev.hawser.node.runtime;

import dev.hawser.admin.ProofCalls;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Credential;
import dev.hawser.pools.Payer;
import org.jspecify.annotations.Nullable;

/**
 * Says who pays. Work on a tenant's data is that tenant's, whichever credential asks: more credentials buy no larger
 * share, and a service with one key for all tenants cannot let one of them starve the rest.
 */
public record PayerRules(Directory directory) {
    public Payer of(Request request) {
        return of(request.key(), switch (request) {
            case Request.Write write -> write.tenant();
            case Request.Read read -> read.tenant();
            case Request.Feed feed -> feed.tenant();
            case Request.OfShard ofShard -> ofShard.tenant();
            case Request.Locate locate -> locate.tenant();
            case Request.Call call -> ProofCalls.tenantOf(call);
            default -> null;
        });
    }

    /** {@code tenant} is the one that a request names. A name that is not the key's to use buys nothing. */
    public Payer of(String key, @Nullable String tenant) {
        Credential credential = directory.authenticate(key, System.currentTimeMillis());
        if (credential == null) {
            return Payer.STRANGERS;
        }
        if (credential.access().isRole()) {
            return Payer.credential(credential.name());
        }
        if (tenant != null && (credential.tenants().isEmpty()
                ? directory.tenant(tenant) != null
                : credential.tenants().contains(tenant))) {
            return Payer.tenant(tenant);
        }
        if (credential.admin()) {
            return Payer.OPERATORS;
        }
        return credential.tenants().size() == 1
                ? Payer.tenant(credential.tenants().iterator().next())
                : Payer.credential(credential.name());
    }
}
