package dev.hawser.kafka;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.AutoOffsetResetStrategy;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The consumer through which Connect feeds a sink task. Connect's interface tells a sink neither its topics' ids, nor what is committed,
 * nor the worker's settings, so this takes the consumer from private fields. It is for the task's own thread.
 */
final class WorkerConsumer {
    private final Consumer<?, ?> consumer;
    private final Metadata metadata;
    private @Nullable String clusterId;

    WorkerConsumer(Consumer<?, ?> consumer, Metadata metadata) {
        this.consumer = consumer;
        this.metadata = metadata;
    }

    /** Refuses one that the worker's own settings have made unsafe. */
    static WorkerConsumer of(SinkTaskContext context) {
        try {
            Consumer<?, ?> consumer = (Consumer<?, ?>) field(context, "consumer");
            Object delegate = field(consumer, "delegate");
            Object committer = delegate instanceof ClassicKafkaConsumer ? field(delegate, "coordinator") : delegate;
            UnsafeSettings.refuse(UnsafeSettings.ofConsumer(
                    ((AutoOffsetResetStrategy) field(field(delegate, "subscriptions"), "defaultResetStrategy")).name(),
                    (boolean) field(committer, "autoCommitEnabled")));
            return new WorkerConsumer(consumer, (Metadata) field(delegate, "metadata"));
        } catch (ReflectiveOperationException | ClassCastException e) {
            throw new ConnectException(
                    "This release of Kafka Connect does not show the sink its topics' ids, without which"
                            + " it could take new records for redeliveries. Use a release that the plugin was tested with",
                    e);
        }
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** The consumer fetches by this id. Null while it knows no topic of that name. */
    @Nullable
    String topicId(String topic) {
        Uuid id = metadata.topicIds().get(topic);
        return id == null ? null : id.toString();
    }

    /** The consumer has heard of it once it has a partition. */
    String clusterId() {
        if (clusterId == null) {
            clusterId = metadata.fetch().clusterResource().clusterId();
        }
        return String.valueOf(clusterId);
    }

    long position(TopicPartition partition) {
        return despiteWakeups(() -> consumer.position(partition));
    }

    /** Null if the consumer has to ask a broker for it. */
    @Nullable
    Long positionIfKnown(TopicPartition partition) {
        try {
            return despiteWakeups(() -> consumer.position(partition, Duration.ZERO));
        } catch (TimeoutException notYet) {
            return null;
        }
    }

    Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
        return despiteWakeups(() -> consumer.committed(partitions));
    }

    /** Returns false if Kafka has not taken it just now, as during a rebalance. */
    boolean commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            return despiteWakeups(() -> {
                consumer.commitSync(offsets);
                return true;
            });
        } catch (RetriableException | RebalanceInProgressException | CommitFailedException notNow) {
            return false;
        }
    }

    /** Connect wakes the consumer to pause or stop the task, and must get that signal itself. */
    private <T> T despiteWakeups(Supplier<T> call) {
        try {
            return call.get();
        } catch (WakeupException signal) {
            try {
                return despiteWakeups(call);
            } finally {
                consumer.wakeup();
            }
        }
    }
}
