package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;

/** A request that was refused or could not be made. Unless it is an {@link OutcomeUnknownException}, it wrote nothing. */
public sealed class HawserException extends RuntimeException permits OutcomeUnknownException, VersionConflictException {
    private final Reply.Failure failure;

    HawserException(Reply.Failure failure) {
        super(failure.message());
        this.failure = failure;
    }

    /** The exception of the right type for a failure that {@link HawserClient#send} returned. */
    public static HawserException of(Reply.Failure failure) {
        return switch (failure.code()) {
            case OUTCOME_UNKNOWN -> new OutcomeUnknownException(failure);
            case VERSION_CONFLICT -> new VersionConflictException(failure);
            default -> new HawserException(failure);
        };
    }

    public final ErrorCode code() {
        return failure.code();
    }

    public final Reply.Failure failure() {
        return failure;
    }
}
