package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StreamAppend;
import dev.hawser.api.StreamHead;
import dev.hawser.client.HawserException;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.VersionConflictException;
import dev.hawser.directory.records.Change;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class AtomicAppendTest extends SharedClusterFixture {
    @BeforeAll
    void createTenants() {
        cluster.createTenant("acme", 1);
        cluster.order(new Change.CreateTenant("keyed", new Id128(1, 2), 4, 0, "/"));
    }

    private static StreamAppend item(String stream, long expected, String... ids) {
        return new StreamAppend(stream, expected, Stream.of(ids).map(id -> Event.json(id, "", "1")).toList());
    }

    private Reply.Atomic append(StreamAppend... items) {
        return client.appendAtomic("acme", List.of(items));
    }

    private static void assertRefused(ErrorCode code, String saying, Executable call) {
        HawserException refusal = assertThrows(HawserException.class, call);
        assertEquals(code, refusal.code(), refusal.getMessage());
        assertTrue(refusal.getMessage().contains(saying), refusal.getMessage());
    }

    private List<Long> heads(String... streams) {
        return Stream.of(streams).map(stream -> client.read("acme", stream, ReadOptions.forward()).head()).toList();
    }

    @Test
    void aRetryGetsTheFirstResultAfterEveryStreamHasMovedOn() {
        append(item("a1", 0, "x"), item("a2", 0, "x"));
        StreamAppend[] transfer = {item("a1", 1, "y", "z"), StreamAppend.check("a2", 1), item("a3", -1, "y")};

        Reply.Atomic first = append(transfer);
        append(item("a1", 3, "later"), item("a2", 1, "later"), item("a3", 1, "later"));

        assertEquals(new Reply.Atomic(List.of(3L, 1L, 1L), first.token(), false), first);
        assertEquals(new Reply.Atomic(first.versions(), first.token(), true), append(transfer));
        assertEquals(new Reply.Appended(1, first.token(), 0), client.append("acme", "a3", transfer[2].events()));
        assertEquals(List.of(4L, 2L, 2L), heads("a1", "a2", "a3"));
    }

    @Test
    void aConflictListsEveryFailedCheckAndWritesNothing() {
        append(item("b1", 0, "x"), item("b2", 0, "x", "y"));

        VersionConflictException conflict = assertThrows(VersionConflictException.class,
                () -> append(item("b0", 0, "z"), item("b1", 0, "z"), StreamAppend.check("b2", 1), item("b3", 5, "z")));

        assertEquals(List.of(new StreamHead("b1", 1), new StreamHead("b2", 2), new StreamHead("b3", 0)),
                conflict.conflicts());
        assertEquals(List.of(0L, 1L, 2L, 0L), heads("b0", "b1", "b2", "b3"));
    }

    @Test
    void anyOverlapButAWholeRetryIsAnIdConflict() {
        append(item("c1", -1, "x", "y"), item("c2", -1, "x"));
        append(item("c3", -1, "x"));

        assertRefused(ErrorCode.ID_CONFLICT, "'new' to 'c2'",
                () -> append(item("c1", -1, "x", "y"), item("c2", -1, "new")));
        assertRefused(ErrorCode.ID_CONFLICT, "'new' to 'c1'", () -> append(item("c1", -1, "new"), item("c2", -1, "x")));
        assertRefused(ErrorCode.ID_CONFLICT, "'new' to 'c1'", () -> append(item("c1", -1, "new", "y")));
        assertRefused(ErrorCode.ID_CONFLICT, "'x' to 'c3'", () -> append(item("c2", -1, "x"), item("c3", -1, "x")));
        assertRefused(ErrorCode.ID_CONFLICT, "keep the order", () -> append(item("c1", -1, "y", "x")));
        assertRefused(ErrorCode.ID_CONFLICT, "other content",
                () -> append(item("c1", -1, "x", "y"), new StreamAppend("c2", List.of(Event.json("x", "", "2")))));
        assertEquals(List.of(2L, 1L, 1L), heads("c1", "c2", "c3"));
    }

    @Test
    void aMalformedRequestIsRefusedWithTheItemAndTheCause() {
        StreamAppend good = item("d", -1, "x");

        assertRefused(ErrorCode.BAD_REQUEST, "at least one event", this::append);
        assertRefused(ErrorCode.BAD_REQUEST, "at least one event", () -> append(StreamAppend.check("d", 0)));
        assertRefused(ErrorCode.BAD_REQUEST, "appends[1]: the stream 'd' is named twice",
                () -> append(good, item("d", -1, "y")));
        assertRefused(ErrorCode.BAD_REQUEST, "needs an expected version", () -> append(good, item("d2", -1)));
        assertRefused(ErrorCode.BAD_REQUEST, "cannot be -2", () -> append(good, item("d2", -2, "x")));
        assertRefused(ErrorCode.BAD_REQUEST, "same id", () -> append(good, item("d2", -1, "x", "x")));
        assertRefused(ErrorCode.BAD_REQUEST, "reserved", () -> append(good, item("$hawser/position/p", 0)));
        assertRefused(ErrorCode.BAD_REQUEST, "cannot be '..'", () -> append(good, item("..", -1, "x")));
        assertRefused(ErrorCode.BAD_REQUEST, "not valid JSON",
                () -> append(good, new StreamAppend("d2", List.of(Event.json("x", "", "{")))));
        assertRefused(ErrorCode.TOO_LARGE, "at most 100 streams",
                () -> client.appendAtomic("acme", lines("d", 101, 1)));
        assertRefused(ErrorCode.TOO_LARGE, "at most 1000 events",
                () -> client.appendAtomic("acme", lines("d", 91, 11)));
        assertEquals(List.of(0L), heads("d"));
    }

    private static List<StreamAppend> lines(String key, int streams, int eventsEach) {
        String[] ids = IntStream.range(0, eventsEach).mapToObj(String::valueOf).toArray(String[]::new);
        return IntStream.range(0, streams).mapToObj(n -> item(n == 0 ? key : key + "/line/" + n, 0, ids)).toList();
    }

    @Test
    void aKeyDelimiterKeepsStreamsTogetherAndEachEventHasAReceipt() {
        String token = client.appendAtomic("keyed", lines("order-17", 100, 10)).token();

        assertEquals(10,
                client.read("keyed", "order-17/line/99", ReadOptions.forward().withToken(token)).events().size());
        Receipt receipt = ReceiptJson
                .decode(client.receipt("keyed", "order-17/line/42", 7).getBytes(StandardCharsets.UTF_8));
        receipt.verify(TrustRoot.of(Hash.parse(client.cluster())));
        assertEquals(List.of("order-17/line/42", "6"), List.of(receipt.stream(), receipt.event().id()));
    }

    @Test
    void aRequestThatSpansShardsIsRefusedWithTheRemedy() {
        List<StreamAppend> orders = IntStream.range(0, 20).mapToObj(n -> item("key-" + n + "/s", 0, "x")).toList();

        assertRefused(ErrorCode.BAD_REQUEST, "--key-delimiter",
                () -> client.appendAtomic("wide", lines("order-17", 20, 1)));
        assertRefused(ErrorCode.BAD_REQUEST, "agree up to the first '/'", () -> client.appendAtomic("keyed", orders));
    }
}
