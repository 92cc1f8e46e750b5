package dev.hawser.lab.bench.features;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.CliException;
import dev.hawser.node.http.EventJson;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswersTest {
    private static final Event FIRST = Written.invoice(200);
    private static final Event SECOND = Written.invoice(2048);
    private static final Written BOTH = Written.of("t", "s", 1, FIRST).and(Written.of("t", "s", 2, SECOND));

    @Test
    void onlyTheWrittenEventsInTheirOrderMatch() throws IOException {
        String one = json(BOTH.events().get(0));
        String two = json(BOTH.events().get(1));
        assertEquals(2248, BOTH.bytes());
        assertTrue(matches(one + "," + two));
        for (String wrong : List.of(one, two + "," + one, one + "," + two + "," + two,
                one + "," + two.replace("cents", "cent$"), one + "," + two.replace("\"t\"", "\"u\""))) {
            assertFalse(matches(wrong), wrong);
        }
    }

    @Test
    void aWrongAnswerEndsTheRun() {
        Timings timings = new Timings(Duration.ZERO, "", _ -> {});
        assertEquals("wrong answer: Read (200 B) through HTTP", assertThrows(CliException.class,
                () -> timings.time(new Timings.Row("Read", "200 B", 0), "HTTP", () -> () -> false)).getMessage());
    }

    private static boolean matches(String events) throws IOException {
        return BOTH.matches(Printed.events(List.of(("{\"events\":[" + events + "]}").getBytes(UTF_8)), "", ""));
    }

    private static String json(StoredEvent event) {
        return EventJson.line(event);
    }
}
