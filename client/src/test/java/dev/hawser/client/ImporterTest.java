package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Reply.History.Part;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ImporterTest {
    private static final Reply.Failure DOWN = Reply.Failure.of(ErrorCode.UNAVAILABLE, "no leader");

    /** How many events each append has had. */
    private final List<Integer> sent = new ArrayList<>();
    private long added;
    private int history = Anchor.ORIGINAL;
    private int directory = Anchor.ORIGINAL;
    private boolean guards = true;
    private boolean silent;
    private List<Part> parts = List.of();

    static Stream<Reply.Failure> slowComparisons() {
        return Stream.of(Reply.Failure.ofTheArchive("slow"), Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "no answer"));
    }

    @ParameterizedTest
    @MethodSource("slowComparisons")
    void appendsShrinkWhileTheyTakeTooLongAndThenGrowAgain(Reply.Failure tooLong) throws InterruptedException {
        Importer importer = importer(Duration.ofMinutes(1), events -> sent.size() <= 2 ? tooLong : stored(events));
        add(importer, 1000, 1);
        importer.finish();
        assertEquals(List.of(1000, 125, 15, 30, 60, 120, 240, 480, 55), sent);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void smallAppendsShareBatchesIfTheClusterTakesThem(boolean takesBatches) throws InterruptedException {
        Importer importer = over((request, onReply) -> {
            int appends = ((Request.Write) request).appends().size();
            sent.add(appends);
            onReply.accept(appends == 1
                    ? stored(1)
                    : takesBatches
                            ? new Reply.Batch(Collections.nCopies(appends, stored(1)))
                            : Reply.Failure.of(ErrorCode.BAD_REQUEST, "needs level 4"));
        }, Duration.ZERO);
        for (int stream = 1; stream <= 3; stream++) {
            importer.add(stream, "t", "s" + stream, Event.json("e", "", "1"));
        }
        importer.finish();
        assertEquals(takesBatches ? List.of(3) : List.of(3, 1, 1, 1), sent);
        assertEquals(3, importer.written());
    }

    @Test
    void anOutageShrinksNothingAndEndsItsPatience() throws InterruptedException {
        Importer importer = importer(Duration.ofMillis(300), events -> DOWN);
        add(importer, 1000, 1);
        assertThrows(OutcomeUnknownException.class, importer::finish);
        assertEquals(List.of(1000), sent.stream().distinct().toList());
    }

    @Test
    void aPauseOfItsCallerSpendsNoPatience() throws InterruptedException {
        Duration patience = Duration.ofSeconds(2);
        Importer importer = importer(patience, events -> sent.size() <= 2 ? DOWN : stored(events));
        while (sent.size() < 2) {
            add(importer, 1, sent.isEmpty() ? 1 << 19 : 1);
            Thread.sleep(sent.isEmpty() ? 0 : 20);
        }
        Thread.sleep(patience.toMillis());
        importer.finish();
        assertEquals(added, importer.written());
    }

    @Test
    void fewAppendsAreUnderWayWhileEachIsSlow() throws InterruptedException {
        AtomicInteger underWay = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        Importer importer = over((request, onReply) -> {
            most.accumulateAndGet(underWay.incrementAndGet(), Math::max);
            CompletableFuture.delayedExecutor(1100, TimeUnit.MILLISECONDS).execute(() -> {
                underWay.decrementAndGet();
                onReply.accept(stored(1));
            });
        }, Duration.ofMinutes(1));
        for (int stream = 1; stream <= 5; stream++) {
            importer.add(stream, "t", "s" + stream, Event.binary("e", "", new byte[1_000_000]));
        }
        importer.finish();
        assertTrue(most.get() <= 2, most + " at once");
    }

    @Test
    void aLinkThatCarriesHalfAMegabyteWithinADeadlineIsEnough() throws InterruptedException {
        AtomicInteger underWay = new AtomicInteger();
        Importer importer = over((request, onReply) -> {
            int events = ((Request.Append) request).events().size();
            boolean fits = underWay.addAndGet(events) <= 10;
            CompletableFuture.delayedExecutor(1100, TimeUnit.MILLISECONDS).execute(() -> {
                underWay.addAndGet(-events);
                onReply.accept(fits ? stored(events) : Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the link is full"));
            });
        }, Duration.ZERO);
        for (int event = 1; event <= 20; event++) {
            importer.add(event, "t", "s", Event.binary("e" + event, "", new byte[50_000]));
        }
        importer.finish();
        assertEquals(20, importer.written());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void itNeitherGoesOnNorEndsWellAfterARecovery(int laterEvents) throws InterruptedException {
        Importer importer = importer(Duration.ofMinutes(1), ImporterTest::stored);
        add(importer, 10, 1);
        importer.flush();
        history++;
        add(importer, laterEvents, 1);
        assertEquals(ErrorCode.LOST_IN_RESTORE, assertThrows(HawserException.class, importer::finish).code());
        assertEquals(List.of(10), sent);
    }

    @ParameterizedTest
    @EnumSource(names = {"FROZEN", "FORBIDDEN", "UNAUTHENTICATED", "ID_CONFLICT"})
    void aRefusalAfterAnUnknownOutcomeIsDefiniteOnlyIfEveryTryGetsIt(ErrorCode code) throws InterruptedException {
        Importer importer = importer(Duration.ofMinutes(1),
                events -> Reply.Failure.of(sent.size() == 1 ? ErrorCode.OUTCOME_UNKNOWN : code, "no"));
        add(importer, 10, 1);
        assertEquals(code == ErrorCode.ID_CONFLICT ? Importer.RefusedException.class : OutcomeUnknownException.class,
                assertThrows(RuntimeException.class, importer::finish).getClass());
    }

    @Test
    void aFlushKeepsToItsTimeWhileARefusalWaitsForAShard() throws InterruptedException {
        Importer importer = importer(Duration.ofDays(1), events -> {
            silent = true;
            return Reply.Failure.of(ErrorCode.FROZEN, "frozen");
        });
        add(importer, 1, 1);
        for (int turn = 0; turn < 3; turn++) {
            assertFalse(importer.flush(Duration.ofMillis(200)));
        }
        silent = false;
        assertThrows(Importer.RefusedException.class, importer::flush);
    }

    @Test
    void itDoesNotEndWellAfterARecoveryOfTheDirectory() throws InterruptedException {
        Importer importer = importer(Duration.ofMinutes(1), ImporterTest::stored);
        add(importer, 10, 1);
        importer.flush();
        directory++;
        assertEquals(ErrorCode.LOST_IN_RESTORE, assertThrows(HawserException.class, importer::finish).code());
    }

    @Test
    void aNodeThatHasYetToHearOfTheUpgradeReportsNoLossAndConfirmsNothing() throws InterruptedException {
        Importer importer = importer(Duration.ZERO, ImporterTest::stored);
        add(importer, 10, 1);
        importer.flush();
        guards = false;
        assertThrows(OutcomeUnknownException.class, importer::finish);
        guards = true;
        importer.finish();
        history++;
        assertEquals(ErrorCode.LOST_IN_RESTORE, assertThrows(HawserException.class, importer::finish).code());
    }

    /** The third event is stored already, and the tenant is unfrozen after its first refusal. */
    @Test
    void noSkippedEventIsOvertakenIfItsRefusalCanBeLifted() throws InterruptedException {
        List<String> skipped = new ArrayList<>();
        Importer importer = over((request, onReply) -> {
            Request.Append append = (Request.Append) request;
            assertNull(Limits.check(append));
            if (append.events().stream().allMatch(event -> event.id().equals("e3"))) {
                onReply.accept(stored(0));
            } else if (skipped.isEmpty() || append.expectedVersion() != Request.Append.ANY_VERSION) {
                onReply.accept(
                        Reply.Failure.of(skipped.isEmpty() ? ErrorCode.FROZEN : ErrorCode.VERSION_CONFLICT, "no"));
            } else {
                onReply.accept(stored(append.events().size()));
            }
        }, Duration.ZERO).skipping(refusal -> skipped.add(refusal.number() + " " + refusal.failure().code().code()));
        for (int events : List.of(3, 1)) {
            add(importer, events, 1);
            importer.flush();
        }
        assertEquals(List.of("1 frozen", "2 frozen", "4 frozen"), skipped);
        assertEquals(0, importer.written());
    }

    @Test
    void theTextOfTheWidestGuardFitsARequest() {
        HistoryGuard guard = new HistoryGuard((request, onReply) -> onReply.accept(new Reply.History(-7, -7, true,
                List.of(new Part(-1 - ((Request.History) request).shard() % 512, 10_000_000_000L)))), "key", false);
        guard.learn(IntStream.range(0, 4096).boxed().toList()).join();
        assertTrue(guard.text().length() < 60_000, () -> guard.text().length() + " characters");
        HistoryGuard next = new HistoryGuard((request, onReply) -> {}, "key", false);
        assertTrue(next.resume(guard.text()));
        assertEquals(guard.reliances(), next.reliances());
    }

    @Test
    void moreRestartsThanALogListsAreNotCalledAPutBack() throws InterruptedException {
        Importer importer = importer(Duration.ofMinutes(1), ImporterTest::stored);
        parts = List.of(new Part(history, 50));
        add(importer, 10, 1);
        importer.flush();
        parts = IntStream.range(100, 116).mapToObj(start -> new Part(start, start)).toList();
        assertEquals(HistoryGuard.TOO_MANY_RESTARTS, assertThrows(HawserException.class, importer::finish).failure());
        parts = IntStream.range(10, 26).mapToObj(start -> new Part(start, start)).toList();
        assertTrue(assertThrows(HawserException.class, importer::finish).getMessage().contains("has been put back"));
    }

    @Test
    void aQuestionWhoseSendingThrewIsAskedAgain() {
        silent = true;
        HistoryGuard guard = new HistoryGuard((request, onReply) -> {
            if (silent) {
                throw new IllegalStateException("no way to send");
            }
            onReply.accept(new Reply.History(history, directory, guards));
        }, "key", false);
        assertTrue(guard.learn(List.of(0)).isCompletedExceptionally());
        silent = false;
        assertTrue(guard.learn(List.of(0)).isDone());
        assertEquals(1, guard.reliances().size());
    }

    private Importer importer(Duration patience, IntFunction<Reply> answer) {
        return over((request, onReply) -> {
            sent.add(((Request.Append) request).events().size());
            onReply.accept(answer.apply(sent.get(sent.size() - 1)));
        }, patience);
    }

    /** Of a cluster with one shard. */
    private Importer over(BiConsumer<Request, Consumer<Reply>> writes, Duration patience) {
        return new Importer(new HistoryGuard((request, onReply) -> {
            if (!(request instanceof Request.Write write)) {
                onReply.accept(request instanceof Request.Locate
                        ? new Reply.Located(new ShardRange(0, 1, 1))
                        : silent
                                ? DOWN
                                : new Reply.History(history, directory, guards,
                                        parts.isEmpty() ? List.of(new Part(history, 0)) : parts));
            } else if (write.guard().isNone() || write.guard().history() == history) {
                writes.accept(request, onReply);
            } else {
                onReply.accept(Reply.Failure.ofAnotherHistory(0));
            }
        }, "key", false), patience);
    }

    private static Reply stored(int events) {
        return new Reply.Appended(1, "", events);
    }

    private void add(Importer importer, int events, int bytes) throws InterruptedException {
        for (int i = 0; i < events; i++) {
            importer.add(++added, "t", "s", Event.binary("e" + added, "", new byte[bytes]));
        }
    }
}
