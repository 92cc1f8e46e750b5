package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.protocol.log.Token;
import org.jspecify.annotations.Nullable;

/** Refuses tokens and cursors that name entries which a restore lost. The refusal's version is the last index that the caller is sure to share with this history. */
final class LostInRestore {
    private LostInRestore() {}

    /** A token has its term, so the directory alone can tell, whichever shard it is of. Null if it is not lost. */
    static Reply.@Nullable Failure of(Eras eras, Token token) {
        Era.Cut cut = eras.loser(token.shard(), token.position().term(), token.position().index());
        return cut == null
                ? null
                : failure("the token names an entry", token.shard(), cut, cut.index(),
                        "append its events again, with the same ids");
    }

    /**
     * For a cursor that the log does not hold, or that has no hash to show it. It has no term, so it may be of any era, and gets the earliest cut that it
     * is past, or the start if it may be of an era that was passed over. Null if it is past no cut.
     */
    static Reply.@Nullable Failure of(Eras eras, int shard, Anchor seen) {
        Era.Cut cut = eras.loser(shard, 0, seen.index());
        return cut == null
                ? null
                : failure("the cursor is past entries", shard, cut, eras.passOverAnother() ? 0 : cut.index(),
                        "its reader may have seen events that are gone, and can go on by accepting that loss");
    }

    private static Reply.Failure failure(String what, int shard, Era.Cut cut, long shared, String advice) {
        return new Reply.Failure(ErrorCode.LOST_IN_RESTORE, what + " that a restore lost: shard " + shard
                + " was kept through entry " + cut.index() + "; " + advice, 0, shared);
    }
}
