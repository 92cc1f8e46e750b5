package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.admin.NodeTraffic;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SlowRequestsTest {
    private static final String TRACE = "00-" + "ab".repeat(16) + "-" + "cd".repeat(8) + "-01";
    private static final Reply DONE = new Reply.Appended(1, "", 1);

    private long now;
    private final List<String> lines = new ArrayList<>();
    private final Latencies.OfNode latencies = new Latencies.OfNode();
    private final SlowRequests slow = new SlowRequests(Duration.ofMillis(500), () -> now, lines::add);

    private void append(long millis, Reply reply) {
        Event event = Event.json("1", "", "1").withMetadata("{\"mail\": \"a@b\", \"traceparent\": \"" + TRACE + "\"}");
        Consumer<Reply> answer = slow.time(new Request.Append("key", "acme", "a \"b\"", -1, List.of(event)),
                latencies.appends(), _ -> {});
        now += TimeUnit.MILLISECONDS.toNanos(millis);
        answer.accept(reply);
    }

    @Test
    void aSlowAppendIsLoggedWithItsTraceAndNothingElseOfItsEvents() {
        append(499, DONE);
        append(500, Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, ""));
        assertEquals(List.of("slow request: ms=500 call=append tenant=\"acme\" stream=\"a \\\"b\\\"\""
                + " outcome=outcome_unknown traceparent=" + TRACE), lines);
    }

    @Test
    void aStallLogsAFewAndCountsTheRest() {
        now = TimeUnit.SECONDS.toNanos(2);
        for (int call = 0; call < 1000; call++) {
            slow.answered(0, List.of("v1"), 201, "not a trace");
        }
        now = TimeUnit.SECONDS.toNanos(3);
        slow.answered(0, List.of("v1"), 200, TRACE);
        assertEquals(List.of("slow request: ms=2000 call=https path=\"/v1\" outcome=201",
                "slow request: ms=3000 call=https path=\"/v1\" outcome=200 traceparent=" + TRACE + " unlogged=995"),
                lines.subList(4, lines.size()));
    }

    @Test
    void trafficHasTheSuccessesOfTheLastHalfMinute() {
        TrafficMeter meter = new TrafficMeter(latencies, () -> 0, () -> now);
        append(6000, DONE);
        assertEquals(NodeTraffic.Work.SLOWER, meter.recent().appends().p99Micros());
        for (int tick = 0; tick < 6; tick++) {
            meter.tick();
        }
        for (int call = 0; call < 100; call++) {
            append(call < 2 ? 40 : 2, DONE);
        }
        append(724, Reply.Failure.of(ErrorCode.OVERLOADED, ""));
        assertEquals(new NodeTraffic.Work(100, 2500, 50_000), meter.recent().appends());
        assertEquals(100.0, meter.recent().perSecond(100));
    }
}
