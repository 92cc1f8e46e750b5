package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StreamAppend;
import dev.hawser.client.HawserException;
import dev.hawser.client.ReadOptions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchTest extends SharedClusterFixture {
    private static StreamAppend item(String stream, long expected, String id, String data) {
        return new StreamAppend(stream, expected, List.of(Event.json(id, "", data)));
    }

    private List<String> outcomes(List<StreamAppend> appends) {
        return client.appendBatch("wide", appends).results().stream().map(result -> switch (result) {
            case Reply.Appended appended -> "v" + appended.version();
            case Reply.Failure failure -> failure.code().code() + (failure.version() > 0 ? failure.version() : "");
            default -> throw new AssertionError(result);
        }).toList();
    }

    private List<String> ids(String stream) {
        return client.read("wide", stream, ReadOptions.forward().withLimit(1000)).events().stream()
                .map(stored -> stored.event().id()).toList();
    }

    @Test
    void aFullBatchKeepsEachStreamsOrderOnEveryShardAndARetryAddsNothing() {
        List<StreamAppend> appends = IntStream.range(0, 1000).mapToObj(i -> item("s" + i % 10, i / 10, "e" + i, "1"))
                .toList();
        List<String> versions = IntStream.range(0, 1000).mapToObj(i -> "v" + (i / 10 + 1)).toList();
        assertEquals(versions.subList(0, 500), outcomes(appends.subList(0, 500)));
        assertEquals(versions, outcomes(appends));
        assertEquals(versions, outcomes(appends));
        assertEquals(IntStream.range(0, 100).mapToObj(i -> "e" + (10 * i + 3)).toList(), ids("s3"));
    }

    @Test
    void aFailureStopsOnlyItsOwnStream() {
        assertEquals(
                List.of("v1", "version_conflict1", "skipped", "v1", "bad_request", "skipped", "v1", "id_conflict",
                        "skipped", "v1", "v1", "v2"),
                outcomes(List.of(item("a", -1, "1", "1"), item("a", 7, "2", "1"), item("a", -1, "3", "1"),
                        item("b", -1, "1", "1"), item("b", -1, "2", "{"), item("b", -1, "3", "1"),
                        item("c", -1, "1", "1"), item("c", -1, "1", "2"), item("c", -1, "3", "1"),
                        item("d", -1, "1", "1"), item("d", -1, "1", "1"), item("d", -1, "3", "1"))));
        assertEquals(List.of(List.of("1"), List.of("1"), List.of("1"), List.of("1", "3")),
                Stream.of("a", "b", "c", "d").map(this::ids).toList());
    }

    @Test
    void aBatchPastALimitIsRefusedWhole() {
        List<StreamAppend> many = IntStream.range(0, 1001).mapToObj(i -> item("many", -1, "e" + i, "1")).toList();
        assertEquals(ErrorCode.TOO_LARGE, assertThrows(HawserException.class, () -> outcomes(many)).code());
        assertEquals(ErrorCode.BAD_REQUEST, assertThrows(HawserException.class, () -> outcomes(List.of())).code());
        assertEquals(ErrorCode.FORBIDDEN,
                assertThrows(HawserException.class, () -> client.appendBatch("nobody", many.subList(0, 2))).code());
        assertEquals(List.of(), ids("many"));
    }
}
