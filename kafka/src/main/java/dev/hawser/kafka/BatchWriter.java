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

    private static final int GROWTH = 8;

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
        bad.addAll(0, storeAll(writes));
        return tolerant || bad.isEmpty() ? bad : bad.subList(0, 1);
    }

    /** Returns those that the cluster refuses. After each it sends few at a time, so that many refusals stay cheap. */
    private List<BadRecord> storeAll(List<Write> writes) throws InterruptedException {
        List<BadRecord> bad = new ArrayList<>();
        List<Write> rest = writes;
        int most = writes.size();
        while (!rest.isEmpty() && (tolerant || bad.isEmpty())) {
            int count = Math.min(most, rest.size());
            try {
                store(rest.subList(0, count));
                rest = rest.subList(count, rest.size());
                most = count * GROWTH;
            } catch (Importer.RefusedException refusal) {
                int at = (int) refusal.number();
                String tenant = rest.get(at).tenant();
                ErrorCode code = refusal.failure().code();
                String cause = code.code() + " in the tenant '" + tenant + "': " + refusal.getMessage();
                if (!blamesRecord(code)) {
                    throw new ConnectException("Hawser refuses this connector's writes with " + cause, refusal);
                }
                bad.add(new BadRecord(rest.get(at).record(), cause));
                rest = rest.subList(at + 1, rest.size());
                if (isAboutTenant(code)) {
                    rest.stream().filter(write -> write.tenant().equals(tenant))
                            .forEach(write -> bad.add(new BadRecord(write.record(), cause)));
                    rest = rest.stream().filter(write -> !write.tenant().equals(tenant)).toList();
                }
                most = GROWTH;
            }
        }
        return bad;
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
