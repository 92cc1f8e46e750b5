package dev.hawser.lab.torture.history;

import dev.hawser.api.ErrorCode;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When and how a request was made, and how it ended.
 *
 * @param source the load process, whose clock gave the times
 * @param start microseconds since 1970, taken before the request left
 * @param end taken after the reply came
 * @param node the node that was asked, or 0 if the client chose
 * @param code {@link #OK} or an error code
 */
public record Call(int source, long start, long end, Via via, int node, String code, @Nullable String message) {
    public static final String OK = "ok";

    public enum Via {
        /** The Java client's final answer, after any retries. */
        CLIENT,
        /** One attempt on one node's client port, which passes nothing on. */
        DIRECT,
        /** One HTTP request. The node may pass it on, and retry. */
        HTTP
    }

    public boolean ok() {
        return code.equals(OK);
    }

    public boolean failedWith(ErrorCode error) {
        return code.equals(error.code());
    }

    /** Whether the reply says nothing about the data or the credential. */
    public boolean inconclusive() {
        return Stream.of(ErrorCode.UNAVAILABLE, ErrorCode.BEHIND, ErrorCode.OVERLOADED, ErrorCode.DISK_FULL,
                ErrorCode.OUTCOME_UNKNOWN).anyMatch(this::failedWith);
    }
}
