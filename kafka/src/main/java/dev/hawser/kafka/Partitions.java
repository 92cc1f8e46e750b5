package dev.hawser.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link OffsetNote} of each partition that a sink task has, and so knows which topic of that name its offset is in. */
final class Partitions {
    private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);

    private final WorkerConsumer consumer;
    private final TopicClaims claims;
    private final WriteMarks marks;
    private final Prefetched prefetched;
    /** For each that it has: where the consumer began in the present topic. */
    private final Map<TopicPartition, Long> starts = new HashMap<>();
    private final Map<TopicPartition, OffsetNote> notes = new HashMap<>();
    /** Every record before these is stored or reported, even if it is still held. */
    private final Map<TopicPartition, Long> floors = new HashMap<>();
    /** The last offset that has come. */
    private final Map<TopicPartition, Long> delivered = new HashMap<>();

    Partitions(WorkerConsumer consumer, TopicClaims claims, WriteMarks marks) {
        this.marks = marks;
        this.claims = claims;
        this.consumer = consumer;
        prefetched = new Prefetched(consumer);
    }

    /**
     * The consumer has just taken its positions, and Kafka drops a topic's notes with the topic, so this cannot wait. A note from another
     * Kafka cluster came with an offset that was translated for this one.
     */
    void open(Collection<TopicPartition> partitions) {
        partitions.forEach(partition -> starts.put(partition, consumer.position(partition)));
        consumer.committed(Set.copyOf(partitions)).forEach((partition, committed) -> {
            OffsetNote note = committed == null ? null : OffsetNote.of(committed);
            if (note != null) {
                marks.open(partition, OffsetNote.markOf(committed));
            }
            if (note != null && note.clusterId().equals(consumer.clusterId())) {
                notes.put(partition, note);
                claims.recall(note.topicId(), note.memo());
            }
        });
    }

    void close(Collection<TopicPartition> partitions) {
        notes.keySet().removeAll(partitions);
        floors.keySet().removeAll(partitions);
        delivered.keySet().removeAll(partitions);
        starts.keySet().removeAll(partitions);
        marks.close(partitions);
    }

    boolean isEmpty() {
        return starts.isEmpty();
    }

    /** Those of its topics, as far as the settings name their tenant. */
    List<TopicClaims.Claim> claims(RecordMapper mapper) {
        Map<String, OffsetNote> topics = new HashMap<>();
        notes.forEach((partition, note) -> topics.put(partition.topic(), note));
        return topics.entrySet().stream().flatMap(topic -> Stream.ofNullable(
                mapper.claim(topic.getKey(), topic.getValue().clusterId(), topic.getValue().topicId()))).toList();
    }

    /**
     * The partitions whose last delivery must be left out, and the offsets from which they are read again. One whose offset is of an
     * earlier topic with its name is read from the start.
     */
    Map<TopicPartition, Long> rewinds() {
        Map<TopicPartition, Long> rewinds = new HashMap<>();
        starts.keySet().forEach(partition -> {
            String id = consumer.topicId(partition.topic());
            boolean isRemade = id != null && takeId(partition, id);
            long start = Objects.requireNonNull(starts.get(partition));
            if (prefetched.mustReadAgain(partition, id, isRemade, start)) {
                rewinds.put(partition, start);
            }
        });
        return rewinds;
    }

    /** Returns whether the partition's offset was of another topic. */
    private boolean takeId(TopicPartition partition, String id) {
        OffsetNote note = notes.get(partition);
        if (note == null || !note.topicId().equals(id)) {
            begin(partition, id);
            if (note != null) {
                LOG.warn("The topic of {} was deleted and created again, so it is read from its start", partition);
                delivered.remove(partition);
                starts.replace(partition, 0L);
                return true;
            }
        }
        return false;
    }

    /** Leaves out the records of {@code rewound}, which may be of either topic. */
    List<Delivered> label(Collection<SinkRecord> records, Set<TopicPartition> rewound) {
        List<Delivered> labelled = new ArrayList<>(records.size());
        for (SinkRecord record : records) {
            TopicPartition partition = Delivered.partitionOf(record);
            OffsetNote note = notes.get(partition);
            if (note == null) {
                throw new ConnectException("Kafka gives no id for the topic of " + partition
                        + ", without which new records could be taken for redeliveries. The brokers need Kafka 2.8 or later");
            } else if (!rewound.contains(partition)) {
                labelled.add(new Delivered(record, noteAt(partition, record.originalKafkaOffset(), note)));
            }
        }
        return labelled;
    }

    /** The consumer goes back if Kafka has truncated the partition. Other records then have the offsets that were judged. */
    private OffsetNote noteAt(TopicPartition partition, long offset, OffsetNote note) {
        Long before = delivered.put(partition, offset);
        if (offset >= (before == null ? starts.getOrDefault(partition, 0L) : before + 1)) {
            return note;
        }
        return begin(partition, note.topicId());
    }

    private OffsetNote begin(TopicPartition partition, String topicId) {
        OffsetNote note = new OffsetNote(consumer.clusterId(), topicId, TopicClaims.NO_MEMO, new TreeSet<>());
        notes.put(partition, note);
        floors.remove(partition);
        return note;
    }

    /** Null if its topic has been deleted or truncated since. */
    @SuppressWarnings("ReferenceEquality") // The next note may be equal.
    private @Nullable OffsetNote noteOf(Delivered record) {
        return notes.get(record.partition()) == record.note() ? record.note() : null;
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

    /** For a partition that {@code offsets} leaves out, Connect would commit where it began, with no note. So that is committed here. */
    Map<TopicPartition, OffsetAndMetadata> toCommit(Map<TopicPartition, Long> offsets, Set<TopicPartition> due) {
        Map<TopicPartition, Long> all = new HashMap<>(starts);
        all.keySet().retainAll(due);
        all.putAll(offsets);
        return noted(all);
    }

    /** Leaves out a partition whose note is not known, so as not to erase it. */
    private Map<TopicPartition, OffsetAndMetadata> noted(Map<TopicPartition, Long> offsets) {
        Function<TopicPartition, @Nullable WriteMark> mark = marks.toCommit(starts.size());
        Map<TopicPartition, OffsetAndMetadata> noted = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            OffsetNote note = notes.get(partition);
            if (note != null) {
                long settled = Math.max(offset, floors.getOrDefault(partition, 0L));
                note.condemned().headSet(settled).clear();
                noted.put(partition, note.at(settled, claims.memo(note.topicId()), mark.apply(partition)));
            }
        });
        return noted;
    }
}
