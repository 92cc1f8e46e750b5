package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.directory.accounts.Tenant;
import org.jspecify.annotations.Nullable;

/** Knows which foreign tokens a recovery may explain. */
public interface LostTokens {
    /** The refusal for a token that is not the tenant's, or null if no recovery explains that. From any thread. */
    Reply.@Nullable Failure lossOf(Tenant tenant, String token);
}
