package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.protocol.group.Roster;
import dev.hawser.protocol.group.SaveId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are made anew from a ticket for each step, as over HTTP. */
class TicketTest extends GroupFixture {
    private static final Group TYPED = GROUP.withScope(GROUP.scope().withTypes("", "Paid"));

    private record Step(String ticket, List<StoredEvent> events, boolean fenced, List<Integer> shards) {}

    @Test
    void aTicketIsRefusedWithOtherTypesButLeavesWithoutThem() {
        List<Step> two = twoWorkers(TYPED);
        int written = saves.size();
        assertEquals(ErrorCode.BAD_REQUEST, refusal(GROUP.withScope(GROUP.scope().withTypes("Paid")), two.get(0)));
        assertEquals(written, saves.size());
        feeds.worker(GROUP, () -> now).resume(two.get(0).ticket).close();
        assertEquals(WIDTH, step(TYPED, two.get(1)).shards.size());
    }

    @Test
    void aRosterThatAnEarlierReleaseWroteIsJoined() {
        Roster old = new Roster(1, "\nPaid".hashCode(), 0, List.of(), Collections.nCopies(WIDTH, Roster.NOBODY))
                .with(new Roster.Member(1, 1, 4000));
        feeds.positions("acme").write("mailer", feeds.beginning(GROUP.scope()), old, SaveId.UNNAMED, 0).join();
        step(TYPED, null);
        assertEquals(2, saves.size());
        assertEquals(ErrorCode.BAD_REQUEST, refusal(GROUP, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResentTicketIsFencedOnlyIfItWasNeverSaved(boolean arrived) {
        appended.addAll(shards.append("acme", "s", 1));
        Step first = step(GROUP, null);
        assertEquals(1, first.events.size());
        if (arrived) {
            step(GROUP, first);
        }
        Worker other = join();
        for (int second = 0; second < 12; second++) {
            appendEverywhere();
            run(1, List.of(other));
        }
        assertTrue(other.save());
        assertEquals(!arrived, handled.containsAll(first.events));
        assertEquals(!arrived, step(GROUP, first).fenced);
    }

    @Test
    void aTicketWhosePlaceIsLostWritesNothingAndGoesOnOnceTheLossIsAccepted() {
        Step joined = step(GROUP, null);
        int shard = loseableShard();
        shards.append("acme", shards.streamOn(shard), 1);
        Step holding = step(GROUP, joined);
        assertEquals(1, holding.events.size());
        shards.restore(shard, 0);
        List<StoredEvent> later = shards.append("acme", shards.streamOn(shard), 1);

        int written = saves.size();
        assertEquals(ErrorCode.BAD_TOKEN, refusal(GROUP, holding));
        assertEquals(written, saves.size());
        feeds.positions("acme").acceptLoss("mailer");
        Step resumed = step(GROUP, holding);
        assertTrue(resumed.fenced);
        assertEquals(later, resumed.events);
    }

    @Test
    void aSpareWorkerIsToldThatItsPlaceIsLost() {
        Group narrow = GROUP.withScope(FeedScope.ofStream("acme", shards.streamOn(loseableShard())));
        Step busy = step(narrow, null);
        shards.append("acme", narrow.scope().stream(), 1);
        step(narrow, step(narrow, busy));
        Step spare = step(narrow, null);
        saves.subList(1, saves.size()).clear();
        shards.restore(loseableShard(), 0);
        Step told = step(narrow, spare);
        now += 2000;
        assertEquals(ErrorCode.BAD_TOKEN, refusal(narrow, told));
    }

    @Test
    void aSpareWorkersTicketOfAnotherGroupSkipsNothing() {
        Group narrow = GROUP.withScope(FeedScope.ofStream("acme", "s"));
        List<StoredEvent> events = shards.append("acme", "s", 1);
        step(narrow, step(narrow, null));
        Step spare = step(narrow, null);
        // The other group began at the same version, and its worker died before it saved.
        saves.clear();
        step(narrow, null);
        for (int second = 0; second < 10 && spare.events.isEmpty(); second++) {
            now += 1000;
            spare = step(narrow, spare);
        }
        assertEquals(events, spare.events);
    }

    @Test
    void aBatchOfAShardThatNoLongerAnswersIsNotSavedAndComesAgain() {
        Step joined = step(GROUP, null);
        List<StoredEvent> events = shards.append("acme", shards.streamOn(loseableShard()), 1);
        Step holding = step(GROUP, joined);
        shards.deadShard = loseableShard();
        assertEquals(ErrorCode.UNAVAILABLE, assertThrows(HawserException.class,
                feeds.worker(GROUP, () -> now).resume(holding.ticket)::close).code(),
                "leaving would say that it is saved");
        Step told = step(GROUP, holding);
        assertTrue(told.fenced);
        shards.deadShard = -1;
        assertEquals(events, step(GROUP, told).events);
    }

    /** The first try had gone to a node that was paused. */
    @Test
    void aLateTrySavesNothingOfABatchThatWasFenced() {
        Step joined = step(GROUP, null);
        List<StoredEvent> events = shards.append("acme", shards.streamOn(loseableShard()), 1);
        Step holding = step(GROUP, joined);
        shards.deadShard = loseableShard();
        Step told = step(GROUP, holding);
        assertTrue(told.fenced);
        shards.deadShard = -1;
        assertTrue(step(GROUP, holding).fenced);
        assertEquals(events, step(GROUP, told).events);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchIsFencedOnlyIfALateTryHasHandedItsShardsOn(boolean late) {
        Step joined = step(GROUP, null);
        shards.range.shards().forEach(shard -> shards.append("acme", shards.streamOn(shard), 1));
        Step holding = step(GROUP, joined);
        assertEquals(WIDTH, holding.events.size());
        Step other = step(GROUP, null);
        // Otherwise it is this very ticket's first try, whose reply is lost.
        step(GROUP, late ? joined : holding);
        assertEquals(late, !step(GROUP, other).events.isEmpty());
        assertEquals(late, step(GROUP, holding).fenced);
    }

    /** The last shards are those that are handed on. Each verdict's reply but the last is lost. */
    @Test
    void aTicketWhoseShardWasHandedOnGetsOneVerdictHoweverOftenItIsSent() {
        Step joined = step(GROUP, null);
        int handed = joined.shards.stream()
                .filter(shard -> shard != shards.range.shardOf(Limits.POSITION_PREFIX + "mailer"))
                .reduce((first, last) -> last)
                .orElseThrow();
        shards.append("acme", shards.streamOn(handed), 1);
        Step holding = step(GROUP, joined);
        step(GROUP, null);
        step(GROUP, joined);

        shards.deadShard = handed;
        assertTrue(step(GROUP, holding).fenced);
        shards.deadShard = -1;
        assertTrue(step(GROUP, holding).fenced);
        assertTrue(step(GROUP, holding).fenced);
        assertEquals(holding.events, unsaved(GROUP));
    }

    /** The try that saved it also took over a shard, in which the ticket is ahead by entries that are no events of its feed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavedBatchIsNotFencedForAShardThatWasTakenOver(boolean evicted) {
        Group paid = GROUP.withScope(GROUP.scope().withTypes("Paid"));
        List<Step> two = twoWorkers(paid);
        int taken = two.get(1).shards.stream()
                .filter(shard -> shard != shards.range.shardOf(Limits.POSITION_PREFIX + "mailer")).findFirst()
                .orElseThrow();
        shards.append("acme", shards.streamOn(taken), 1);
        Step holding = two.get(0);
        for (int steps = 0; steps < 3; steps++) {
            now += 2000;
            holding = step(paid, holding);
        }
        shards.append("acme", shards.streamOn(holding.shards.get(0)), 1, "Paid");
        holding = step(paid, holding);
        assertEquals(1, holding.events.size());
        feeds.worker(paid, () -> now).resume(two.get(1).ticket).close();
        Step lostReply = step(paid, holding);
        assertEquals(WIDTH, lostReply.shards.size());
        if (evicted) {
            Positions.Held held = feeds.positions("acme").read("mailer").join();
            feeds.positions("acme").write("mailer", held.saved().cursor(),
                    held.roster().without(Set.copyOf(held.roster().owners())), SaveId.UNNAMED, held.saved().version())
                    .join();
        }

        shards.deadShard = taken;
        assertFalse(step(paid, holding).fenced);
        shards.deadShard = -1;
        assertFalse(step(paid, holding).fenced);
    }

    @Test
    void aTicketThatAnEarlierReleaseIssuedNumbersItsBatchAndIsWrittenAlike() {
        String issued = "LnVmZ1V9adEBK0FnQUFEbmlGUFRJQUFBN3FQelN5QUFBQURoQktIc1FFcHIydzlUV3NsQzQBEAIAAAGi9oIsQgAAAaL2"
                + "gitvAS51ZmdVfWnRAQAAAaL2giw1AA";
        Ticket ticket = Ticket.parse(issued, 8);
        assertEquals(List.of(1L, 2, true), List.of(ticket.wroteAt(), ticket.events(), ticket.unsaved()));
        assertEquals(issued, ticket.text());
    }

    @Test
    void aBatchThatWasSavedByLeavingIsNotFenced() {
        appendEverywhere();
        Step holding = step(GROUP, null);
        feeds.worker(GROUP, () -> now).resume(holding.ticket).close();
        step(GROUP, null);
        assertFalse(step(GROUP, holding).fenced);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedWorkerThatLeavesHearsWhetherItsBatchWasSaved(boolean arrived) {
        appendEverywhere();
        Step holding = step(GROUP, null);
        if (arrived) {
            step(GROUP, holding);
        }
        Positions positions = feeds.positions("acme");
        positions.reset("mailer", positions.load("mailer").cursor());
        assertEquals(arrived, leave(holding));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavingSavesAllOfABatchOrNoneAndSaysSoEachTime(boolean overtaken) {
        Step joined = step(GROUP, null);
        shards.range.shards().forEach(shard -> appended.addAll(shards.append("acme", shards.streamOn(shard), 1)));
        Step holding = step(GROUP, joined);
        step(GROUP, null);
        if (overtaken) {
            step(GROUP, joined);
        }
        assertEquals(List.of(!overtaken, !overtaken), List.of(leave(holding), leave(holding)));
        assertEquals(overtaken ? appended : Set.of(), Set.copyOf(unsaved(GROUP)));
    }

    /** The late try writes too, since it hands shards to a newcomer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavedBatchStaysSavedAfterALateTryOfAnOlderTicket(boolean byEarlierRelease) {
        Step joined = step(GROUP, null);
        appendEverywhere();
        Step holding = step(GROUP, joined);
        namesNoBatch = byEarlierRelease;
        step(GROUP, holding);
        namesNoBatch = false;
        step(GROUP, null);
        assertEquals(WIDTH / 2, step(GROUP, joined).shards.size());
        assertFalse(step(GROUP, holding).fenced);
    }

    @Test
    void anEarlierReleasesLateTryDoesNotPassForTheSave() {
        Step joined = step(GROUP, null);
        appendEverywhere();
        Step holding = step(GROUP, joined);
        step(GROUP, null);
        namesNoBatch = true;
        step(GROUP, joined);
        namesNoBatch = false;
        assertTrue(step(GROUP, holding).fenced);
    }

    /** Callers keep a batch only if it is not fenced, so a wrong verdict either way shows in what is kept. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void callersThatRollBackKeepEveryEventOnceThroughLostRepliesAndLateTries(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Step[] callers = new Step[3];
        List<Step> sent = new ArrayList<>();
        for (int turn = 0; turn < 2520 || !unsaved(PAID).isEmpty(); turn++) {
            boolean faulty = turn < 2500;
            disturb(random, faulty);
            int caller = faulty ? random.nextInt(callers.length) : turn % callers.length;
            Step last = callers[caller];
            sent.add(last);
            boolean lateTry = faulty && random.nextInt(6) == 0;
            try {
                Step next = step(PAID, lateTry ? sent.get(Math.max(0, turn - random.nextInt(12))) : last);
                if (!lateTry && (!faulty || random.nextInt(5) > 0)) {
                    handled.addAll(last == null || next.fenced ? List.of() : last.events);
                    callers[caller] = next;
                }
            } catch (HawserException noVerdict) {
                assertEquals(ErrorCode.OUTCOME_UNKNOWN, noVerdict.code());
            }
        }
        assertEquals(appended, Set.copyOf(handled));
        assertEquals(appended.size(), handled.size());
    }

    @Test
    void aBusyWorkersLookGoesOnFromStepToStep() {
        Group paid = GROUP.withScope(GROUP.scope().withTypes("Paid"));
        List<Step> two = twoWorkers(paid);
        String stream = shards.streamOn(two.get(0).shards.get(0));
        IntStream.range(0, 12_000).forEach(entry -> shards.append("acme", stream, 1));
        shards.append("acme", stream, 1, "Paid");
        // The search then takes longer than any one step waits for it.
        delayMillis = 100;
        Step live = two.get(1);
        for (int steps = 0; steps < 15 && live.shards.size() < WIDTH; steps++) {
            now += 2000;
            live = step(paid, live);
        }
        assertEquals(WIDTH, live.shards.size());
    }

    /** One that does not hold the position. */
    @ParameterizedTest
    @ValueSource(ints = {5000, -5000, 290_000})
    void aDeadWorkerIsReplacedInTimeThoughOneNodeInThreeHasAWrongClock(int skewMillis) {
        List<Step> two = twoWorkers(GROUP);
        Step dies = two.get(0);
        Step lives = two.get(1);
        int calls = 0;
        for (; calls < 200 && lives.shards.size() < WIDTH; calls++) {
            appendEverywhere();
            now += 100;
            if (calls < 100 && calls % 10 == 0) {
                dies = step(GROUP, dies);
                assertFalse(dies.fenced, "it is replaced while it lives");
            }
            int error = calls % 3 == 0 ? skewMillis : 0;
            now += error;
            lives = step(GROUP, lives);
            now -= error;
        }
        assertTrue(calls > 90 + 40 && calls <= 90 + 70, calls + " calls of 100 ms");
    }

    private int loseableShard() {
        return shards.range.shards().stream()
                .filter(shard -> shard != shards.range.shardOf(Limits.POSITION_PREFIX + "mailer")).findFirst()
                .orElseThrow();
    }

    private List<Step> twoWorkers(Group group) {
        Step first = step(group, null);
        Step second = step(group, null);
        return List.of(step(group, first), step(group, second));
    }

    private ErrorCode refusal(Group group, Step last) {
        return assertThrows(HawserException.class, () -> step(group, last)).code();
    }

    private boolean leave(Step last) {
        Worker worker = feeds.worker(GROUP, () -> now).resume(last.ticket);
        worker.close();
        return worker.save();
    }

    private Step step(Group group, Step last) {
        Worker worker = feeds.worker(group, () -> now);
        boolean kept = (last == null ? worker : worker.resume(last.ticket)).save();
        List<StoredEvent> events = worker.next(Duration.ZERO).events();
        return new Step(worker.ticket(), events, !kept, worker.shards());
    }
}
