package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.admin.Deadline;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DeadlineTest {
    @Test
    void aWaitOutlastsAnOutageButNotItsLimitOrARefusal() throws InterruptedException {
        Deadline minute = new Deadline(Duration.ofMinutes(1));
        assertEquals(3, Waiting.outlast(minute, failingTwice(ErrorCode.UNAVAILABLE)));
        assertThrows(CliException.class, () -> Waiting.outlast(minute, failingTwice(ErrorCode.UNAUTHENTICATED)));
        assertThrows(CliException.class,
                () -> Waiting.outlast(new Deadline(Duration.ZERO), failingTwice(ErrorCode.UNAVAILABLE)));
    }

    /** What asks the nodes without going through {@link Admin} fails as the client does. */
    @Test
    void aWaitOutlastsAFailureOfTheClientToo() throws InterruptedException {
        AtomicInteger looks = new AtomicInteger();
        assertEquals(2, Waiting.<Integer>outlast(new Deadline(Duration.ofMinutes(1)), () -> {
            if (looks.incrementAndGet() == 1) {
                throw HawserException.of(Reply.Failure.of(ErrorCode.UNAVAILABLE, "no majority agrees"));
            }
            return looks.get();
        }));
    }

    private static Waiting.Look<Integer> failingTwice(ErrorCode code) {
        AtomicInteger looks = new AtomicInteger();
        return () -> {
            if (looks.incrementAndGet() < 3) {
                throw CliException.of(code, "no");
            }
            return looks.get();
        };
    }
}
