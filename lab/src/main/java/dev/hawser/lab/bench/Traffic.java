package dev.hawser.lab.bench;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.proof.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns operations into requests, and has every answer timed and checked. */
final class Traffic {
    /**
     * The reads that follow each acknowledged append.
     *
     * @param each how many, on average
     * @param fresh the share of them that carry no token
     */
    record ReadBack(double each, double fresh) {}

    private final Driver driver;
    private final Streams streams;
    private final Ledger ledger;
    private final Recorder recorder;
    private final Stalls stalls;
    private final ReadBack readBack;
    private final LongSupplier clock;
    private final AtomicLong inFlight = new AtomicLong();

    /** @param clock nanoseconds from the end of the warm-up */
    Traffic(Driver driver, Streams streams, Ledger ledger, Recorder recorder, Stalls stalls, ReadBack readBack,
            LongSupplier clock) {
        this.driver = driver;
        this.streams = streams;
        this.ledger = ledger;
        this.recorder = recorder;
        this.stalls = stalls;
        this.readBack = readBack;
        this.clock = clock;
    }

    void issue(Op op, long due) {
        int stream = due < 0 ? streams.forWarmUp(op.stream()) : op.stream();
        switch (op.kind()) {
            case APPEND, APPEND_IF ->
                append(ledger.begin(stream, op.bytes(), op.kind() == Op.Kind.APPEND_IF), due, true);
            case RETRY -> {
                Ledger.Write last = ledger.lastSent(stream);
                // A trace can begin between an append and its retry.
                append(last == null ? ledger.begin(stream, op.bytes(), false) : last, due, last == null);
            }
            case BATCH, USAGE -> batch(op, due);
            case ATOMIC -> atomic(op, due);
            case READ -> readTail(stream, ledger.lastReceipt(stream), due);
            case READ_FRESH -> readTail(stream, null, due);
            case SCAN -> scan(stream, ledger.lastReceipt(stream), due);
        }
    }

    boolean idle() {
        return inFlight.get() == 0;
    }

    /** Makes the checks that need every answer to be in. */
    void settle() {
        for (int stream = 0; stream < ledger.streamCount(); stream++) {
            judge(stream, "at the end", ledger.settle(stream));
        }
    }

    private void append(Ledger.Write write, long due, boolean first) {
        send(streams.append(write), List.of(write), due, false, first);
    }

    private void batch(Op op, long due) {
        List<Ledger.Write> writes = new ArrayList<>(op.events());
        for (int i = 0; i < op.events(); i++) {
            int stream = streams.workload().sibling(op.stream(), Payloads.mix(op.atNanos() + i));
            writes.add(ledger.begin(due < 0 ? streams.forWarmUp(stream) : stream, op.bytes(), false));
        }
        boolean usage = op.kind() == Op.Kind.USAGE;
        send(streams.batch(writes, usage), writes, due, usage, !usage);
    }

    private void atomic(Op op, long due) {
        int first = due < 0 ? streams.forWarmUp(op.stream()) : op.stream();
        int shard = streams.shard(first, streams.prefix() + first);
        List<Ledger.Write> writes = IntStream.range(0, streams.workload().siblings())
                .map(step -> streams.workload().sibling(first, (long) first + step))
                .filter(stream -> streams.shard(stream, streams.prefix() + stream) == shard).limit(op.events())
                .mapToObj(stream -> ledger.begin(stream, op.bytes(), false)).toList();
        send(streams.atomic(writes), writes, due, false, true);
    }

    /** Each write is one event, and has the append at its own place in the request. */
    private void send(Request.Write request, List<Ledger.Write> writes, long due, boolean usage, boolean read) {
        List<StreamAppend> appends = request.appends();
        int[] shards = new int[writes.size()];
        for (int i = 0; i < shards.length; i++) {
            shards[i] = streams.shard(writes.get(i).stream, appends.get(i).stream());
            stalls.sent(shards[i], due);
        }
        inFlight.incrementAndGet();
        driver.send(request, reply -> {
            long now = clock.getAsLong();
            for (int i = 0; i < shards.length; i++) {
                Ledger.Write write = writes.get(i);
                Reply result = switch (reply) {
                    case Reply.Batch batch -> batch.results().get(i);
                    case Reply.Atomic all ->
                        new Reply.Appended(all.versions().get(i), all.token(), all.duplicate() ? 0 : 1);
                    default -> reply;
                };
                recorder.append(due, now, result, usage);
                if (result instanceof Reply.Appended appended) {
                    stalls.ended(shards[i], now, true);
                    judge(write.stream, "append", ledger.acknowledged(write, appended));
                    if (read && readBack.each() > 0) {
                        readBack(write.stream, appends.get(i), appended, due, now);
                    }
                } else if (result instanceof Reply.Failure failure) {
                    stalls.ended(shards[i], now, failure.code() == ErrorCode.VERSION_CONFLICT);
                    judge(write.stream, "append", ledger.failed(write, failure));
                }
            }
            if (reply instanceof Reply.Batch batch) {
                checkOrder(writes, batch.results());
            }
            inFlight.decrementAndGet();
        });
    }

    private void checkOrder(List<Ledger.Write> writes, List<Reply> results) {
        Map<Integer, Long> lastVersions = new HashMap<>();
        for (int i = 0; i < writes.size(); i++) {
            long version = results.get(i) instanceof Reply.Appended appended ? appended.version() : Long.MAX_VALUE;
            Long before = lastVersions.put(writes.get(i).stream, version);
            if (before != null && version != Long.MAX_VALUE && version <= before) {
                judge(writes.get(i).stream, "batch", "an append succeeded ahead of an earlier one");
            }
        }
    }

    private void readBack(int stream, StreamAppend append, Reply.Appended appended, long due, long sentAt) {
        RandomGenerator random = ThreadLocalRandom.current();
        for (int left = (int) (readBack.each() + random.nextDouble()); left > 0; left--) {
            boolean fresh = random.nextDouble() < readBack.fresh();
            long least = fresh ? ledger.newest(stream) : appended.version();
            Request.Read request = streams.read(stream, appended.version(), 1,
                    false, fresh ? null : appended.token());
            read(stream, request, least, due, sentAt,
                    page -> page.events().size() == 1 && page.events().getFirst().version() == appended.version()
                            && page.events().getFirst().event().equals(append.events().getFirst()));
        }
    }

    private void readTail(int stream, Ledger.@Nullable Receipt receipt, long due) {
        long least = receipt == null ? ledger.newest(stream) : receipt.version();
        read(stream, streams.read(stream, 0, 1, true, receipt == null ? null : receipt.token()), least, due, due,
                page -> {
                    if (page.events().size() != 1) {
                        return page.events().isEmpty() && page.head() == 0;
                    }
                    StoredEvent tail = page.events().getFirst();
                    int sequence = streams.payloads().sequenceOf(stream, tail.event());
                    return sequence > 0 && tail.version() == page.head() && agrees(receipt, sequence, tail.version());
                });
    }

    private void read(int stream, Request.Read request, long least, long due, long sentAt,
            Predicate<Reply.Page> right) {
        inFlight.incrementAndGet();
        driver.send(request, reply -> {
            recorder.read(due, clock.getAsLong() - sentAt, reply);
            if (reply instanceof Reply.Page page) {
                String problem = ledger.saw(stream, least, page.head());
                if (problem != null || !right.test(page)) {
                    judge(stream, "read at node " + page.servedBy(),
                            Objects.requireNonNullElse(problem, "not the event that was written"));
                }
            } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.BAD_TOKEN) {
                judge(stream, "read", "an acknowledged append's token was refused");
            }
            inFlight.decrementAndGet();
        });
    }

    private void scan(int stream, Ledger.@Nullable Receipt receipt, long due) {
        long least = receipt == null ? ledger.newest(stream) : receipt.version();
        Ledger.Recount repeats = ledger.new Recount(stream);
        inFlight.incrementAndGet();
        new Scan(driver, streams, stream,
                (sequence, version) -> agrees(receipt, sequence, version)
                        ? repeats.add(sequence, version)
                        : "version " + version + " is not the event that was acknowledged",
                (last, problem) -> {
                    recorder.scan(due, clock.getAsLong() - due, last);
                    judge(stream, "scan", problem == null && last instanceof Reply.Page page
                            ? ledger.saw(stream, least, page.head())
                            : problem);
                    inFlight.decrementAndGet();
                }).start(receipt == null ? null : receipt.token());
    }

    private static boolean agrees(Ledger.@Nullable Receipt receipt, int sequence, long version) {
        return receipt == null || (receipt.sequence() == sequence) == (receipt.version() == version);
    }

    private void judge(int stream, String where, @Nullable String problem) {
        if (problem != null) {
            recorder.wrong(streams.describe(stream) + ": " + where + ": " + problem);
        }
    }
}
