package dev.hawser.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.text.JsonText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AppendBodyTest {
    static List<String> values() {
        return List.of("null", "true", "false", "0", "-0", "-0.0e+00", "1.10", "1E400", "9".repeat(5000), "\"\"",
                "\"a\\\"b\\\\\"", "\"\\u00e9 é 請求 🧾 \\ud800\"", "\"C:\\\\uабвг \\u0041б\"", "[]", "{}",
                "[ 1 ,\r\n\t2 ]", "{\"a\":1,\"a\":2}",
                "{\"" + "k".repeat(60_000) + "\":{\"data\":[]}}", "[".repeat(900) + "]".repeat(900));
    }

    @ParameterizedTest
    @MethodSource("values")
    void dataIsKeptByteForByte(String value) {
        for (String frame : List.of("{\"events\":[{\"data\":%s}]}", "{\"events\":[{\"data\":%s,\"id\":\"é\"}]}",
                "\uFEFF\r\n{ \"events\" : [ { \"type\" : \"請\" , \"data\" :\r\n %s \r\n} ] }\r\n\r\n")) {
            Event event = parse(frame.formatted(value)).events().getFirst();
            assertEquals(value, event.text());
            assertTrue(isShownAsJson(event.data()));
        }
    }

    /** A table of keys draws a new seed for each parse, so one that overflows need not do so every time. */
    @ParameterizedTest
    @ValueSource(strings = {"INV-2026-ACME-0000%d%d%d%d", "storage_gb_h/00%d/00%d/00%d/00%d"})
    void keysThatHashAlikeAreAlwaysJson(String key) {
        String value = IntStream.range(0, 10_000)
                .mapToObj(i -> '"' + key.formatted(i / 1000, i / 100 % 10, i / 10 % 10, i % 10) + "\":1")
                .collect(Collectors.joining(",", "{", "}"));
        for (int i = 0; i < 30; i++) {
            assertTrue(isShownAsJson(parse("{\"events\":[{\"data\":" + value + "}]}").events().getFirst().data()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"data\":[%s]", "\"data\":1,\"metadata\":{\"a\":%s}"})
    void anImportNestsAsDeepAsAnAppend(String fields) throws IOException {
        for (int depth : List.of(JsonText.MAX_DEPTH, JsonText.MAX_DEPTH + 1)) {
            String line = "{\"tenant\":1,\"stream\":1,\"id\":1,"
                    + fields.formatted("[".repeat(depth - 1) + "]".repeat(depth - 1)) + "}";
            EventLines.Line read = new EventLines(new Lines(line.getBytes(UTF_8)), List.of(), "", Runnable::run).next();
            assertEquals(depth > JsonText.MAX_DEPTH,
                    read instanceof EventLines.Bad bad && bad.cause().contains("at most 1000 levels"));
        }
    }

    @Test
    void optionalFieldsHaveDefaults() {
        AppendBody body = parse("""
                {"events": [{"data": 1}, {"type": null, "data": null, "data_base64": "AP8\\r\\n="}]}""");
        assertEquals(Request.Append.ANY_VERSION, body.expectedVersion());
        assertNotEquals(body.events().get(0).id(), body.events().get(1).id());
        assertArrayEquals(new byte[]{0, -1}, body.events().get(1).data());
        assertFalse(body.events().get(1).json());
        assertEquals(0, parse("{\"expected_version\":0,\"events\":[]}").expectedVersion());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ` `                                                  | the body is empty
            []                                                   | the body must be an object, not an array
            {}                                                   | the body needs events
            {"events":{}}                                        | events must be an array, not an object
            {"events":[7]}                                       | an event must be an object, not a number
            {"events":[],"events":[]}                            | column 14: the body has the field 'events' twice
            {"expectedVersion":1}                                | unknown field 'expectedVersion'
            {"expected_version":"1"}                             | must be a whole number, not a string
            {"expected_version":null}                            | expected_version is null; leave it out
            {"events":[{"id":null,"data":1}]}                    | id is null
            {"expected_version":1.0}                             | must be a whole number, not a decimal
            {"expected_version":-1}                              | must be 0 or more
            {"expected_version":99999999999999999999}            | at most 18 digits
            {"events":[{"id":7,"data":1}]}                       | id must be a string, not a number
            {"events":[{"id":"a"}]}                              | needs data
            {"events":[{"data":1,"data":2}]}                     | the field 'data' twice
            {"events":[{"data":1,"data_base64":""}]}             | both data and data_base64
            {"events":[{"data_base64":"a*"}]}                    | not standard base64
            {"events":[{"data":{"a":1,}}]}                       | line 1, column 27: the body is not valid JSON
            {"events":[{"data":NaN}]}                            | not valid JSON
            {"events":[{"data":"a                                | it ends too early
            {"events":[]} {"events":[]}                          | more follows
            """)
    void refusalsNameTheCause(String body, String cause) {
        String message = assertThrows(Problem.class, () -> parse(body)).getMessage();
        assertTrue(message.contains(cause), message);
        assertFalse(message.contains("Feature"), message);
    }

    @Test
    void otherEncodingsAreRefused() {
        String body = "{\"events\":[{\"data\":\"é\"}]}";
        for (var charset : List.of(StandardCharsets.ISO_8859_1, StandardCharsets.UTF_16, StandardCharsets.UTF_16LE)) {
            String message = assertThrows(Problem.class, () -> AppendBody.parse(body.getBytes(charset))).getMessage();
            assertTrue(message.contains("not UTF-8"), message);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "1 2", "1,\"version\":9", "{}}", "1}],\"token\":\"x\"", "\"a", "{\"a\":",
            "\uFEFF1",
            "\"\n\"", "01", "tru", "1\0", "\"\\x\"", "[1,]", "}", "{} x"})
    void whatIsNotOneValueIsNeverPlacedInAReply(String stored) {
        assertFalse(isShownAsJson(stored.getBytes(UTF_8)));
    }

    /** The low byte of each of these letters is a hex digit. */
    @ParameterizedTest
    @ValueSource(strings = {"\"C:\\uабвг\"", "\"\\u000а\"", "{\"\\uа000\":1}", "[\"\\\\\\uабвг\"]"})
    void anEscapesDigitsAreAscii(String value) {
        assertFalse(isShownAsJson(value.getBytes(UTF_8)));
        String message = assertThrows(Problem.class, () -> parse("{\"events\":[{\"data\":" + value + "}]}"))
                .getMessage();
        assertTrue(message.contains("four hex digits"), message);
    }

    @Test
    void overlongUtf8IsNotAValue() {
        assertFalse(isShownAsJson(new byte[]{'"', (byte) 0xC0, (byte) 0xA2, '"'}));
    }

    private static AppendBody parse(String body) {
        return AppendBody.parse(body.getBytes(UTF_8));
    }

    private static boolean isShownAsJson(byte[] data) {
        return !EventJson.line(new StoredEvent("t", "s", 1, 1, 0, new Event("e", "", data, true)))
                .contains("data_base64");
    }
}
