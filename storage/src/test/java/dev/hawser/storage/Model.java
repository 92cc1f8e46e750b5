package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.quorum.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a store should hold after some writes. Each change gives a new model. */
record Model(Map<Integer, Shard> shards, List<byte[]> notes) {
    static final Model EMPTY = new Model(Map.of(), List.of());
    static final List<Integer> SHARDS = List.of(-1, 0, 1, 2);
    static final List<String> STREAMS = List.of("a", "b", "c", "d", "e");

    record Shard(int number, List<Run> runs, Promise promise, long committed) {
        Position last() {
            return runs.isEmpty() ? Runs.origin(number) : runs.getLast().last().position();
        }

        Shard through(long index) {
            return new Shard(number, runs.stream().filter(run -> run.last().index() <= index).toList(), promise,
                    committed);
        }

        Shard plus(Run run) {
            return new Shard(number, Stream.concat(runs.stream(), Stream.of(run)).toList(), promise, committed);
        }

        Shard withPromise(Promise changed) {
            return new Shard(number, runs, changed, committed);
        }

        Shard withCommit(long index) {
            return new Shard(number, runs, promise, index);
        }

        List<Entry> entries() {
            return runs.stream().flatMap(run -> run.entries().stream()).toList();
        }

        Store.Head head(String stream) {
            Store.Head head = new Store.Head(0, 0);
            for (Entry entry : entries()) {
                if (entry.body() instanceof Batch batch && batch.draft().stream().equals(stream)) {
                    head = new Store.Head(batch.lastVersion(), entry.index());
                }
            }
            return head;
        }
    }

    Shard shard(int number) {
        return shards.getOrDefault(number, new Shard(number, List.of(), Promise.BLANK, 0));
    }

    Model with(Shard shard) {
        Map<Integer, Shard> changed = new TreeMap<>(shards);
        changed.put(shard.number, shard);
        return new Model(changed, notes);
    }

    Model without(int shard) {
        Map<Integer, Shard> changed = new TreeMap<>(shards);
        changed.remove(shard);
        return new Model(changed, notes);
    }

    Model withNote(byte[] note) {
        return new Model(shards, Stream.concat(notes.stream(), Stream.of(note)).toList());
    }

    static Position last(SavedReplica saved) {
        return saved.tail().isEmpty() ? saved.committed() : saved.tail().getLast().getLast();
    }

    /** Whether a restart found exactly these logs, promises and number of notes. */
    boolean describes(Map<Integer, SavedReplica> recovered, int noteCount) {
        return noteCount == notes.size() && recovered.keySet().equals(shards.keySet())
                && shards.values().stream().allMatch(shard -> shard.last().equals(last(recovered.get(shard.number)))
                        && shard.promise.equals(recovered.get(shard.number).promise()));
    }

    void checkRecovered(Map<Integer, SavedReplica> recovered) {
        for (Shard shard : shards.values()) {
            SavedReplica saved = recovered.get(shard.number);
            assertEquals(shard.through(shard.committed).last(), saved.committed());
            assertEquals(shard.runs.stream().filter(run -> run.first().index() > shard.committed)
                    .map(run -> run.entries().stream().map(Entry::position).toList()).toList(), saved.tail());
            List<Position> controls = new ArrayList<>();
            for (Entry entry : shard.entries()) {
                if (entry.body() instanceof Control) {
                    if (entry.index() <= shard.committed) {
                        controls.clear();
                    }
                    controls.add(entry.position());
                }
            }
            assertEquals(controls, saved.controls().stream().map(Entry::position).toList());
            assertEquals(shard.runs.isEmpty() ? null : shard.runs.getLast().last().header(),
                    saved.tip() == null ? null : saved.tip().header());
        }
    }

    /** Compares every lookup and read with the model. */
    void check(Store store) {
        for (int number : SHARDS) {
            Shard shard = shard(number);
            shard.runs.forEach(run -> check(store, run, shard.committed));
            long pastEnd = shard.last().index() + 1;
            assertNull(store.slot(number, pastEnd));
            assertNull(store.entry(number, pastEnd));
            assertNull(store.run(number, pastEnd));
            for (String stream : STREAMS) {
                Store.Head head = shard.through(shard.committed).head(stream);
                assertEquals(head, store.head(number, Runs.streamKey(stream)));
                assertEquals(0, store.findVersion(number, Runs.streamKey(stream), head.version() + 1));
                assertEquals(0, store.findVersion(number, Runs.streamKey(stream), 0));
            }
        }
        assertEquals(notes.size(), store.noteCount());
        for (int number = 0; number < notes.size(); number++) {
            assertArrayEquals(notes.get(number), store.note(number));
        }
    }

    private static void check(Store store, Run run, long committed) {
        int shard = run.shard();
        assertArrayEquals(Runs.bytes(run), Runs.bytes(store.run(shard, run.last().index())));
        for (Entry entry : run.entries()) {
            assertEquals(new Store.Slot(entry.position(), entry.body().owner().high()),
                    store.slot(shard, entry.index()));
            assertEquals(entry.position(), store.entry(shard, entry.index()).position());
            if (entry.body() instanceof Batch batch) {
                long expected = entry.index() <= committed ? entry.index() : 0;
                for (int i = 0; i < batch.draft().events().size(); i++) {
                    assertEquals(expected, store.findEvent(shard, batch.draft().eventKeys().get(i)));
                    assertEquals(expected,
                            store.findVersion(shard, batch.draft().streamKey(), batch.firstVersion() + i));
                }
            }
        }
    }
}
