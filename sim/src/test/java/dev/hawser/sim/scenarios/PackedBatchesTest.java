package dev.hawser.sim.scenarios;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch's small appends share entries, and each still has its own outcome. */
class PackedBatchesTest {
    private static StreamAppend append(String stream, String id, int bytes) {
        return new StreamAppend(stream, List.of(Event.binary(id, "", new byte[bytes])));
    }

    private static List<Reply> results(Stage s, List<StreamAppend> appends) {
        return assertInstanceOf(Reply.Batch.class, s.ask(s.a, new Request.Batch(s.key, Stage.TENANT, appends)))
                .results();
    }

    @ParameterizedTest
    @CsvSource({"150, 0, 3", "40, 400, 3", "3, 6000, 3"})
    void anEntryHoldsAboutTenKibibytesOfThem(int count, int bytes, int entries) {
        Stage.play(s -> {
            List<Reply> results = results(s,
                    IntStream.range(0, count).mapToObj(i -> append("s" + i % 7, "e" + i, bytes)).toList());

            assertEquals(IntStream.range(0, count).mapToObj(i -> i / 7 + 1L).toList(),
                    results.stream().map(result -> ((Reply.Appended) result).version()).toList());
            assertEquals(entries, results.stream().map(result -> ((Reply.Appended) result).token()).distinct().count());
        });
    }

    @Test
    void anAtomicAppendCanRepeatOneOfThemButNotTwo() {
        Stage.play(s -> {
            StreamAppend debit = append("debit", "1", 9);
            StreamAppend credit = append("credit", "1", 9);
            List<Reply> results = results(s, List.of(debit, credit));
            assertEquals(results.getFirst(), results.getLast(), "they share an entry");

            Stage.assertRefused(s.ask(s.a, new Request.Atomic(s.key, Stage.TENANT, List.of(debit, credit))),
                    ErrorCode.ID_CONFLICT);
            assertTrue(s.ask(s.a, new Request.Atomic(s.key, Stage.TENANT, List.of(credit))).duplicate());
        });
    }

    @Test
    void aRepeatOrAConflictAmongThemHoldsUpOnlyItsOwnStream() {
        Stage.play(s -> {
            List<Reply> results = results(s, List.of(append("a", "1", 9), append("b", "1", 9), append("a", "1", 9),
                    append("a", "2", 9), new StreamAppend("b", 0, append("b", "2", 9).events()), append("b", "3", 9),
                    append("c", "1", 9)));

            Reply.Appended first = (Reply.Appended) results.get(0);
            assertEquals(first, results.get(1));
            assertEquals(new Reply.Appended(1, first.token(), 0), results.get(2));
            assertEquals(2, ((Reply.Appended) results.get(3)).version());
            assertEquals(1, Stage.assertRefused(results.get(4), ErrorCode.VERSION_CONFLICT).version());
            Stage.assertRefused(results.get(5), ErrorCode.SKIPPED);
            assertTrue(results.get(6) instanceof Reply.Appended last && last.written() == 1);
        });
    }

    @Test
    void aPageEndsAtItsHeadThoughTheEntryGoesOn() {
        Stage.play(s -> {
            results(s, IntStream.range(0, 5).mapToObj(i -> append("s", "e" + i, 9)).toList());
            s.endChecks();
            s.a.boot().store().headsBehind = 2;
            Reply.Page page = (Reply.Page) s.ask(s.a, new Request.Read(s.key, Stage.TENANT, "s", 1, 100, false, null));
            s.a.boot().store().headsBehind = 0;
            assertEquals(List.of(3L, 3L), List.of(page.head(), page.events().getLast().version()));
        });
    }
}
