package dev.hawser.storage;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes and hashes a scan's runs on all cores, a batch at a time, and hands on every record in the log's order. */
final class Decoder {
    private static final int BATCH_BYTES = 8 << 20;

    interface Receiver {
        /** {@code run} is null if the record is of another kind. */
        void accept(LogRecord record, RunCodec.@Nullable Decoded run);
    }

    private final Hash cluster;
    private final Receiver receiver;
    private final List<LogRecord> batch = new ArrayList<>();
    private long bytes;

    Decoder(Hash cluster, Receiver receiver) {
        this.cluster = cluster;
        this.receiver = receiver;
    }

    void add(LogRecord record) {
        batch.add(record.copy());
        bytes += record.length();
        if (bytes >= BATCH_BYTES) {
            finish();
        }
    }

    /** Hands on all that has been added. */
    void finish() {
        Iterator<RunCodec.Decoded> runs = batch.parallelStream().filter(Decoder::isRun)
                .map(record -> RunCodec.decode(cluster, record)).toList().iterator();
        batch.forEach(record -> receiver.accept(record, isRun(record) ? runs.next() : null));
        batch.clear();
        bytes = 0;
    }

    private static boolean isRun(LogRecord record) {
        return record.kind() == LogRecord.Kind.RUN;
    }
}
