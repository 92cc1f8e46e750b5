package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HistoryGuard;
import dev.hawser.client.Importer;
import dev.hawser.kafka.RecordMapper.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Stores one batch of records, each stream's in order, a little at a time, and finds those that cannot be stored. */
final class BatchWriter {
    /** A record that is itself at fault. */
    record BadRecord(SinkRecord record, String cause) {
        DataException error() {
            return new DataException("Hawser cannot store the record at offset " + record.originalKafkaOffset() + " of "
                    + record.originalTopic() + "-" + record.originalKafkaPartition() + ": " + cause);
        }
    }

    private final RecordMapper mapper;
    private final Importer importer;
    private final List<Write> writes = new ArrayList<>();
    private final List<BadRecord> bad = new ArrayList<>();
    private int added;

    /** @param tolerant whether to go on past a bad record */
    BatchWriter(List<SinkRecord> records, RecordMapper mapper, HistoryGuard guard, boolean tolerant) {
        this.mapper = mapper;
        importer = new Importer(guard, Duration.ofNanos(Long.MAX_VALUE));
        if (tolerant) {
            importer.skipping(refusal -> bad.add(blame(refusal)));
        }
        for (int i = 0; i < records.size() && (tolerant || bad.isEmpty()); i++) {
            try {
                writes.add(mapper.map(records.get(i)));
            } catch (DataException e) {
                bad.add(new BadRecord(records.get(i), String.valueOf(e.getMessage())));
            }
        }
    }

    /** Works for about so long at most, and returns whether every record is now stored or bad. */
    boolean advance(Duration most) throws InterruptedException {
        long began = System.nanoTime();
        try {
            do {
                for (; added < writes.size() && importer.hasRoom(); added++) {
                    Write write = writes.get(added);
                    importer.addParsed(added, write.tenant(), write.stream(), write.event());
                }
                if (!importer.flush(most.minusNanos(System.nanoTime() - began))) {
                    return false;
                }
            } while (added < writes.size());
        } catch (Importer.RefusedException refusal) {
            bad.clear();
            bad.add(blame(refusal));
        }
        return true;
    }

    /** Unless it is tolerant, only the first. It has then stored all before that one, and no later one of its stream. */
    List<BadRecord> bad() {
        return bad;
    }

    Reply.@Nullable Failure lastSetback() {
        return importer.lastSetback();
    }

    private BadRecord blame(Importer.RefusedException refusal) {
        Write write = writes.get((int) refusal.number());
        if (!isOfRecord(refusal.failure())) {
            throw refusalOfAll(write.tenant(), refusal.failure());
        }
        return new BadRecord(write.record(), cause(write.tenant(), refusal.failure()));
    }

    static ConnectException refusalOfAll(String tenant, Reply.Failure refusal) {
        return new ConnectException("Hawser refuses this connector's writes with " + cause(tenant, refusal));
    }

    private static String cause(String tenant, Reply.Failure refusal) {
        return refusal.code().code() + " in the tenant '" + tenant + "': " + refusal.message()
                + (refusal.code() == ErrorCode.ID_CONFLICT
                        ? ". If the topic was deleted and created again, add it to " + HawserSinkConnector.GENERATIONS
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
