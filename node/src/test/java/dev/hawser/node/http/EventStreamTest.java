package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventStreamTest {
    private static final HttpHeaders EVENT_SOURCE = new DefaultHttpHeaders().set("Cache-Control", "no-cache");

    @ParameterizedTest
    @EnumSource
    void anEventSourceIsStoppedOnlyByARefusalThatWillNotPass(ErrorCode code) {
        assertEquals(code.isPassing() ? 200 : code.httpStatus(),
                EventStream.refuse(EVENT_SOURCE, Problem.of(code, "why")).status());
    }

    @Test
    void overloadKeepsItsStatusForOtherCallersUntilTheyResume() {
        Problem overload = Problem.of(ErrorCode.OVERLOADED, "full");
        assertEquals(429, EventStream.refuse(new DefaultHttpHeaders(), overload).status());
        assertEquals(200, EventStream.refuse(new DefaultHttpHeaders().set("Last-Event-ID", "c"), overload).status());
    }

    @Test
    void theCauseIsOneCommentWhateverItSays() {
        String body = EventStream.refuse(EVENT_SOURCE, Problem.of(ErrorCode.UNAVAILABLE, "a\r\n\ndata: 1")).body()
                .stream().map(StandardCharsets.UTF_8::decode).collect(Collectors.joining());
        assertTrue(body.matches(": reconnect: \\{.*\"unavailable\".*}\n\n"), body);
    }
}
