package dev.hawser.engine.requests;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * What a named position may be saved as. The shard's leader decides, so the rule holds for every client, also for one
 * whose credential cannot read the position.
 */
final class PositionSaves {
    private static final String DELETED = "";

    private PositionSaves() {}

    static boolean isSave(UnsequencedAppend unsequenced) {
        return unsequenced.stream().startsWith(Limits.POSITION_PREFIX);
    }

    /** Why the save may not follow this committed version of the position, or null. It may wait for the disk. */
    static Reply.@Nullable Failure refusal(LoopView loop, History history, int shard, PendingAppend save,
            long version) {
        UnsequencedAppend unsequenced = save.unsequenced;
        Id128 key = unsequenced.streamKey();
        String cluster = loop.cluster().toString();
        // Only a caller who has seen what the position holds can name its version.
        boolean deliberate = save.expectedVersion != Request.Append.ANY_VERSION;
        String text = unsequenced.events().getFirst().text();
        if (text.equals(DELETED) && deliberate) {
            return null;
        }
        PartialSave part = PartialSave.parse(text);
        if (part != null && deliberate && version > 0 && loop.directory.level() >= Build.FOURTH_LEVEL) {
            Cursor saved = saved(history, shard, key, version, new Cursor.Feed(cluster, unsequenced.tenant(), null));
            return saved != null && part.depth() == PartialSave.depthOf(savedText(history, shard, key, version)) + 1
                    && part.applyTo(saved) ? null : badToken("this partial save does not fit the position");
        }
        Cursor next = Cursor.decodePosition(text,
                new Cursor.Feed(cluster, unsequenced.tenant(), null));
        if (next == null) {
            return badToken("this is not a cursor of this tenant's feed, of one of its streams or of all tenants;"
                    + " save one that the feed has just returned");
        }
        if (!next.feed().filter().isEmpty() && loop.directory.level() < Build.FOURTH_LEVEL) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST,
                    "a position of a feed with a prefix, since or until needs level "
                            + Build.FOURTH_LEVEL + "; finish the cluster's upgrade");
        }
        String old = version == 0 ? DELETED : savedText(history, shard, key, version);
        if (old.equals(DELETED)) {
            return null;
        }
        Cursor saved = saved(history, shard, key, version,
                new Cursor.Feed(cluster, unsequenced.tenant(), next.feed().stream()));
        if (saved == null ? !deliberate : !saved.isOfSameFeed(next)) {
            return badToken("this position holds a cursor of another feed, or of another prefix, since or until;"
                    + " give each feed's position its own name");
        }
        if (saved != null && !deliberate && next.isBehind(saved)) {
            return new Reply.Failure(ErrorCode.VERSION_CONFLICT, "the position is already past this cursor, so another"
                    + " reader may be using it; to rewind it, give the expected version " + version, 0, version);
        }
        return null;
    }

    /** What a position held at a committed version, or null if that is no cursor. It may wait for the disk. */
    static @Nullable Cursor saved(History history, int shard, Id128 key, long version, Cursor.Feed likely) {
        String text = savedText(history, shard, key, version);
        PartialSave part = PartialSave.parse(text);
        if (part == null || version == 1) {
            return Cursor.decodePosition(text, likely);
        }
        Cursor cursor = saved(history, shard, key, version - 1, likely);
        return cursor != null && part.applyTo(cursor) ? cursor : null;
    }

    private static String savedText(History history, int shard, Id128 key, long version) {
        long index = history.findVersion(shard, key, version);
        if (Pages.entry(history, shard, index).body() instanceof EventBatch eventBatch
                && eventBatch.unsequenced().streamKey().equals(key)
                && eventBatch.lastVersion() == version) {
            return eventBatch.unsequenced().events().getLast().text();
        }
        throw new DamagedException(shard, 0);
    }

    private static Reply.Failure badToken(String message) {
        return Reply.Failure.of(ErrorCode.BAD_TOKEN, message);
    }
}
