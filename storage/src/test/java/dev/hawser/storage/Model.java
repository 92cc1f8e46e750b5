package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a store should hold after some writes. Each change gives a new model. */
record Model(Map<Integer, Shard> shards, List<byte[]> directoryRecords) {
    static final Model EMPTY = new Model(Map.of(), List.of());
    static final List<Integer> SHARDS = List.of(-1, 0, 1, 2);
    static final List<String> STREAMS = List.of("a", "b", "c", "d", "e");

    record Shard(int number, List<SealedBatch> batches, HardState hardState, long committed) {
        LogPosition last() {
            return batches.isEmpty() ? Batches.origin(number) : batches.getLast().last().position();
        }

        Shard through(long index) {
            return new Shard(number, batches.stream().filter(batch -> batch.last().index() <= index).toList(),
                    hardState,
                    committed);
        }

        Shard plus(SealedBatch batch) {
            return new Shard(number, Stream.concat(batches.stream(), Stream.of(batch)).toList(), hardState, committed);
        }

        Shard withHardState(HardState changed) {
            return new Shard(number, batches, changed, committed);
        }

        Shard withCommit(long index) {
            return new Shard(number, batches, hardState, index);
        }

        List<Entry> entries() {
            return batches.stream().flatMap(batch -> batch.entries().stream()).toList();
        }

        Store.Head head(String stream) {
            Store.Head head = new Store.Head(0, 0);
            for (Entry entry : entries()) {
                for (EventBatch section : entry.body().sections()) {
                    if (section.unsequenced().stream().equals(stream)) {
                        head = new Store.Head(section.lastVersion(), entry.index());
                    }
                }
            }
            return head;
        }
    }

    Shard shard(int number) {
        return shards.getOrDefault(number, new Shard(number, List.of(), HardState.LOST, 0));
    }

    Model with(Shard shard) {
        Map<Integer, Shard> changed = new TreeMap<>(shards);
        changed.put(shard.number, shard);
        return new Model(changed, directoryRecords);
    }

    Model without(int shard) {
        Map<Integer, Shard> changed = new TreeMap<>(shards);
        changed.remove(shard);
        return new Model(changed, directoryRecords);
    }

    Model withNote(byte[] directoryRecord) {
        return new Model(shards, Stream.concat(directoryRecords.stream(), Stream.of(directoryRecord)).toList());
    }

    static LogPosition last(SavedReplica saved) {
        return saved.tail().isEmpty() ? saved.committed() : saved.tail().getLast().getLast();
    }

    /** Whether a restart found exactly these logs, promises and number of notes. */
    boolean describes(Map<Integer, SavedReplica> recovered, int directoryRecordCount) {
        return directoryRecordCount == directoryRecords.size() && recovered.keySet().equals(shards.keySet())
                && shards.values().stream().allMatch(shard -> shard.last().equals(last(recovered.get(shard.number)))
                        && shard.hardState.equals(recovered.get(shard.number).hardState()));
    }

    /** A start takes any batch of several entries of format 2 for a copied run. */
    private static boolean maySpill(SealedBatch batch) {
        return batch.first().body() instanceof EventsBody first
                && first.sections().getFirst().unsequenced().format() == BatchFormat.V2;
    }

    void checkRecovered(Map<Integer, SavedReplica> recovered) {
        for (Shard shard : shards.values()) {
            SavedReplica saved = recovered.get(shard.number);
            assertEquals(shard.through(shard.committed).last(), saved.committed());
            List<SealedBatch> tail = shard.batches.stream().filter(batch -> batch.first().index() > shard.committed)
                    .toList();
            assertEquals(tail.size(), saved.tail().size());
            for (int i = 0; i < tail.size(); i++) {
                List<LogPosition> found = saved.tail().get(i);
                boolean spilled = maySpill(tail.get(i)) && found.equals(List.of(tail.get(i).end()));
                assertTrue(spilled || found.equals(tail.get(i).entries().stream().map(Entry::position).toList()));
            }
            List<LogPosition> controls = new ArrayList<>();
            for (Entry entry : shard.entries()) {
                if (entry.body() instanceof ControlEntry) {
                    if (entry.index() <= shard.committed) {
                        controls.clear();
                    }
                    controls.add(entry.position());
                }
            }
            assertEquals(controls, saved.controls().stream().map(Entry::position).toList());
            assertEquals(shard.batches.isEmpty() ? null : shard.batches.getLast().last().header(),
                    saved.tip() == null ? null : saved.tip().header());
        }
    }

    /** Compares every lookup and read with the model. */
    void check(Store store) {
        for (int number : SHARDS) {
            Shard shard = shard(number);
            shard.batches.forEach(batch -> check(store, batch, shard.committed));
            long pastEnd = shard.last().index() + 1;
            assertNull(store.slot(number, pastEnd));
            assertNull(store.entry(number, pastEnd));
            assertNull(store.run(number, pastEnd));
            assertEquals(shard.through(shard.committed).entries().stream()
                    .flatMap(entry -> entry.body().sections().stream()).filter(section -> section.firstVersion() == 1)
                    .map(section -> section.unsequenced().stream())
                    .distinct().sorted().toList(), store.streams(number, Batches.TENANT, new byte[0], 1000));
            for (String stream : STREAMS) {
                Store.Head head = shard.through(shard.committed).head(stream);
                assertEquals(head, store.head(number, Batches.streamKey(stream)));
                assertEquals(0, store.findVersion(number, Batches.streamKey(stream), head.version() + 1));
                assertEquals(0, store.findVersion(number, Batches.streamKey(stream), 0));
            }
        }
        assertEquals(directoryRecords.size(), store.directoryRecordCount());
        for (int number = 0; number < directoryRecords.size(); number++) {
            assertArrayEquals(directoryRecords.get(number), store.directoryRecord(number));
        }
    }

    private static void check(Store store, SealedBatch batch, long committed) {
        int shard = batch.shard();
        assertArrayEquals(Batches.bytes(batch), Batches.bytes(store.run(shard, batch.last().index())));
        for (Entry entry : batch.entries()) {
            assertEquals(new Store.Slot(entry.position(), entry.body().owner().high()),
                    store.slot(shard, entry.index()));
            assertEquals(entry.position(), store.entry(shard, entry.index()).position());
            for (EventBatch eventBatch : entry.body().sections()) {
                long expected = entry.index() <= committed ? entry.index() : 0;
                for (int i = 0; i < eventBatch.unsequenced().events().size(); i++) {
                    assertEquals(expected, store.findEvent(shard, eventBatch.unsequenced().eventKeys().get(i)));
                    assertEquals(expected,
                            store.findVersion(shard, eventBatch.unsequenced().streamKey(),
                                    eventBatch.firstVersion() + i));
                }
            }
        }
    }
}
