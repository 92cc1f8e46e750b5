package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.client.VersionConflictException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No reader's place is dropped or replaced in silence. */
class LostPlacesTest extends GroupFixture {
    private final int keeper = shards.range.shardOf(Limits.POSITION_PREFIX + "mailer");
    private final int other = shards.range.shards().stream().filter(id -> id != keeper).findFirst().orElseThrow();
    private final Positions positions = feeds.positions("acme");

    @Override
    CompletableFuture<Reply> send(Request request) {
        return super.send(request instanceof Request.Feed feed && feed.after() == Cursor.END
                ? new Request.Feed(feed.key(), feed.tenant(), feed.stream(), feed.shard(), shards.length(feed.shard()),
                        0, 0)
                : request);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerWhoseJoiningIsLostIsTold(boolean anotherJoins) {
        join().close();
        int kept = shards.length(keeper);
        join().close();
        join().close();
        Worker worker = join();
        append(keeper);
        assertEquals(1, worker.next(Duration.ZERO).events().size());
        assertTrue(worker.save());
        saves.subList(2, saves.size()).clear();
        shards.recover(keeper, kept);
        List<StoredEvent> later = append(keeper);
        if (anotherJoins) {
            join().close();
            join().close();
        }

        int written = saves.size();
        assertLost(worker::save);
        assertLost(() -> worker.next(Duration.ZERO));
        assertEquals(written, saves.size());
        positions.acceptLoss("mailer");
        if (anotherJoins) {
            join().close();
            join().close();
        }
        assertEquals(later, worker.next(Duration.ZERO).events());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneWhoseBatchWasFencedWhileItsShardWasDown(boolean byTicket) {
        Worker first = join();
        append(other);
        assertEquals(1, first.next(Duration.ZERO).events().size());
        shards.deadShard = other;
        assertFalse(first.save());
        Worker worker = byTicket ? feeds.worker(GROUP, () -> now).resume(first.ticket()) : first;
        shards.recover(other, 0);
        shards.deadShard = -1;
        List<StoredEvent> later = append(other);

        assertLost(() -> worker.next(Duration.ZERO));
        positions.acceptLoss("mailer");
        now += 1000;
        assertEquals(later, worker.next(Duration.ZERO).events());
    }

    @Test
    void soIsOneWhoseTakeoverIsLostThoughTheOldOwnerHasPassedItsPlace() {
        Worker one = join();
        Worker two = join();
        run(2, List.of(one, two));
        Worker stalls = one.shards().contains(keeper) ? one : two;
        Worker takes = one.shards().contains(keeper) ? two : one;
        int keptSaves = saves.size();
        int kept = shards.length(keeper);
        append(keeper);
        run(10, List.of(takes));
        assertEquals(1, handled.size());

        saves.subList(keptSaves, saves.size()).clear();
        shards.recover(keeper, kept);
        IntStream.range(0, 10).forEach(i -> append(keeper));
        run(3, List.of(stalls));
        assertLost(takes::save);
    }

    @Test
    void anEvictedWorkerNeedsNoArchiveIfNothingWasLost() {
        Group narrow = GROUP.withScope(FeedScope.ofStream("acme", shards.streamOn(other)));
        Worker evicted = feeds.worker(narrow, () -> now).start();
        append(other);
        run(2, List.of(evicted));
        append(other);
        try (Worker takes = feeds.worker(narrow, () -> now).start()) {
            run(10, List.of(takes));
        }
        assertEquals(2, handled.size());
        shards.unreachableBefore = 2;
        assertEquals(append(other), evicted.next(Duration.ofSeconds(20)).events());
    }

    @Test
    void aGroupThatMayHaveBeenLostDoesNotBeginAtTheEndAgain() {
        append(keeper);
        Group fromEnd = GROUP.startingAtEnd().withScope(FeedScope.ofStream("acme", shards.streamOn(keeper)));
        feeds.join(fromEnd).close();
        saves.clear();
        shards.recover(keeper, 1);
        assertEquals(feeds.end(fromEnd.scope()), positions.startAtEnd("mailer", fromEnd.scope(), false));
        List<StoredEvent> later = append(keeper);

        assertLost(() -> feeds.join(fromEnd));
        assertEquals(later,
                feeds.page(fromEnd.scope(), positions.startAtEnd("mailer", fromEnd.scope(), true), 10).events());
        positions.reset("mailer", feeds.end(fromEnd.scope()));
        assertTrue(feeds.join(fromEnd).next(Duration.ZERO).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aSaveThatArrivesLateDoesNotUndoAReset(boolean readerHasMovedOn, boolean namesVersion) {
        append(other);
        String cursor = feeds.page(GROUP.scope(), null, 10).cursor();
        losesSaves = true;
        assertThrows(OutcomeUnknownException.class, () -> positions.save("mailer", cursor));
        losesSaves = false;
        append(other);
        String next = readerHasMovedOn ? feeds.page(GROUP.scope(), cursor, 10).cursor() : cursor;
        assertThrows(VersionConflictException.class, () -> positions.save("mailer", next, 7));
        positions.save("mailer", next, namesVersion ? positions.load("mailer").version() : Request.Append.ANY_VERSION);
        assertEquals(next, positions.load("mailer").cursor());
        new Feeds(this::send, "key", "cluster", ForkJoinPool.commonPool()).positions("acme").reset("mailer", false);

        write(late.get(0));
        assertEquals(2, unsaved(GROUP).size());
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
    void theSaveAfterAnUnknownOneAndAResetIsStoredAsItIs(boolean arrived, int replayed) {
        append(other);
        append(other);
        positions.save("mailer", feeds.beginning(GROUP.scope()));
        losesSaves = true;
        assertThrows(OutcomeUnknownException.class,
                () -> positions.save("mailer", feeds.page(GROUP.scope(), null, 2).cursor()));
        losesSaves = false;
        if (arrived) {
            write(late.get(0));
        }
        new Feeds(this::send, "key", "cluster", ForkJoinPool.commonPool()).positions("acme").reset("mailer", false);

        String cursor = feeds.page(GROUP.scope(), positions.load("mailer").cursor(), replayed).cursor();
        int written = saves.size();
        assertEquals(new Positions.Saved(cursor, written + 1), positions.save("mailer", cursor));
        write(late.get(0));
        assertEquals(2 - replayed, unsaved(GROUP).size());
    }

    private List<StoredEvent> append(int shard) {
        return shards.append("acme", shards.streamOn(shard), 1);
    }

    private static void assertLost(Executable call) {
        assertEquals(ErrorCode.LOST_IN_RESTORE, assertThrows(HawserException.class, call).code());
    }
}
