package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.client.Importer;
import dev.hawser.kafka.RecordMapper.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** Stores a batch of records, each stream's in order, and finds those that cannot be stored. */
final class BatchWriter {
    /** A record that is itself at fault. */
    record BadRecord(SinkRecord record, String cause) {
        DataException error() {
            return new DataException("Hawser cannot store the record at offset " + record.originalKafkaOffset() + " of "
                    + record.originalTopic() + "-" + record.originalKafkaPartition() + ": " + cause);
        }
    }

    private final RecordMapper mapper;
    private final Supplier<Importer> importers;
    private final boolean tolerant;
    /** Kept between batches, since it has learned how much the link carries. */
    private Importer importer;

    /** @param tolerant whether to go on past a bad record */
    BatchWriter(RecordMapper mapper, Supplier<Importer> importers, boolean tolerant) {
        this.mapper = mapper;
        this.importers = importers;
        this.tolerant = tolerant;
        importer = importers.get();
    }

    /**
     * Returns the bad records, once all others are stored. Unless it is tolerant it returns only the first, and has stored
     * all before that one and no later one of its stream. After an exception, the batch can be given again.
     */
    List<BadRecord> write(Collection<SinkRecord> records) throws InterruptedException {
        List<BadRecord> bad = new ArrayList<>();
        List<Write> writes = new ArrayList<>(records.size());
        for (SinkRecord record : records) {
            try {
                writes.add(mapper.map(record));
            } catch (DataException e) {
                bad.add(new BadRecord(record, String.valueOf(e.getMessage())));
                if (!tolerant) {
                    break;
                }
            }
        }
        while (true) {
            try {
                store(writes);
                return bad;
            } catch (Importer.RefusedException refusal) {
                List<Write> rest = writes.subList((int) refusal.number(), writes.size());
                Write refused = rest.get(0);
                ErrorCode code = refusal.failure().code();
                String cause = code.code() + " in the tenant '" + refused.tenant() + "': " + refusal.getMessage();
                if (!blamesRecord(code)) {
                    throw new ConnectException("Hawser refuses this connector's writes with " + cause, refusal);
                }
                if (!tolerant) {
                    return List.of(new BadRecord(refused.record(), cause));
                }
                bad.add(new BadRecord(refused.record(), cause));
                writes = new ArrayList<>();
                for (Write write : rest.subList(1, rest.size())) {
                    if (isAboutTenant(code) && write.tenant().equals(refused.tenant())) {
                        bad.add(new BadRecord(write.record(), cause));
                    } else {
                        writes.add(write);
                    }
                }
            }
        }
    }

    /** A refusal that every record would get must stop the task, or the whole topic would pass for bad records. */
    private boolean blamesRecord(ErrorCode code) {
        return code == ErrorCode.ID_CONFLICT || (isAboutTenant(code) && mapper.recordsChooseTenant());
    }

    private static boolean isAboutTenant(ErrorCode code) {
        return code == ErrorCode.FORBIDDEN || code == ErrorCode.FROZEN;
    }

    private void store(List<Write> writes) throws InterruptedException {
        try {
            for (int i = 0; i < writes.size(); i++) {
                Write write = writes.get(i);
                importer.addParsed(i, write.tenant(), write.stream(), write.event());
            }
            importer.finish();
        } catch (RuntimeException | InterruptedException e) {
            importer = importers.get();
            throw e;
        }
    }
}
