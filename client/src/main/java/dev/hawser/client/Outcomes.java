package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;

/** What a caller is told of an append that took several attempts. */
final class Outcomes {
    static final Reply.Failure ERASED_BY_EITHER = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "the stream is erased, by this request or by an earlier one; send it again for a token");
    static final Reply.Failure SAVED_BY_EITHER = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "the events are saved, by this request or by an earlier one; send them again with the same ids for their"
                    + " version");

    private Outcomes() {}

    /**
     * A node recognises a whole repeat before anything else, so a conflict shows that no attempt has written. None can
     * later: an id conflict is permanent, and so is a version conflict once the stream is past the expected version.
     */
    static boolean provesNeverWritten(Reply.Failure failure, long expectedVersion) {
        return failure.code() == ErrorCode.ID_CONFLICT
                || (failure.code() == ErrorCode.VERSION_CONFLICT && failure.version() > expectedVersion);
    }

    static boolean provesNeverWritten(Reply.Failure failure, Request.Atomic atomic) {
        return failure.code() == ErrorCode.ID_CONFLICT || failure.conflicts().stream()
                .anyMatch(head -> atomic.appends().stream()
                        .anyMatch(
                                part -> part.stream().equals(head.name()) && head.version() > part.expectedVersion()));
    }

    static Reply.Failure unknown(Reply.Failure cause) {
        return cause.code() == ErrorCode.OUTCOME_UNKNOWN
                ? cause
                : Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
                        "the events may or may not be saved; send them again with the same ids. Cause: "
                                + cause.message());
    }

    static Reply.Failure forCaller(Reply.Failure failure) {
        return failure.code() == ErrorCode.MISROUTED
                ? new Reply.Failure(ErrorCode.UNAVAILABLE, failure.message(), failure.tryNode(), 0)
                : failure;
    }
}
