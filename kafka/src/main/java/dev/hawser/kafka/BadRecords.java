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
    /** A broker takes 4,096 characters beside an offset by default. */
    private static final int CONDEMNED_AT_ONCE = 200;

    private final SinkTaskContext context;
    private final Partitions partitions;
    private final boolean tolerant;
    private final boolean hasDeadLetters;

    BadRecords(SinkTaskContext context, Partitions partitions, Map<String, String> settings) {
        this.partitions = partitions;
        this.context = context;
        tolerant = UnsafeSettings.isTolerant(settings);
        hasDeadLetters = UnsafeSettings.has(settings, "errors.deadletterqueue.topic.name");
    }

    boolean areTolerated() {
        return tolerant;
    }

    /** Returns true once each is logged, and is in the dead letter topic if there is one. After false, ask again. */
    boolean report(List<BadRecord> all) throws InterruptedException {
        List<BadRecord> records = all.stream().filter(bad -> !partitions.isSettled(bad.source())).toList();
        if (!tolerant && !records.isEmpty()) {
            throw records.get(0).error();
        }
        for (int from = 0; from < records.size(); from += CONDEMNED_AT_ONCE) {
            List<BadRecord> some = records.subList(from, Math.min(records.size(), from + CONDEMNED_AT_ONCE));
            if (!partitions.condemn(some.stream().map(BadRecord::source).toList())) {
                return false;
            }
            skip(some);
        }
        return true;
    }

    private void skip(List<BadRecord> records) throws InterruptedException {
        List<Future<Void>> reports = new ArrayList<>();
        for (BadRecord bad : records) {
            LOG.warn("Skipping a record, since errors.tolerance is all. {}", bad.error().getMessage());
            // Connect has a reporter only if it has a dead letter queue or an error log.
            ErrantRecordReporter reporter = context.errantRecordReporter();
            if (reporter != null) {
                reports.add(send(bad, reporter));
            }
            // So that a crash is less likely to repeat its letter.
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
            Future<Void> report = reporter.report(bad.source().record(), bad.error());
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
