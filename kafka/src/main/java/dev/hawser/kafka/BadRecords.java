package dev.hawser.kafka;

import dev.hawser.kafka.BatchWriter.BadRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does with bad records what the connector's {@code errors} settings say, or fails the task. */
final class BadRecords {
    private static final Logger LOG = LoggerFactory.getLogger(BadRecords.class);
    private static final String REQUEST_SIZE = "producer.override.max.request.size";
    /** For the record's frame, and the headers in which Connect describes the error. */
    private static final int ADDED_BYTES = 16 << 10;

    private final SinkTaskContext context;
    private final boolean tolerant;
    /** Connect hides the failure of a report that its producer refuses at once, so the size is checked beforehand. */
    private final long largestLetter;

    BadRecords(SinkTaskContext context, Map<String, String> settings) {
        this.context = context;
        tolerant = UnsafeSettings.isTolerant(settings);
        largestLetter = UnsafeSettings.has(settings, "errors.deadletterqueue.topic.name")
                ? Long.parseLong(settings.getOrDefault(REQUEST_SIZE, "1048576").trim()) - ADDED_BYTES
                : Long.MAX_VALUE;
    }

    boolean areTolerated() {
        return tolerant;
    }

    /** Returns once each is logged, and is in the dead letter topic if there is one. */
    void report(List<BadRecord> records) throws InterruptedException {
        for (BadRecord bad : records) {
            if (!tolerant) {
                throw bad.error();
            } else if (RecordMapper.size(bad.record()) > largestLetter) {
                throw undeliverable(bad, null);
            }
        }
        // Connect has a reporter only if it has a dead letter queue or an error log.
        ErrantRecordReporter reporter = context.errantRecordReporter();
        List<Future<Void>> reports = new ArrayList<>();
        for (BadRecord bad : records) {
            DataException error = bad.error();
            LOG.warn("Skipping a record, since errors.tolerance is all. {}", error.getMessage());
            if (reporter != null) {
                reports.add(reporter.report(bad.record(), error));
            }
            // If it came again, it might be stored after all.
            context.requestCommit();
        }
        for (int i = 0; i < reports.size(); i++) {
            try {
                reports.get(i).get();
            } catch (ExecutionException e) {
                throw undeliverable(records.get(i), e);
            }
        }
    }

    private static ConnectException undeliverable(BadRecord bad, @Nullable Throwable cause) {
        return new ConnectException(
                bad.error().getMessage() + ". It cannot go to the dead letter topic either, for which "
                        + REQUEST_SIZE + " and that topic's max.message.bytes must be at least "
                        + (RecordMapper.size(bad.record()) + ADDED_BYTES),
                cause);
    }
}
