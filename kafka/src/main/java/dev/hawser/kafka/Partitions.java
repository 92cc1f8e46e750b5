package dev.hawser.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link OffsetNote} of each partition that a sink task has, and so knows which topic of that name its offset is in. */
final class Partitions {
    private final WorkerConsumer consumer;
    private final TopicClaims claims;
    private final Set<TopicPartition> assigned = new HashSet<>();
    private final Map<TopicPartition, OffsetNote> notes = new HashMap<>();
    /** Every record before these is stored or reported, even if it is still held. */
    private final Map<TopicPartition, Long> floors = new HashMap<>();

    Partitions(WorkerConsumer consumer, TopicClaims claims) {
        this.claims = claims;
        this.consumer = consumer;
    }

    /**
     * The consumer has just taken its positions, and Kafka drops a topic's notes with the topic, so this cannot wait. A note from another
     * Kafka cluster came with an offset that was translated for this one.
     */
    void open(Collection<TopicPartition> partitions) {
        assigned.addAll(partitions);
        consumer.committed(Set.copyOf(partitions)).forEach((partition, committed) -> {
            OffsetNote note = committed == null ? null : OffsetNote.of(committed);
            if (note != null && note.clusterId().equals(consumer.clusterId())) {
                notes.put(partition, note);
                claims.recall(note.topicId(), note.memo());
            }
        });
    }

    void close(Collection<TopicPartition> partitions) {
        assigned.removeAll(partitions);
        notes.keySet().removeAll(partitions);
        floors.keySet().removeAll(partitions);
    }

    /** Those whose offset is of an earlier topic with their name, so that they must be read from the start. It names each once. */
    Set<TopicPartition> remade() {
        Set<TopicPartition> remade = new HashSet<>();
        for (TopicPartition partition : assigned) {
            String id = consumer.topicId(partition.topic());
            OffsetNote note = notes.get(partition);
            if (id != null && (note == null || !note.topicId().equals(id))) {
                notes.put(partition, new OffsetNote(consumer.clusterId(), id, TopicClaims.NO_MEMO, new TreeSet<>()));
                if (note != null) {
                    remade.add(partition);
                    floors.remove(partition);
                }
            }
        }
        return remade;
    }

    /** Leaves out the records of {@code remade}, which may be of either topic. */
    List<Delivered> label(Collection<SinkRecord> records, Set<TopicPartition> remade) {
        List<Delivered> labelled = new ArrayList<>(records.size());
        for (SinkRecord record : records) {
            TopicPartition partition = Delivered.partitionOf(record);
            OffsetNote note = notes.get(partition);
            if (note == null) {
                throw new ConnectException("Kafka gives no id for the topic of " + partition
                        + ", without which new records could be taken for redeliveries. The brokers need Kafka 2.8 or later");
            } else if (!remade.contains(partition)) {
                labelled.add(new Delivered(record, note.clusterId(), note.topicId()));
            }
        }
        return labelled;
    }

    /** Null if its topic has been deleted since. */
    private @Nullable OffsetNote noteOf(Delivered record) {
        OffsetNote note = notes.get(record.partition());
        return note != null && note.topicId().equals(record.topicId()) ? note : null;
    }

    boolean isSettled(Delivered record) {
        return noteOf(record) != null && record.offset() < floors.getOrDefault(record.partition(), 0L);
    }

    boolean isCondemned(Delivered record) {
        OffsetNote note = noteOf(record);
        return note != null && note.condemned().contains(record.offset());
    }

    /**
     * Commits that these are bad, so that no later task stores them, and returns whether it could. Every other record before them must
     * be stored or reported.
     */
    boolean condemn(List<Delivered> records) {
        Map<TopicPartition, Long> first = new HashMap<>();
        for (Delivered record : records) {
            OffsetNote note = noteOf(record);
            if (note != null) {
                note.condemned().add(record.offset());
                first.merge(record.partition(), record.offset(), Math::min);
            }
        }
        floors.putAll(first);
        return consumer.commit(noted(first));
    }

    /** Leaves out a partition whose note is not known, so as not to erase it. */
    Map<TopicPartition, OffsetAndMetadata> noted(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            OffsetNote note = notes.get(partition);
            if (note != null) {
                long settled = Math.max(offset, floors.getOrDefault(partition, 0L));
                note.condemned().headSet(settled).clear();
                noted.put(partition, note.at(settled, claims.memo(note.topicId())));
            }
        });
        return noted;
    }
}
