package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.protocol.log.TenantSalt;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows, in one history of the directory, of its entries whose tenants a recovery gave up. A feed of all tenants
 * leaves those out, and a reader that had passed one before is told so.
 */
final class GivenUpEntries {
    static final Reply.Failure IN_DOUBT = Reply.Failure.of(ErrorCode.BEHIND,
            "this node has yet to learn whether a recovery of the directory has given up any of this shard's tenants");

    private static final long NONE = Long.MAX_VALUE;
    private static final int LOOKS_A_TURN = 1 << 20;

    /** One for each history that the directory has had, ending with its own. */
    final List<TenantSalt> salts;
    private final LoopView loop;
    private final int shard;
    /** The copy of the directory has every tenant that is not lost, of the entries through this index. */
    volatile long judged;
    private long clear;
    private long first = NONE;

    GivenUpEntries(LoopView loop, int shard, List<TenantSalt> salts) {
        this.loop = loop;
        this.shard = shard;
        this.salts = salts;
    }

    /**
     * For a reader who has passed an index that is {@link #judged}, or null if there is no such entry through that. Each call goes on
     * from the last, even if that one threw.
     *
     * @param isShared whether the reader's log is sure to be this one so far
     */
    Reply.@Nullable Failure refusal(History history, Lineage lineage, long through, boolean isShared) {
        long at = progress(0, NONE) + 1;
        if (at <= through) {
            Set<Long> known = loop.directory.tenants().stream().map(Tenant::id).map(id -> id.high())
                    .collect(Collectors.toSet());
            for (int looks = 0; at <= through && found() == NONE; looks++) {
                if (looks == LOOKS_A_TURN || (looks > 0 && history.isSlow())) {
                    return IN_DOUBT;
                }
                at = history.skipToOthers(shard, id -> known.contains(id.high()), at);
                long owner = at > through ? 0 : Pages.indexed(shard, history.slot(shard, at)).owner();
                boolean isLost = owner != 0 && !known.contains(owner);
                at = progress(isLost ? at - 1 : Math.min(at, through), isLost ? at : NONE) + 1;
            }
        }
        return found() > through
                ? null
                : lineage.loss("the cursor is past events of a tenant that a recovery gave up",
                        isShared ? found() - 1 : 0);
    }

    private synchronized long found() {
        return first;
    }

    /** Returns the index through which there is none. */
    private synchronized long progress(long clearThrough, long lost) {
        clear = Math.max(clear, clearThrough);
        first = Math.min(first, lost);
        return clear;
    }
}
