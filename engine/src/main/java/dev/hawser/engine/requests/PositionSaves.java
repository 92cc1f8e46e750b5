package dev.hawser.engine.requests;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a named position may be saved as. The shard's leader decides, so the rule holds for every client, also for one
 * whose credential cannot read the position.
 */
final class PositionSaves {
    private static final String DELETED = "";
    /** No release takes a save of this type from a caller, so only a leader can have given it. */
    private static final String BY_READER_OF_ALL = Limits.POSITION_TYPE + "ByReaderOfAll";

    private PositionSaves() {}

    static boolean isSave(UnsequencedAppend unsequenced) {
        return unsequenced.stream().startsWith(Limits.POSITION_PREFIX);
    }

    /** The append as it is stored. A save records its caller's rights, since nodes later read its feed on its behalf. */
    static Request.Append withRights(Request.Append append, Credential credential, int level) {
        boolean marks = credential.allTenants() && level >= Build.FIFTH_LEVEL
                && append.stream().startsWith(Limits.POSITION_PREFIX) && append.events().getFirst().data().length > 0;
        return marks
                ? new Request.Append(append.key(), append.tenant(), append.stream(), append.expectedVersion(),
                        List.of(withType(append.events().getFirst(), BY_READER_OF_ALL)))
                : append;
    }

    static boolean isByReaderOfAll(Event save) {
        return save.type().equals(BY_READER_OF_ALL);
    }

    /** A retry may come with other rights, or at another level. */
    static boolean repeats(Event save, Event stored) {
        return withType(save, stored.type()).repeats(stored);
    }

    private static Event withType(Event save, String type) {
        return new Event(save.id(), type, save.data(), save.json(), save.metadata(), save.occurredAt());
    }

    /**
     * A lookup that passes over all that is trimmed, if the save's id need not be sought there. Callers choose these ids, so they
     * may well not rise. Null if an earlier try may be in the archive, and storing this one might undo a rewind.
     */
    static @Nullable AppendLookup pastTheTrim(LoopView loop, History history, int shard, PendingAppend save) {
        long trimmed = history.trimmed(shard);
        Store.Head head = history.head(shard, save.unsequenced.streamKey());
        // An earlier try would have raised the version, and would lie after any entry that its cursor has seen.
        boolean passes = save.expectedVersion != Request.Append.ANY_VERSION
                ? save.expectedVersion == head.version()
                : hasSeenAllTrimmed(loop, history, shard, save.unsequenced);
        return passes ? new AppendLookup(trimmed, head.version(), false) : null;
    }

    private static boolean hasSeenAllTrimmed(LoopView loop, History history, int shard, UnsequencedAppend save) {
        Cursor cursor = Cursor.decodePosition(save.events().getFirst().text(),
                new Cursor.Feed(loop.cluster().toString(), save.tenant(), null));
        Tenant tenant = loop.directory.tenant(save.tenant());
        if (cursor == null || tenant == null) {
            return false;
        }
        int slot = cursor.feed().tenant() == null
                ? shard
                : cursor.feed().stream() != null ? 0 : tenant.shards().shards().indexOf(shard);
        return slot >= 0 && slot < cursor.width()
                && history.keepsAllAfter(shard, cursor.place(slot).seen(), TenantSalt.of(tenant.id()));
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
            SavedPosition saved = SavedPosition.read(history, shard, key, version,
                    new Cursor.Feed(cluster, unsequenced.tenant(), null));
            return saved != null && part.depth() == saved.depth() + 1
                    && part.places().size() <= Math.min(saved.cursor().width(), loop.directory.shardCount())
                    && part.applyTo(saved.cursor()) ? null : badToken("this partial save does not fit the position");
        }
        Cursor next = Cursor.decodePosition(text,
                new Cursor.Feed(cluster, unsequenced.tenant(), null));
        if (next == null || next.width() > loop.directory.shardCount()) {
            return badToken("this is not a cursor of this tenant's feed, of one of its streams or of all tenants;"
                    + " save one that the feed has just returned");
        }
        if (!next.feed().filter().isEmpty() && loop.directory.level() < Build.FOURTH_LEVEL) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST,
                    "a position of a feed with a prefix, since or until needs level "
                            + Build.FOURTH_LEVEL + "; finish the cluster's upgrade");
        }
        String old = version == 0 ? DELETED : SavedPosition.save(history, shard, key, version).text();
        if (old.equals(DELETED)) {
            return null;
        }
        SavedPosition saved = SavedPosition.read(history, shard, key, version,
                new Cursor.Feed(cluster, unsequenced.tenant(), next.feed().stream()));
        if (saved == null ? !deliberate : !saved.cursor().isOfSameFeed(next)) {
            return badToken("this position holds a cursor of another feed, or of another prefix, since or until;"
                    + " give each feed's position its own name");
        }
        if (saved != null && !deliberate && next.isBehind(saved.cursor())) {
            return new Reply.Failure(ErrorCode.VERSION_CONFLICT, "the position is already past this cursor, so another"
                    + " reader may be using it; to rewind it, give the expected version " + version, 0, version);
        }
        return null;
    }

    private static Reply.Failure badToken(String message) {
        return Reply.Failure.of(ErrorCode.BAD_TOKEN, message);
    }
}
