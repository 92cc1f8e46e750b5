package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.Reply;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.protocol.log.TenantSalt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Knows the directory's recoveries, and which foreign tokens they may explain. */
public interface LostTokens {
    /** The refusal for a token that is not the tenant's, or null if no recovery explains that. From any thread. */
    Reply.@Nullable Failure lossOf(Tenant tenant, String token);

    /** Whether a recovery may have lost an earlier tenant of this name. From any thread. */
    boolean mayHaveNamesake(Tenant tenant);

    /** Names the directory's recoveries, as {@link Anchor#history} does a shard's. It is unknown until this node has all deltas. From any thread. */
    int directoryHistory();

    /** One for each history that the directory has had, oldest first. It is empty until this node has all deltas. From any thread. */
    List<TenantSalt> directorySalts();
}
