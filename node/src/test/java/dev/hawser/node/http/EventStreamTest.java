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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class EventStreamTest {
    private static final HttpHeaders EVENT_SOURCE = new DefaultHttpHeaders().set("Cache-Control", "no-cache");

    @ParameterizedTest
    @EnumSource
    void anEventSourceIsStoppedOnlyByARefusalThatWillNotPass(ErrorCode code) {
        assertEquals(code.isPassing() ? 200 : code.httpStatus(),
                EventStream.refuse(EVENT_SOURCE, Problem.of(code, "why")).status());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text/event-stream                                             | true
            Text/Event-Stream; charset=utf-8                              | true
            text/event-stream, */*                                        | true
            text/event-stream, application/problem+json                   | true
            application/json;q=0.9, text/event-stream                     | true
            */*, application/json; q=0                                    | true
            application/json, text/event-stream, application/problem+json | false
            text/event-stream, application/json                           | false
            application/json, text/event-stream;q=0.1                     | false
            application/*, text/event-stream;q=.2                         | false
            text/event-stream;q=0                                         | false
            text/event-streaming                                          | false
            text/html;a="b,text/event-stream,c"                           | false
            */*                                                           | false
            ''                                                            | false
            """)
    void onlyACallerThatPrefersAStreamGetsOne(String accept, boolean stream) {
        assertEquals(stream, EventStream.isAskedFor(new DefaultHttpHeaders().set("Accept", accept)));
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
