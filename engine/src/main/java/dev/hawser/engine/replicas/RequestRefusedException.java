package dev.hawser.engine.replicas;

import dev.hawser.api.Reply;

/** A refusal, for calls whose result is not a {@link Reply}. */
public final class RequestRefusedException extends RuntimeException {
    private final Reply.Failure failure;

    public RequestRefusedException(Reply.Failure failure) {
        super(failure.message(), null, false, false);
        this.failure = failure;
    }

    public Reply.Failure failure() {
        return failure;
    }
}
