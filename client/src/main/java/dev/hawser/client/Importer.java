package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.wire.WireReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Appends many events, each stream's in the order given, as fast as the cluster takes them. For one thread.
 *
 * <p>It keeps no state of its own: the events' ids make it safe to give the same events again, from the start. A stream
 * has one append under way at a time, which takes all of its events that have gathered. Small appends share batches.
 * It does not go on past a restore or a recovery, which may have lost what it stored.
 */
public final class Importer {
    /** An event that cannot be stored. All that were added before it are; none of its stream that came after it is. */
    public static final class RefusedException extends RuntimeException {
        private final long number;
        private final transient Reply.Failure failure;

        private RefusedException(long number, Reply.Failure failure) {
            super(failure.message());
            this.number = number;
            this.failure = failure;
        }

        /** The one that it was added with. */
        public long number() {
            return number;
        }

        public Reply.Failure failure() {
            return failure;
        }
    }

    /** Nothing is sent until half of this has gathered, so that appends are large even if streams are interleaved. */
    private static final long BUFFER_BYTES = 48 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 256;
    /** Well within one tenant's share of a node, so that the import is not refused, and leaves room for live traffic. */
    private static final long SENT_BYTES = 6 << 20;
    private static final int APPEND_OVERHEAD_BYTES = 2 << 10;
    private static final long PAUSE_MILLIS = 100;
    private static final int SHRINK = 8;
    /** A tenant's appends of at most this weight, and so of few events, share batches that keep to an append's limits. */
    private static final int SMALL_BYTES = 6 << 10;
    private static final int BATCH_APPENDS = 60;
    /** An append that expects it is a duplicate or a conflict. */
    private static final long NO_SUCH_VERSION = WireReader.MAX_NUMBER - 1;
    /** Refusals that every try of an event gets, whenever it arrives. */
    private static final Set<ErrorCode> FINAL = Set.of(ErrorCode.ID_CONFLICT, ErrorCode.ERASED, ErrorCode.BAD_REQUEST,
            ErrorCode.TOO_LARGE);

    private record Numbered(long number, Event event) {}

    private record Name(String tenant, String stream) {}

    private record Sent(Lane lane, List<Event> events, long bytes) {}

    private record Answer(List<Sent> appends, Reply reply) {}

    /** One stream's events that are not known to be stored. It is either ready, or has an append under way. */
    private static final class Lane {
        final Name name;
        final ArrayDeque<Numbered> waiting = new ArrayDeque<>(1);
        int mostEvents = Limits.APPEND_EVENTS;
        /** How many of the first that wait were in an append that ended as unknown. */
        int inDoubt;

        Lane(Name name) {
            this.name = name;
        }
    }

    private final HistoryGuard guard;
    private final Runnable requireMayBlock;
    private final UnaryOperator<Event> keep;
    private final long patienceNanos;
    private final Map<Name, Lane> lanes = new HashMap<>();
    /** The refusals of the streams that it only searches for repeats. */
    private final Map<Name, Reply.Failure> barred = new HashMap<>();
    private final ArrayDeque<Lane> ready = new ArrayDeque<>();
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    private final LinkWindow window = new LinkWindow();
    private Runnable onProgress = () -> {};
    /** Off once a batch has failed as a whole before any has been answered, as it does below level 4. */
    private boolean batches = true;
    private boolean batchAnswered;
    private long bufferedBytes;
    private long sentBytes;
    private long written;
    private long skipped;
    /** How long it has waited since the first setback, if nothing was stored since. Its caller's own pauses do not count. */
    private OptionalLong stuckNanos = OptionalLong.empty();
    private @Nullable RefusedException refused;
    /** Whether an earlier try may have stored the refused event, and some after it. */
    private boolean refusedInDoubt;
    private @Nullable CompletableFuture<Void> confirmation;
    private @Nullable Consumer<RefusedException> skipper;
    private Reply.@Nullable Failure lastSetback;

    /** @param patience how long to go on trying while nothing can be stored, as in an outage */
    public Importer(HawserClient client, Duration patience) {
        this(new HistoryGuard(client, false), client.scheduler()::requireMayBlock, Snapshots::of, patience);
    }

    /** Goes on from other importers that had this guard. Its events are not copied, so their arrays must not change. */
    public Importer(HistoryGuard guard, Duration patience) {
        this(guard, () -> {}, UnaryOperator.identity(), patience);
    }

    private Importer(HistoryGuard guard, Runnable requireMayBlock, UnaryOperator<Event> keep, Duration patience) {
        this.guard = guard;
        this.requireMayBlock = requireMayBlock;
        this.keep = keep;
        patienceNanos = patience.toNanos();
    }

    /** Sends each append alone. That is slower, but verifiers from before level 4 can read the entries. Call it first. */
    public Importer withoutBatches() {
        batches = false;
        return this;
    }

    /**
     * Leaves out each event that the cluster refuses, and goes on. After a refusal that can be lifted, such as a freeze, it writes no more
     * to that stream, or a second run would store the refused event behind later ones. The listener runs on the caller's thread, and may throw.
     */
    public Importer skipping(Consumer<RefusedException> listener) {
        skipper = listener;
        return this;
    }

    /** Why it last had to send an append again, or null if it never had to. */
    public Reply.@Nullable Failure lastSetback() {
        return lastSetback;
    }

    /** Whether another event can be added without a wait. */
    public boolean hasRoom() {
        return bufferedBytes < BUFFER_BYTES / 2;
    }

    /** Runs on the caller's thread after each append that is stored. */
    public void onProgress(Runnable listener) {
        onProgress = listener;
    }

    /** The events that this importer is known to have added. */
    public long written() {
        return written;
    }

    /** Those that were there already, perhaps from an attempt of its own that got no answer. */
    public long skipped() {
        return skipped;
    }

    /**
     * Queues a copy of an event, and waits while the queue is full. It throws as {@link #finish()} does.
     *
     * @param number names the event in a refusal, as a line number does. It must rise.
     */
    public void add(long number, String tenant, String stream, Event event) throws InterruptedException {
        String problem = Checks.jsonProblem(List.of(event));
        if (problem == null) {
            addParsed(number, tenant, stream, event);
        } else {
            stopAt(number, Reply.Failure.of(ErrorCode.BAD_REQUEST, problem));
        }
    }

    /** As {@link #add}, for a caller that has itself parsed the event's JSON. */
    public void addParsed(long number, String tenant, String stream, Event event) throws InterruptedException {
        requireMayBlock.run();
        lanes.computeIfAbsent(new Name(tenant, stream), name -> {
            ready.add(new Lane(name));
            return ready.getLast();
        }).waiting.add(new Numbered(number, keep.apply(event)));
        bufferedBytes += weight(event);
        if (bufferedBytes >= BUFFER_BYTES / 2) {
            for (Answer answer; (answer = answers.poll()) != null;) {
                take(answer);
            }
            send();
            while (bufferedBytes >= BUFFER_BYTES && refused == null) {
                awaitAnswer(Long.MAX_VALUE);
                send();
            }
        }
        if (refused != null) {
            finish();
        }
    }

    /** Stores what was added, and throws {@link RefusedException}: this one, unless an earlier event is refused too. */
    public void stopAt(long number, Reply.Failure failure) throws InterruptedException {
        refuse(number, failure, false);
        finish();
    }

    /**
     * Returns once every event is stored, and each shard has confirmed that it has had no restore or recovery meanwhile. Throws
     * {@link RefusedException} for the first event that cannot be stored, {@link OutcomeUnknownException} if its patience runs
     * out or the refused event may be stored already, or a {@link HawserException} with {@code LOST_IN_RESTORE}. After any of them, start again with another importer.
     */
    public void finish() throws InterruptedException {
        flush();
        boolean unused = confirm(Long.MAX_VALUE);
    }

    /** As {@link #finish()}, for a caller that has more to add: it asks the shards for no confirmation. */
    public void flush() throws InterruptedException {
        boolean unused = flush(Duration.ofNanos(Long.MAX_VALUE));
    }

    /** The same, but returns false if that takes longer. What is under way stays so, for the next call. */
    public boolean flush(Duration most) throws InterruptedException {
        requireMayBlock.run();
        long began = System.nanoTime();
        for (send(); sentBytes > 0; send()) {
            long left = most.toNanos() - (System.nanoTime() - began);
            if (left <= 0) {
                return false;
            }
            awaitAnswer(left);
        }
        if (refused != null && confirm(most.toNanos() - (System.nanoTime() - began))) {
            throw stop(refused);
        }
        return refused == null;
    }

    private RuntimeException stop(RefusedException refusal) {
        return refusedInDoubt ? HawserException.of(Outcomes.unknown(refusal.failure)) : refusal;
    }

    /** Returns false if the shards have not all answered in time. */
    private boolean confirm(long mostNanos) throws InterruptedException {
        for (long began = System.nanoTime();; Thread.sleep(PAUSE_MILLIS)) {
            try {
                confirmation = confirmation == null ? guard.confirm() : confirmation;
                confirmation.get(mostNanos - (System.nanoTime() - began), TimeUnit.NANOSECONDS);
                confirmation = null;
                return true;
            } catch (TimeoutException notYet) {
                return false;
            } catch (ExecutionException e) {
                confirmation = null;
                if (!(e.getCause() instanceof HawserException refusal)) {
                    throw new IllegalStateException(e);
                } else if (refusal.code() == ErrorCode.UNAUTHENTICATED && refused != null) {
                    throw stop(refused);
                } else if (!refusal.code().isPassing()) {
                    throw refusal;
                }
                lastSetback = refusal.failure();
                requirePatience(System.nanoTime() - began, refusal.failure());
                if (System.nanoTime() - began >= mostNanos) {
                    return false;
                }
            }
        }
    }

    private void requirePatience(long waitedNanos, Reply.Failure setback) {
        if (waitedNanos >= patienceNanos) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, setback.message()));
        }
    }

    private void awaitAnswer(long mostNanos) throws InterruptedException {
        long began = System.nanoTime();
        Answer answer = answers.poll(mostNanos, TimeUnit.NANOSECONDS);
        if (stuckNanos.isPresent()) {
            stuckNanos = OptionalLong.of(stuckNanos.getAsLong() + System.nanoTime() - began);
        }
        if (answer != null) {
            take(answer);
        }
    }

    private static long weight(Event event) {
        return (long) EVENT_OVERHEAD_BYTES + event.size();
    }

    private void send() {
        Map<String, List<Sent>> small = new HashMap<>();
        while (sentBytes < room() && !ready.isEmpty()) {
            Lane lane = ready.remove();
            List<Event> events = nextAppend(lane);
            if (!events.isEmpty()) {
                long bytes = APPEND_OVERHEAD_BYTES + events.stream().mapToLong(Importer::weight).sum();
                sentBytes += bytes;
                Sent append = new Sent(lane, events, bytes);
                if (batches && bytes <= SMALL_BYTES) {
                    gather(append, small);
                } else {
                    send(List.of(append));
                }
            }
        }
        small.values().forEach(this::send);
    }

    private void gather(Sent append, Map<String, List<Sent>> byTenant) {
        List<Sent> batch = byTenant.computeIfAbsent(append.lane.name.tenant, tenant -> new ArrayList<>());
        batch.add(append);
        if (batch.size() == BATCH_APPENDS) {
            byTenant.remove(append.lane.name.tenant);
            send(batch);
        }
    }

    private void send(List<Sent> appends) {
        Request.Batch batch = new Request.Batch(guard.key(), appends.get(0).lane.name.tenant,
                appends.stream()
                        .map(append -> new StreamAppend(append.lane.name.stream,
                                barred.containsKey(append.lane.name) ? NO_SUCH_VERSION : Request.Append.ANY_VERSION,
                                append.events))
                        .toList());
        long sentAt = System.nanoTime();
        guard.send(batch, reply -> {
            window.ended(sentAt, !(reply instanceof Reply.Failure));
            deliver(new Answer(appends, reply));
        });
    }

    /** From 96 KiB up. The questions that renew a lease queue behind it, so a slow link must carry it in seconds. */
    private long room() {
        return window.scale(SENT_BYTES);
    }

    /** A setback keeps its place among what is sent for a while, which slows the import down. */
    private void deliver(Answer answer) {
        if (resultsOf(answer).stream()
                .anyMatch(result -> result instanceof Reply.Failure failure && failure.code().isPassing())) {
            CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS).execute(() -> answers.add(answer));
        } else {
            answers.add(answer);
        }
    }

    private List<Event> nextAppend(Lane lane) {
        List<Event> events = new ArrayList<>();
        long bytes = 0;
        long mostBytes = Math.min(Limits.APPEND_BYTES, room());
        for (Numbered next : lane.waiting) {
            bytes += next.event.size();
            if ((refused != null && next.number >= refused.number)
                    || (!events.isEmpty() && (events.size() == lane.mostEvents || bytes > mostBytes))) {
                break;
            }
            events.add(next.event);
        }
        return events;
    }

    private static List<Reply> resultsOf(Answer answer) {
        return answer.reply instanceof Reply.Batch batch
                ? batch.results()
                : Collections.nCopies(answer.appends.size(), answer.reply);
    }

    private void take(Answer answer) {
        batchAnswered |= answer.reply instanceof Reply.Batch;
        boolean tryAlone = answer.appends.size() > 1 && !batchAnswered;
        batches &= !tryAlone;
        List<Reply> results = resultsOf(answer);
        for (int i = 0; i < results.size(); i++) {
            Sent append = answer.appends.get(i);
            sentBytes -= append.bytes;
            if (results.get(i) instanceof Reply.Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                append.lane.inDoubt = Math.max(append.lane.inDoubt, append.events.size());
            }
            if (tryAlone) {
                ready.add(append.lane);
            } else {
                take(append.lane, append.events.size(), results.get(i));
            }
        }
    }

    private void take(Lane lane, int events, Reply result) {
        if (result instanceof Reply.Failure failure) {
            onFailure(lane, events, failure);
        } else {
            for (int i = 0; i < events; i++) {
                bufferedBytes -= weight(lane.waiting.remove().event);
            }
            lane.inDoubt = Math.max(0, lane.inDoubt - events);
            int added = ((Reply.Appended) result).written();
            written += added;
            skipped += events - added;
            lane.mostEvents = Math.min(Limits.APPEND_EVENTS, 2 * lane.mostEvents);
            stuckNanos = OptionalLong.empty();
            onProgress.run();
        }
        if (lane.waiting.isEmpty()) {
            lanes.remove(lane.name);
        } else {
            ready.add(lane);
        }
    }

    private void onFailure(Lane lane, int events, Reply.Failure failure) {
        if (failure.code().isPassing()) {
            if (failure.isOfTheArchive() || failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                // Each event that is stored already may take a call to the archive.
                lane.mostEvents = Math.max(1, events / SHRINK);
            }
            stuckNanos = OptionalLong.of(stuckNanos.orElse(0));
            lastSetback = failure;
            requirePatience(stuckNanos.getAsLong(), failure);
        } else if (failure.code() == ErrorCode.LOST_IN_RESTORE) {
            throw HawserException.of(failure);
        } else if (events > 1) {
            // Halving finds the event at fault. It also parts an event from its own repeat, which is then skipped.
            lane.mostEvents = events / 2;
        } else if (skipper != null) {
            Numbered left = lane.waiting.remove();
            bufferedBytes -= weight(left.event);
            lane.mostEvents = 1;
            if (!FINAL.contains(failure.code())) {
                barred.putIfAbsent(lane.name, failure);
            }
            skipper.accept(new RefusedException(left.number,
                    failure.code() == ErrorCode.VERSION_CONFLICT ? barred.getOrDefault(lane.name, failure) : failure));
        } else {
            refuse(lane.waiting.element().number, failure, lane.inDoubt > 0 && !FINAL.contains(failure.code()));
        }
    }

    private void refuse(long number, Reply.Failure failure, boolean inDoubt) {
        if (refused == null || number < refused.number) {
            refusedInDoubt = inDoubt;
            refused = new RefusedException(number, failure);
        }
    }
}
