package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.Events;
import dev.hawser.protocol.group.JoinedSaves;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;

/** Groups over in-memory shards, by a clock that the test moves. */
@Timeout(60)
abstract class GroupFixture {
    static final Group GROUP = Group.of("acme", "mailer");
    static final Group PAID = GROUP.withScope(GROUP.scope().withTypes("Paid"));
    static final int WIDTH = 6;

    final FakeShards shards;
    final List<Event> saves = new ArrayList<>();
    final AtomicLong saveBytesRead = new AtomicLong();
    /** Saves whose outcome was unknown, and which may yet be written. */
    final List<Request.Append> late = new ArrayList<>();
    final Feeds feeds = new Feeds(this::send, "key", "cluster", ForkJoinPool.commonPool());
    final Set<StoredEvent> appended = new HashSet<>();
    final List<StoredEvent> handled = new ArrayList<>();
    long now = 1_000_000;
    boolean losesSaves;
    /** Saves are stored with the ids that an earlier release gave them. */
    boolean namesNoBatch;
    volatile int delayMillis;

    GroupFixture() {
        this(WIDTH);
    }

    GroupFixture(int width) {
        shards = new FakeShards(width);
    }

    Worker join() {
        return feeds.worker(GROUP, () -> now).start();
    }

    void appendEverywhere() {
        shards.range.shards().forEach(shard -> appended.addAll(shards.append("acme", shards.streamOn(shard), 3)));
    }

    void run(int seconds, List<Worker> workers) {
        for (int tick = 0; tick < 4 * seconds; tick++) {
            now += 250;
            workers.forEach(worker -> handled.addAll(worker.next(Duration.ZERO).events()));
        }
    }

    List<StoredEvent> unsaved(Group group) {
        return feeds.page(group.scope(), feeds.positions("acme").load("mailer").cursor(), 1000).events();
    }

    /** Moves the clock. While faulty it also appends, downs a shard, and makes saves go unanswered or land late. */
    void disturb(SplittableRandom random, boolean faulty) {
        now += faulty && random.nextInt(40) == 0 ? 6000 : random.nextInt(700);
        losesSaves = faulty && random.nextInt(6) == 0;
        shards.deadShard = faulty && random.nextInt(8) == 0 ? shards.range.shards().get(random.nextInt(WIDTH)) : -1;
        if (!late.isEmpty() && random.nextBoolean()) {
            write(late.remove(late.size() - 1));
        }
        if (faulty && random.nextInt(3) == 0) {
            shards.append("acme", "s" + random.nextInt(30), 1, "Viewed");
            appended.addAll(shards.append("acme", "s" + random.nextInt(30), random.nextInt(1, 3), "Paid"));
        }
    }

    CompletableFuture<Reply> send(Request request) {
        if (request instanceof Request.Append append) {
            if (losesSaves) {
                late.add(append);
            }
            return CompletableFuture
                    .completedFuture(losesSaves ? Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "lost") : write(append));
        }
        if (request instanceof Request.Read read) {
            int version = read.from() == 0 ? saves.size() : (int) read.from();
            boolean joins = JoinedSaves.isAskedBy(read) && version > 0;
            List<StoredEvent> stored = IntStream.iterate(version, at -> at > 0, at -> at - 1)
                    .limit(joins ? PartialSave.depthOf(saves.get(version - 1).text()) + 1 : read.limit())
                    .mapToObj(at -> new StoredEvent("acme", read.stream(), at, 0, 0, saves.get(at - 1))).toList();
            List<StoredEvent> page = joins
                    ? List.of(
                            Objects.requireNonNull(JoinedSaves.join(stored, new Cursor.Feed("cluster", "acme", null))))
                    : stored;
            saveBytesRead.addAndGet(StoredEvent.dataBytes(page));
            return CompletableFuture.completedFuture(new Reply.Page(page, 0, saves.size(), "", 1));
        }
        return delayMillis == 0
                ? shards.send(request)
                : shards.send(request).thenApplyAsync(reply -> reply,
                        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS));
    }

    Reply write(Request.Append append) {
        Event save = append.events().get(0);
        Event first = saves.stream().filter(old -> old.id().equals(save.id())).findAny().orElse(null);
        if (first != null) {
            return save.repeats(first)
                    ? new Reply.Appended(saves.indexOf(first) + 1, "", 0)
                    : Reply.Failure.of(ErrorCode.ID_CONFLICT, "other content");
        } else if (append.expectedVersion() != saves.size() && append.expectedVersion() != Request.Append.ANY_VERSION) {
            return new Reply.Failure(ErrorCode.VERSION_CONFLICT, "another version", 0, saves.size());
        }
        saves.add(namesNoBatch
                ? new Event("s-" + Events.newId(), save.type(), save.data(), false, save.metadata())
                : save);
        shards.append("acme", append.stream(), 1);
        return new Reply.Appended(saves.size(), "", 1);
    }
}
