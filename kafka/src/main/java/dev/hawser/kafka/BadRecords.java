package dev.hawser.kafka;

import dev.hawser.kafka.BatchWriter.BadRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does with bad records what the connector's {@code errors} settings say, or fails the task. */
final class BadRecords {
    private static final Logger LOG = LoggerFactory.getLogger(BadRecords.class);
    private static final int TRIES = 3;

    private final SinkTaskContext context;
    private final boolean tolerant;
    private final boolean hasDeadLetters;

    BadRecords(SinkTaskContext context, Map<String, String> settings) {
        this.context = context;
        tolerant = UnsafeSettings.isTolerant(settings);
        hasDeadLetters = UnsafeSettings.has(settings, "errors.deadletterqueue.topic.name");
    }

    boolean areTolerated() {
        return tolerant;
    }

    /** Returns once each is logged, and is in the dead letter topic if there is one. */
    void report(List<BadRecord> records) throws InterruptedException {
        List<Future<Void>> reports = new ArrayList<>();
        for (BadRecord bad : records) {
            if (!tolerant) {
                throw bad.error();
            }
            LOG.warn("Skipping a record, since errors.tolerance is all. {}", bad.error().getMessage());
            // Connect has a reporter only if it has a dead letter queue or an error log.
            ErrantRecordReporter reporter = context.errantRecordReporter();
            if (reporter != null) {
                reports.add(send(bad, reporter));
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

    /**
     * Connect calls a report a success if its producer has already answered, even with a refusal. So only one that is still under
     * way proves anything. Kafka itself seldom answers so soon, and then gets the record again.
     */
    private Future<Void> send(BadRecord bad, ErrantRecordReporter reporter) {
        for (int i = 0; i < TRIES; i++) {
            Future<Void> report = reporter.report(bad.record(), bad.error());
            if (!hasDeadLetters || !report.isDone()) {
                return report;
            }
        }
        throw undeliverable(bad, null);
    }

    private static ConnectException undeliverable(BadRecord bad, @Nullable Throwable cause) {
        return new ConnectException(bad.error().getMessage()
                + ". It cannot go to the dead letter topic either, and the worker's log says why. If it is too large,"
                + " raise producer.override.max.request.size and that topic's max.message.bytes", cause);
    }
}
