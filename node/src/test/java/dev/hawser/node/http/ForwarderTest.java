package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ForwarderTest {
    private static final Request APPEND = new Request.Append("key", "t", "s", 0, List.of());
    private static final Request TOKEN_READ = new Request.Read("key", "t", "s", 0, 1, false, "token");
    private static final Reply SERVED = new Reply.Appended(1, "token", 1);

    @Test
    void whatThisNodeCannotServeIsPassedOn() {
        assertEquals(SERVED, send(APPEND, failure(ErrorCode.MISROUTED), SERVED));
        assertEquals(SERVED, send(APPEND, failure(ErrorCode.OUTCOME_UNKNOWN), SERVED));
        assertEquals(SERVED, send(TOKEN_READ, failure(ErrorCode.MISROUTED), SERVED));
    }

    @Test
    void finalRefusalsAndAReplicasTokenReadsStayHere() {
        assertEquals(failure(ErrorCode.FORBIDDEN), send(APPEND, failure(ErrorCode.FORBIDDEN), SERVED));
        assertEquals(failure(ErrorCode.OVERLOADED), send(APPEND, failure(ErrorCode.OVERLOADED), SERVED));
        assertEquals(failure(ErrorCode.BEHIND), send(TOKEN_READ, failure(ErrorCode.BEHIND), SERVED));
    }

    @Test
    void anUnknownOutcomeIsNeverReportedAsARefusal() {
        for (ErrorCode second : ErrorCode.values()) {
            assertEquals(failure(ErrorCode.OUTCOME_UNKNOWN),
                    send(APPEND, failure(ErrorCode.OUTCOME_UNKNOWN), failure(second)));
        }
    }

    @Test
    void aStrictAppendIsNotCalledADuplicateOfItsOwnFirstAttempt() {
        Reply duplicate = new Reply.Appended(1, "token", 0);
        Reply unknown = failure(ErrorCode.OUTCOME_UNKNOWN);
        assertEquals(unknown, forwarder(unknown, duplicate).send(APPEND, true, (reply, _) -> reply).join());
        assertEquals(SERVED, forwarder(unknown, SERVED).send(APPEND, true, (reply, _) -> reply).join());
        assertEquals(duplicate,
                forwarder(failure(ErrorCode.MISROUTED), duplicate).send(APPEND, true, (reply, _) -> reply).join());
        assertEquals(duplicate, send(APPEND, unknown, duplicate));
        // Only the strict sender knows of the attempts that it has made itself.
        assertEquals(unknown, new Forwarder((_, reply) -> reply.accept(failure(ErrorCode.MISROUTED)),
                (_, reply) -> reply.accept(duplicate), (_, reply) -> reply.accept(unknown))
                .send(APPEND, true, (reply, _) -> reply)
                .join());
    }

    @Test
    void aBatchKeepsWhatItsFirstAttemptDid() {
        Request.Batch batch = new Request.Batch("key", "t",
                Stream.of("a", "b").map(stream -> new StreamAppend(stream, List.of())).toList());
        Reply half = new Reply.Batch(List.of(SERVED, failure(ErrorCode.OUTCOME_UNKNOWN)));
        assertEquals(half, send(batch, half, failure(ErrorCode.OUTCOME_UNKNOWN)));
        assertEquals(new Reply.Batch(List.of(SERVED, SERVED)),
                send(batch, half, new Reply.Batch(List.of(new Reply.Appended(1, "token", 0), SERVED))));
        assertEquals(ErrorCode.OUTCOME_UNKNOWN,
                ((Reply.Failure) ((Reply.Batch) send(batch, half, failure(ErrorCode.UNAVAILABLE))).results().getLast())
                        .code());
    }

    private static Reply send(Request request, Reply here, Reply there) {
        return forwarder(here, there).send(request).join();
    }

    private static Forwarder forwarder(Reply here, Reply there) {
        return new Forwarder((_, reply) -> reply.accept(here), (_, reply) -> reply.accept(there),
                (_, reply) -> reply.accept(there));
    }

    private static Reply failure(ErrorCode code) {
        return Reply.Failure.of(code, "");
    }
}
