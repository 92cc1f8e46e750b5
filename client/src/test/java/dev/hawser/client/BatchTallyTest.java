package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTallyTest {
    private final BatchTally tally = new BatchTally(
            new Request.Batch("", "acme", List.of(append("first"), append("second"))));

    @Test
    void aRefusalIsCertainIfEveryAttemptWasAnswered() {
        answer(ErrorCode.FROZEN);
        assertEquals(List.of(ErrorCode.FROZEN, ErrorCode.SKIPPED), codes(false));
    }

    @Test
    void aRefusalAfterALostReplyIsAnUnknownOutcome() {
        answer(ErrorCode.FROZEN);
        assertEquals(List.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OUTCOME_UNKNOWN), codes(true));
    }

    @Test
    void aRefusalAfterAnUnknownOutcomeIsOneToo() {
        answer(ErrorCode.OUTCOME_UNKNOWN);
        answer(ErrorCode.FROZEN);
        assertEquals(List.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OUTCOME_UNKNOWN), codes(false));
    }

    private void answer(ErrorCode code) {
        tally.add(Reply.Failure.of(code, "no"));
    }

    private List<ErrorCode> codes(boolean unanswered) {
        return tally.conclude(unanswered, false).results().stream().map(result -> ((Reply.Failure) result).code())
                .toList();
    }

    private static StreamAppend append(String id) {
        return new StreamAppend("stream", ClientFixture.event(id));
    }
}
