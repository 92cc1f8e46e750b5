package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** How calls to nodes fail. */
public final class Calls {
    private Calls() {}

    /** Waits for a call that changes nothing. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof HawserException failure) {
                throw failedRead(failure);
            }
            throw e;
        }
    }

    /** A read that fails has changed nothing, so its outcome is known. */
    static HawserException failedRead(HawserException failure) {
        return failure(failure.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : failure.code(),
                failure.failure().message());
    }

    static HawserException failure(ErrorCode code, String message) {
        return HawserException.of(Reply.Failure.of(code, message));
    }
}
