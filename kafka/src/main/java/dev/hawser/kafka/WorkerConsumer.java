package dev.hawser.kafka;

import java.lang.reflect.Field;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The consumer through which Connect feeds a sink task. Connect's interface tells a sink neither its topics' ids nor what is committed,
 * so this takes the consumer from private fields. It is for the task's own thread.
 */
final class WorkerConsumer {
    private final Consumer<?, ?> consumer;
    private final Metadata metadata;

    WorkerConsumer(Consumer<?, ?> consumer, Metadata metadata) {
        this.consumer = consumer;
        this.metadata = metadata;
    }

    static WorkerConsumer of(SinkTaskContext context) {
        try {
            Consumer<?, ?> consumer = (Consumer<?, ?>) field(context, "consumer");
            return new WorkerConsumer(consumer, (Metadata) field(field(consumer, "delegate"), "metadata"));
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

    String clusterId() {
        return String.valueOf(metadata.fetch().clusterResource().clusterId());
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
