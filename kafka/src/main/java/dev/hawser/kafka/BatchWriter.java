package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.client.HistoryGuard;
import dev.hawser.client.Importer;
import dev.hawser.kafka.RecordMapper.Write;
import dev.hawser.kafka.TopicClaims.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Stores one batch of records, each stream's in order, a little at a time, and finds those that cannot be stored. */
final class BatchWriter {
    /** A record that is itself at fault. */
    record BadRecord(Delivered source, String cause) {
        DataException error() {
            return new DataException(
                    "Hawser cannot store the record at offset " + source.offset() + " of " + source.partition() + ": "
                            + cause);
        }
    }

    private record Numbered(int place, Write write, CompletableFuture<Verdict> claim) {}

    private static final String CONDEMNED = "an earlier task found it bad, and logged why. To have it judged again, move the connector's offsets back";

    private final RecordMapper mapper;
    private final Importer importer;
    private final boolean tolerant;
    private final List<Numbered> writes = new ArrayList<>();
    /** By their places in the batch. */
    private final SortedMap<Integer, BadRecord> bad = new TreeMap<>();
    private int added;

    /** @param tolerant whether to go on past a bad record */
    BatchWriter(List<Delivered> records, Predicate<Delivered> isCondemned, RecordMapper mapper, TopicClaims claims,
            HistoryGuard guard, boolean tolerant) {
        this.mapper = mapper;
        this.tolerant = tolerant;
        importer = new Importer(guard, Duration.ofNanos(Long.MAX_VALUE));
        if (tolerant) {
            importer.skipping(refusal -> blame((int) refusal.number(), refusal.failure()));
        }
        claims.forgetPassing();
        for (int i = 0; i < records.size() && (tolerant || bad.isEmpty()); i++) {
            try {
                Write write = mapper.map(records.get(i));
                if (isCondemned.test(records.get(i))) {
                    throw new DataException(CONDEMNED);
                }
                writes.add(new Numbered(i, write, claims.ask(mapper.claim(write))));
            } catch (DataException e) {
                bad.put(i, new BadRecord(records.get(i), String.valueOf(e.getMessage())));
            }
        }
    }

    /** Works for about so long at most, and returns whether every record is now stored or bad. */
    boolean advance(Duration most) throws InterruptedException {
        long began = System.nanoTime();
        try {
            do {
                for (; added < writes.size() && importer.hasRoom(); added++) {
                    add(writes.get(added).claim.get(most.toNanos() - (System.nanoTime() - began),
                            TimeUnit.NANOSECONDS));
                }
                if (!importer.flush(most.minusNanos(System.nanoTime() - began))) {
                    return false;
                }
            } while (added < writes.size());
        } catch (Importer.RefusedException refusal) {
            blame((int) refusal.number(), refusal.failure());
        } catch (TimeoutException notYet) {
            return false;
        } catch (ExecutionException e) {
            throw new ConnectException(e);
        }
        return true;
    }

    private void add(Verdict verdict) throws InterruptedException {
        Write write = writes.get(added).write;
        Reply.Failure refusal = verdict.refusal();
        if (refusal == null) {
            importer.addParsed(added, write.tenant(), write.stream(),
                    verdict.isFirst() ? write.event() : mapper.ofLaterTopic(write));
        } else if (refusal.code().isPassing()) {
            // The task begins the batch again after an unknown outcome.
            throw HawserException.of(Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, refusal.message()));
        } else {
            blame(added, refusal);
            if (!tolerant) {
                writes.subList(added + 1, writes.size()).clear();
            }
        }
    }

    /** In the batch's order. Unless it is tolerant, it has stored all before the first, and no later one of that one's stream. */
    List<BadRecord> bad() {
        return List.copyOf(bad.values());
    }

    Reply.@Nullable Failure lastSetback() {
        return importer.lastSetback();
    }

    private void blame(int number, Reply.Failure refusal) {
        Write write = writes.get(number).write;
        if (!isOfRecord(refusal)) {
            throw refusalOfAll(write.tenant(), refusal);
        }
        bad.put(writes.get(number).place, new BadRecord(write.source(), cause(write.tenant(), refusal)));
    }

    static ConnectException refusalOfAll(String tenant, Reply.Failure refusal) {
        return new ConnectException("Hawser refuses this connector's writes with " + cause(tenant, refusal));
    }

    private static String cause(String tenant, Reply.Failure refusal) {
        return refusal.code().code() + " in the tenant '" + tenant + "': " + refusal.message()
                + (refusal.code() == ErrorCode.ID_CONFLICT
                        ? ". If the topic was made again before the sink knew its id, add it to "
                                + HawserSinkConnector.GENERATIONS
                                + ", and reset its offsets. If only the converters or transformations have changed, the record is"
                                + " stored already: move the offsets past it"
                        : "");
    }

    /** A refusal that every record would get must stop the task, or the whole topic would pass for bad records. */
    private boolean isOfRecord(Reply.Failure refusal) {
        return switch (refusal.code()) {
            case ID_CONFLICT, TOO_LARGE -> true;
            case FORBIDDEN, FROZEN -> mapper.recordsChooseTenant();
            case ERASED -> mapper.recordsChooseTenant()
                    || (mapper.recordsChooseStream() && !refusal.equals(Reply.Failure.TENANT_DELETED));
            // The mapper has found what is malformed, so a bad request is one that this cluster's level does not allow.
            case BAD_REQUEST, UNAUTHENTICATED, BAD_TOKEN, VERSION_CONFLICT, LOST_IN_RESTORE, SKIPPED, HELD -> false;
            case OVERLOADED, UNAVAILABLE, BEHIND, DISK_FULL, OUTCOME_UNKNOWN, MISROUTED -> false;
        };
    }
}
