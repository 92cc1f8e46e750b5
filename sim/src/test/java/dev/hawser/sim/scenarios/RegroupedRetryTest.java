package dev.hawser.sim.scenarios;

import static dev.hawser.api.Request.Append.ANY_VERSION;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Retries that group their events otherwise. Each letter is an event, and a capital is its id with other content. */
class RegroupedRetryTest {
    /** @param before earlier appends, with a space between them */
    private record Case(String before, String retry, long expected, String outcome, String after) {}

    private static final String ORDER = " as in this append; a retry must keep the order of its events";
    private static final List<Case> CASES = List.of(
            new Case("ab", "a", ANY_VERSION, "0 written, version 1", "ab"),
            new Case("ab", "b", ANY_VERSION, "0 written, version 2", "ab"),
            new Case("abc", "b", 7, "0 written, version 2", "abc"),
            new Case("ab cd", "bc", 1, "0 written, version 3", "abcd"),
            new Case("a x b", "ab", 0, "0 written, version 3", "axb"),
            new Case("ab", "abc", ANY_VERSION, "1 written, version 3", "abc"),
            new Case("ab", "bcd", ANY_VERSION, "2 written, version 4", "abcd"),
            new Case("a x b y", "abc", ANY_VERSION, "1 written, version 5", "axbyc"),
            new Case("ab", "abc", 0, "1 written, version 3", "abc"),
            new Case("x a b", "abc", 1, "1 written, version 4", "xabc"),
            new Case("ab", "bc", 1, "1 written, version 3", "abc"),
            new Case("ab", "abc", 2, "version conflict at 2", "ab"),
            new Case("ab", "abc", 1, "version conflict at 2", "ab"),
            new Case("ab x", "abc", 0, "version conflict at 3", "abx"),
            new Case("a x b", "abc", 0, "version conflict at 3", "axb"),
            new Case("a x b", "abc", 1, "version conflict at 3", "axb"),
            new Case("ab", "aBc", ANY_VERSION, "the stream already has the id 'b' with other content", "ab"),
            new Case("abcd efg", "ABCDEFG", 0,
                    "the stream already has the ids 'a', 'b', 'c', 'd', 'e' and 2 more with other content", "abcdefg"),
            new Case("ab", "ba", ANY_VERSION, "the stream already has the id 'a', but not after 'b'" + ORDER, "ab"),
            new Case("ab", "zab", 0, "the stream already has the ids 'a', 'b', but not after 'z'" + ORDER, "ab"),
            new Case("a b", "azb", ANY_VERSION, "the stream already has the id 'b', but not after 'z'" + ORDER, "ab"));

    @Test
    void eachOverlapHasItsOutcome() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            for (Case each : CASES) {
                String stream = "case" + CASES.indexOf(each);
                Stream.of(each.before.split(" ")).forEach(ids -> s.commit(s.nodes, append(s, stream, ids)));
                assertEquals(each.outcome, outcome(s.ask(s.a, append(s, stream, each.retry, each.expected))),
                        each::toString);
                assertEquals(each.after, stored(s, stream), each::toString);
            }
        });
    }

    @Test
    void retriesWaitForIdsThatAreProposedAndThenAddOnlyWhatIsNew() {
        Stage.play(s -> {
            Stage.Dam acks = s.dam(Message.Ack.class, s.a);
            List<Call> calls = Stream.of("ab", "abc", "a", "abcd").map(ids -> {
                Call call = s.send(s.a, append(s, "s", ids, 0));
                s.run(20 * MILLI);
                return call;
            }).toList();
            calls.forEach(call -> assertNull(call.reply()));
            acks.release();
            List<Reply.Appended> replies = calls.stream().map(call -> (Reply.Appended) s.await(call)).toList();
            assertEquals(List.of(2L, 3L, 1L, 4L), replies.stream().map(Reply.Appended::version).toList());
            assertEquals(4, replies.stream().mapToInt(Reply.Appended::written).sum());
            assertEquals("abcd", stored(s, "s"));
        });
    }

    @Test
    void aNewLeaderAndARestartedClusterKnowWhatAnUnansweredAppendWrote() {
        Stage.play(s -> {
            Stage.Dam acks = s.dam(Message.Ack.class, s.nodes.toArray(Machine[]::new));
            Call lost = s.send(s.a, append(s, "s", "ab", 0));
            s.run(50 * MILLI);
            assertNull(lost.reply());
            s.a.kill();
            acks.remove();
            assertEquals("1 written, version 3", outcome(s.commit(s.nodes, append(s, "s", "abc", 0))));
            s.nodes.forEach(Machine::cutPower);
            s.nodes.forEach(Machine::start);
            assertEquals("0 written, version 3", outcome(s.commit(s.nodes, append(s, "s", "bc", 1))));
            assertEquals("1 written, version 4", outcome(s.commit(s.nodes, append(s, "s", "bcd", 1))));
            assertEquals("abcd", stored(s, "s"));
        });
    }

    @Test
    void aRetryMayNameEventsFromManyPagesOfEntries() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            for (String id : List.of("a", "b", "c", "d", "e")) {
                s.commit(s.nodes, new Request.Append(s.key, Stage.TENANT, "s", ANY_VERSION, List.of(event(id),
                        Event.binary(id + " filler", "", new byte[Limits.PAGE_BYTES / 2]))));
            }
            assertEquals("1 written, version 11", outcome(s.commit(s.nodes, append(s, "s", "abcdef"))));
            assertTrue(outcome(s.ask(s.leader(s.nodes), append(s, "s", "AbcdE"))).contains("'a', 'e'"));
        });
    }

    private static Request.Append append(Stage s, String stream, String ids) {
        return append(s, stream, ids, ANY_VERSION);
    }

    private static Request.Append append(Stage s, String stream, String ids, long expected) {
        return new Request.Append(s.key, Stage.TENANT, stream, expected,
                Stream.of(ids.split("")).map(RegroupedRetryTest::event).toList());
    }

    private static Event event(String letter) {
        return Event.json(letter.toLowerCase(Locale.ROOT), "", '"' + letter + '"');
    }

    private static String outcome(Reply reply) {
        if (reply instanceof Reply.Appended appended) {
            return appended.written() + " written, version " + appended.version();
        }
        Reply.Failure failure = Stage.assertRefused(reply, ErrorCode.ID_CONFLICT, ErrorCode.VERSION_CONFLICT);
        return failure.code() == ErrorCode.ID_CONFLICT ? failure.message() : "version conflict at " + failure.version();
    }

    private static String stored(Stage s, String stream) {
        return s.world.history.stream(Stage.TENANT, stream).stream().map(stored -> stored.event().id())
                .collect(Collectors.joining());
    }
}
