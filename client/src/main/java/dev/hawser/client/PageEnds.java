package dev.hawser.client;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entries at which a client's last pages by index ended, so that the next page can show which history its index is of. If two
 * histories have given an index, the first stays for as long as a reader of it may not have been told of the loss.
 */
final class PageEnds {
    private static final int MOST = 16_384;

    /** An index in one shard's feed. */
    record End(@Nullable String tenant, @Nullable String stream, int shard, long index) {
        End at(long other) {
            return new End(tenant, stream, shard, other);
        }
    }

    private static final class Known {
        final Anchor entry;
        /** The pages that ended here, less the calls that have gone on from here. */
        int readers;
        /** Whether this feed has had a refusal for a loss since. */
        boolean isTold;
        /** Whether another history's page has ended here, so that nothing shows whose a call is. */
        boolean isShared;

        Known(Anchor entry) {
            this.entry = entry;
        }
    }

    private final Map<End, Known> known = new LinkedHashMap<>(16, 0.75f, true);

    /** An index that no page has given stays bare. */
    synchronized Anchor at(End end) {
        Known found = known.get(end);
        return found == null ? new Anchor(end.index, Anchor.UNKNOWN) : found.entry;
    }

    /** Takes the answer to a call that went on from there. */
    synchronized void note(End from, Reply reply) {
        if (reply instanceof Reply.FeedPage page) {
            leave(from);
            arrive(from.at(page.through()), page.anchorAt(page.through()));
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.LOST_IN_RESTORE) {
            leave(from);
            known.forEach((end, old) -> old.isTold |= end.at(from.index).equals(from));
        }
    }

    private void leave(End end) {
        Known left = known.get(end);
        if (left != null && !left.isShared && left.readers > 0) {
            left.readers--;
        }
    }

    private void arrive(End end, Anchor entry) {
        Known there = known.compute(end,
                (same, old) -> old == null || (old.isTold && old.readers == 0) ? new Known(entry) : old);
        if (there.entry.matches(entry)) {
            there.readers++;
        } else {
            there.isShared = true;
        }
        if (known.size() > MOST) {
            known.remove(known.keySet().iterator().next());
        }
    }
}
