package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.archive.purge.Purge;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.SimulatedFeeds;
import dev.hawser.client.feed.Worker;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The client's pages, followers and workers, against {@link FeedModel}. Filters, limits, packed entries, removals, trims, purges and a recovery are random. */
class ReadersTest {
    private static final String TENANT = "wide";
    private static final int SHARDS = 3;
    private static final List<String> STREAMS = Stream.of("keep-", "temp-")
            .flatMap(prefix -> IntStream.range(0, 9).mapToObj(i -> prefix + i)).toList();

    @Test
    void everyReaderGetsEachEventOnceOrIsToldWhyNot() {
        Stage.play(Integer.getInteger("plays", 4), Shape.plain(6, 3, SHARDS), s -> new Play(s).run());
    }

    private static final class Play {
        private final Stage s;
        private final Dice dice;
        private final SimulatedFeeds direct;
        private final List<Reader> readers = new ArrayList<>();
        private final List<String> open = new ArrayList<>(STREAMS);
        /** Their calls run the simulation until they return. */
        private Feeds blocking;
        private Feeds following;
        private String eraser;
        private int events;
        private long cut;

        Play(Stage s) {
            this.s = s;
            dice = s.world.dice;
            direct = new SimulatedFeeds(s.world, Runnable::run);
        }

        void run() {
            begin();
            work(12, true);
            purgeAtTimes();
            s.c.kill();
            work(dice.nextInt(1, 5), false);
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.world.localRetentionBytes = 1;
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            RecoveryRecord record = s.acceptLoss(0);
            s.world.history.acceptLoss(0, record.from().index());
            cut = record.forks().getLast().shared();
            readers.forEach(Reader::recovered);
            s.commit();
            work(12, true);
            purgeAtTimes();
            s.run(10 * SECOND);
            for (Reader reader : readers) {
                for (int step = 0; step < 2000 && !reader.model.missing(reader.model.committed()).isEmpty(); step++) {
                    reader.step();
                }
                assertEquals(List.of(), reader.model.missing(reader.model.committed()),
                        reader.getClass().getSimpleName() + " of " + reader.scope + " is stuck");
                reader.stop();
            }
        }

        private void purgeAtTimes() {
            if (dice.oneIn(2)) {
                PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {});
            }
        }

        /** Only shard 0 is on A, B and C, which lose it. */
        private void begin() {
            IntStream.of(DIRECTORY, 1, 2)
                    .forEach(shard -> s.operator.move(shard, Stage.ids(s.d, s.e, s.nodes.get(5))));
            s.recover();
            // They take a request that is sent to a second node for another request.
            s.endChecks();
            new Archivist(s.world, s.operator).setArchive();
            s.operator.createTenant(TENANT, SHARDS, _ -> s.operator.issueEraser(TENANT, key -> eraser = key));
            s.until("the key exists", () -> eraser != null);
            s.run(SECOND);
            assertNull(new Removing(s).order(new Change.SetRetention(TENANT, dice.pick(List.of("temp-", "")), 8)));
            String key = s.world.keys.adminKey();
            blocking = direct.over(request -> CompletableFuture.completedFuture(await(send(request))), key);
            following = new SimulatedFeeds(s.world, task -> s.world.scheduler.after(0, task)).over(this::send, key);
            for (int i = 0; i < 5; i++) {
                readers.addAll(List.of(new Pager(), new Pager(), new Following(), new Workers("group-" + i)));
            }
        }

        private void work(int rounds, boolean erases) {
            for (int round = 0; round < rounds; round++) {
                IntStream.range(0, 3).forEach(_ -> append());
                if (erases && dice.oneIn(3)) {
                    String stream = open.remove(dice.nextInt(open.size()));
                    assertInstanceOf(Reply.Erased.class, await(send(Passes.sign(
                            new Request.Erase(eraser, TENANT, stream), s.world.cluster().toString(),
                            s.world.trueMillis()))));
                }
                s.run(dice.among(10, 300, 2000) * MILLI);
                readers.forEach(reader -> IntStream.range(0, dice.among(0, 1, 1, 4)).forEach(_ -> reader.step()));
            }
        }

        private void append() {
            int shard = dice.nextInt(SHARDS);
            List<String> streams = open.stream().filter(stream -> shardOf(stream) == shard).toList();
            if (!streams.isEmpty()) {
                List<StreamAppend> appends = IntStream.range(0, dice.among(1, 3, 6))
                        .mapToObj(_ -> new StreamAppend(dice.pick(streams), IntStream.range(0, dice.among(1, 2, 4))
                                .mapToObj(_ -> Event.json("e" + ++events, dice.oneIn(2) ? "Paid" : "Viewed", "1")
                                        .withOccurredAt(Instant.ofEpochSecond(dice.nextInt(4))))
                                .toList()))
                        .toList();
                assertInstanceOf(Reply.Batch.class,
                        await(send(new Request.Batch(s.world.keys.adminKey(), TENANT, appends))));
            }
        }

        private int shardOf(String stream) {
            return s.world.history.directory().tenant(TENANT).shards().shardOf(stream);
        }

        /** To one node after another until one answers, as a client does. */
        private CompletableFuture<Reply> send(Request request) {
            CompletableFuture<Reply> result = new CompletableFuture<>();
            send(request, result);
            return result;
        }

        private void send(Request request, CompletableFuture<Reply> result) {
            var call = s.world.call(dice.pick(s.network.running()), request, reply -> {
                if (reply instanceof Reply.Failure failure
                        && (failure.code().isPassing() || failure.code() == ErrorCode.MISROUTED)) {
                    s.world.scheduler.after(failure.code().isPassing() ? 50 * MILLI : 0, () -> send(request, result));
                } else {
                    result.complete(reply);
                }
            });
            s.world.scheduler.after(10 * SECOND, () -> {
                if (call.reply() == null) {
                    send(request, result);
                }
            });
        }

        private <T> T await(CompletableFuture<T> future) {
            s.until("the call ends", future::isDone);
            try {
                return future.join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof HawserException refusal ? refusal : e;
            }
        }

        private FeedScope anyScope() {
            Supplier<Instant> early = () -> dice.oneIn(2) ? Instant.ofEpochSecond(dice.nextInt(3)) : null;
            return new FeedScope(dice.oneIn(5) ? null : TENANT, null, dice.oneIn(3) ? Set.of("Paid") : Set.of())
                    .withFilter(new FeedFilter(dice.pick(List.of("", "", "", "keep-", "temp-", "temp-1")), early.get(),
                            dice.oneIn(3) ? Instant.ofEpochSecond(3) : null))
                    .withWholeAppends(dice.oneIn(5));
        }

        private abstract class Reader {
            final FeedModel model = new FeedModel(s.world, anyScope());
            final FeedScope scope = model.scope;
            String cursor;

            void step() {
                try {
                    read();
                } catch (HawserException refusal) {
                    assertEquals(ErrorCode.LOST_IN_RESTORE, refusal.code(), refusal.getMessage());
                    acceptLoss();
                }
            }

            abstract void read();

            void acceptLoss() {
                stop();
                model.acceptsLoss(cut);
                cursor = blocking.acceptLoss(scope, cursor);
            }

            /** Handles the batch, or only a part of it. Returns whether that was all. */
            boolean take(FeedBatch batch) {
                int size = batch.events().size();
                int count = size > 1 && dice.oneIn(3) ? dice.nextInt(1, size) : size;
                model.gets(batch.events().subList(0, count), batch.gaps());
                cursor = count == size ? batch.cursor() : batch.cursorAfter(count - 1);
                return count == size;
            }

            void stop() {}

            void recovered() {}
        }

        private final class Pager extends Reader {
            @Override
            void read() {
                List<StoredEvent> due = model.committed();
                Set<StoredEvent> removed = model.removed();
                int limit = dice.among(1, 2, 5, 100);
                FeedBatch page = blocking.page(scope, cursor, limit);
                assertTrue(page.events().stream().noneMatch(removed::contains), scope + " gives a removed event");
                assertTrue(scope.wholeAppends()
                        ? page.events().isEmpty() || page.endsAppend(page.events().size() - 1)
                        : page.events().size() <= limit, scope + " ends its page in the wrong place");
                if (take(page) && !page.more()) {
                    assertEquals(List.of(), model.missing(due), scope + " says that it has no more");
                }
            }
        }

        private final class Following extends Reader {
            private Follower follower;

            @Override
            void read() {
                follower = follower != null ? follower : await(following.followAsync(scope, cursor));
                FeedBatch batch = await(follower.nextAsync(Duration.ofMillis(50)));
                // What it had fetched before the recovery may still come.
                List<StoredEvent> committed = model.committed();
                if (!committed.containsAll(batch.events()) || !take(batch)) {
                    stop();
                }
            }

            @Override
            void stop() {
                if (follower != null) {
                    follower.close();
                    follower = null;
                }
            }
        }

        /** Each step is a new worker from a ticket, as over HTTP. Some die, some leave, and some only pause. */
        private final class Workers extends Reader {
            private final Group group;
            private final String[] tickets = new String[2];
            private final List<Set<StoredEvent>> handled = List.of(new HashSet<>(), new HashSet<>());
            private int which;

            Workers(String name) {
                group = Group.of(TENANT, name).withScope(scope).withLimit(dice.among(1, 3, 100));
            }

            @Override
            void read() {
                which = dice.nextInt(tickets.length);
                if (tickets[which] == null) {
                    handled.get(which).clear();
                }
                Worker worker = direct.resume(blocking, group, tickets[which]);
                worker.save();
                FeedBatch batch = worker.next(Duration.ZERO);
                model.gets(batch.events(), batch.gaps(), handled.get(which));
                boolean dies = dice.oneIn(20);
                if (dies || !worker.save()) {
                    model.mayRepeat(batch.events());
                }
                tickets[which] = dies ? null : worker.ticket();
                if (!dies && dice.oneIn(10)) {
                    worker.close();
                    tickets[which] = null;
                }
                s.run(dice.among(10, 10, 10, 2000) * MILLI);
            }

            @Override
            void acceptLoss() {
                model.acceptsLoss(cut);
                handled.forEach(Set::clear);
                blocking.positions(TENANT).acceptLoss(group.name());
                // A worker whose group's creation is lost must join anew.
                tickets[which] = dice.oneIn(2) ? null : tickets[which];
            }

            @Override
            void recovered() {
                // Its saves may be among what is lost.
                model.mayRepeatAll();
            }
        }
    }
}
