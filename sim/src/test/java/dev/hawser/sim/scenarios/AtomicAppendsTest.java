package dev.hawser.sim.scenarios;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Shape;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What random seeds do not judge of an atomic append: who may make one, when, and what it counts for. */
class AtomicAppendsTest {
    private static Request transfer(String key, String id) {
        List<Event> events = List.of(Event.binary(id, "", new byte[20_000]));
        return new Request.Atomic(key, Stage.TENANT,
                List.of(new StreamAppend("a", List.of(Event.json(id, "", "1"))), new StreamAppend("b", events)));
    }

    @Test
    void itIsRefusedUntilTheLevelIsRaised() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(5, 5, 1), s -> {
            Reply.Failure refusal = Stage.assertRefused(s.ask(s.a, transfer(s.key, "t")), ErrorCode.BAD_REQUEST);
            assertTrue(refusal.message().contains("hawser cluster upgrade"), refusal.message());

            s.operator.raiseLevel();
            s.settle();
            assertInstanceOf(Reply.Atomic.class, s.ask(s.a, transfer(s.key, "t")));
        });
    }

    @Test
    void soAreABatchAndAnEventsOwnTime() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(5, 5, 1), s -> {
            Event event = Event.json("e", "", "1");
            List<Request> requests = List.of(
                    new Request.Batch(s.key, Stage.TENANT, List.of(new StreamAppend("a", List.of(event)))),
                    new Request.Append(s.key, Stage.TENANT, "b", 0, List.of(event.withOccurredAt(Instant.EPOCH))));
            requests.forEach(request -> assertTrue(Stage.assertRefused(s.ask(s.a, request), ErrorCode.BAD_REQUEST)
                    .message().contains("needs level 4")));

            s.operator.raiseLevel();
            s.settle();
            assertTrue(assertInstanceOf(Reply.Batch.class, s.ask(s.a, requests.getFirst())).succeeded());
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, requests.getLast()));
        });
    }

    @Test
    void everyStreamCountsAgainstTheQuotaAndARetryDoesNot() {
        Stage.play(s -> {
            s.operator.order(new Change.SetQuota(Stage.TENANT, 1000));
            s.settle();

            assertInstanceOf(Reply.Atomic.class, s.ask(s.a, transfer(s.key, "t1")));
            Stage.assertRefused(s.ask(s.a, transfer(s.key, "t2")), ErrorCode.OVERLOADED);
            assertTrue(s.ask(s.a, transfer(s.key, "t1")).duplicate());
        });
    }

    @Test
    void aFrozenTenantAnswersOnlyARetry() {
        Stage.play(s -> {
            s.ask(s.a, transfer(s.key, "t1"));
            s.operator.order(new Change.SetFrozen(Stage.TENANT, true));
            s.settle();

            Stage.assertRefused(s.ask(s.a, transfer(s.key, "t2")), ErrorCode.FROZEN);
            assertTrue(s.ask(s.a, transfer(s.key, "t1")).duplicate());
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"READ", "CONSUME"})
    void itNeedsTheRightToWrite(Access access) {
        Stage.play(s -> {
            BearerKey key = Keys.credential(s.world.dice);
            s.operator.order(new Change.IssueCredential(Credential.of(key.hash(), access, List.of(Stage.TENANT), "")));
            s.settle();

            Stage.assertRefused(s.ask(s.a, transfer(key.text(0), "t")), ErrorCode.FORBIDDEN);
        });
    }
}
