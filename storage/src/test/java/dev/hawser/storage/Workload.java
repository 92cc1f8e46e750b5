package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Applies random writes to a store and to a model, and remembers each state to which a crash may go back. */
final class Workload {
    private record Flush(long ticket, int state) {}

    final SteppedStore node;
    final SplittableRandom random;
    Model model = Model.EMPTY;
    private final Batches batches;
    private final List<Model> states = new ArrayList<>(List.of(Model.EMPTY));
    private final List<Flush> flushes = new ArrayList<>();
    private final Set<LogPosition> everCommitted = new HashSet<>();
    /** With an odd seed, the store gets only what release 0.1.0 wrote. */
    private final boolean withBlocks;
    /** With each third seed, runs that follow each other share a seal. */
    private final boolean withFlushes;
    private long term = 1;

    Workload(long seed) throws IOException {
        node = new SteppedStore(seed);
        random = new SplittableRandom(seed);
        batches = new Batches(seed);
        withBlocks = seed % 2 == 0;
        withFlushes = seed % 3 == 0;
    }

    void run(int operations) {
        for (int i = 0; i < operations; i++) {
            Model.Shard shard = model.shard(Model.SHARDS.get(random.nextInt(Model.SHARDS.size())));
            int choice = random.nextInt(200);
            if (choice < 15 && withBlocks) {
                appendBlock();
            } else if (choice < 30 && withFlushes) {
                appendFlush();
            } else if (choice < 50) {
                append(shard);
            } else if (choice < 55) {
                term++;
                append(shard.through(randomBatchEnd(shard)));
            } else if (choice < 80) {
                commit(shard);
            } else if (choice < 90) {
                HardState hardState = Batches.hardState(shard.number(), ++term, random.nextInt(4));
                node.store.save(shard.number(), hardState);
                wrote(model.with(shard.withHardState(hardState)));
            } else if (choice < 91) {
                node.store.drop(shard.number());
                wrote(model.without(shard.number()));
            } else if (choice < 95) {
                byte[] directoryRecord = new byte[random.nextInt(300)];
                random.nextBytes(directoryRecord);
                node.store.addDirectoryRecord(directoryRecord);
                wrote(model.withNote(directoryRecord));
            } else if (choice < 115) {
                flush();
            } else if (choice < 120) {
                node.store.tick();
            } else {
                SteppedStore.step(choice < 160 ? node.writer : node.background);
            }
        }
    }

    private long randomBatchEnd(Model.Shard shard) {
        long index = random.nextLong(shard.committed(), shard.last().index() + 1);
        return shard.through(index).last().index();
    }

    private void append(Model.Shard shard) {
        SealedBatch batch = random.nextInt(12) == 0
                ? Batches.control(shard.number(), ++term, shard.last())
                : batches(shard);
        if (withBlocks && batch.entries().size() > 1 && batch.firstIndex() > shard.last().index()) {
            node.store.append(Run.of(Batches.CLUSTER, batch));
        } else {
            node.store.append(batch);
        }
        wrote(model.with(shard.plus(batch)));
    }

    private void appendFlush() {
        List<SealedBatch> runs = new ArrayList<>();
        Model planned = model;
        for (int count = random.nextInt(2, 5); count > 0; count--) {
            Model.Shard shard = planned.shard(Model.SHARDS.get(random.nextInt(Model.SHARDS.size())));
            runs.add(batches(shard));
            planned = planned.with(shard.plus(runs.getLast()));
        }
        for (SealedBatch run : Batches.flush(runs)) {
            node.store.append(run);
            wrote(model.with(model.shard(run.shard()).plus(run)));
        }
    }

    /** As a follower does: some shards' entries are refused, and other writes come between those that are taken. */
    private void appendBlock() {
        Model planned = model;
        List<Entry> entries = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            Model.Shard shard = planned.shard(Model.SHARDS.get(random.nextInt(Model.SHARDS.size())));
            SealedBatch batch = batches(shard);
            entries.addAll(batch.entries());
            planned = planned.with(shard.plus(batch));
        }
        Batches.InBlock block = Batches.block(entries);
        int refused = random.nextInt(8);
        for (int entry = 0; entry < entries.size(); entry++) {
            int number = entries.get(entry).shard();
            if (number != refused) {
                SealedBatch batch = block.batches().get(entry);
                if (random.nextInt(8) == 0) {
                    node.store.append(batch);
                } else {
                    block.append(node.store, entry);
                }
                wrote(model.with(model.shard(number).plus(batch)));
                if (random.nextInt(4) == 0) {
                    commit(model.shard(number));
                }
            }
        }
    }

    private SealedBatch batches(Model.Shard shard) {
        Map<String, Long> versions = new HashMap<>();
        return Batches.of(shard.number(), term, shard.last(),
                Stream.generate(() -> body(shard, versions)).limit(random.nextInt(4) == 0 ? 3 : 1).toList());
    }

    private EventsBody body(Model.Shard shard, Map<String, Long> versions) {
        List<EventBatch> eventBatches = new ArrayList<>();
        for (int count = random.nextInt(8) == 0 ? 3 : 1; count > 0; count--) {
            String stream = Model.STREAMS.get(random.nextInt(Model.STREAMS.size()));
            long version = versions.computeIfAbsent(stream, _ -> shard.head(stream).version());
            int events = random.nextInt(40) == 0 ? 20 : random.nextInt(1, 3);
            int bytes = random.nextInt(100) == 0 ? 10_000 : random.nextInt(200);
            eventBatches.add(batches.eventBatch(stream, version + 1, events, bytes / events));
            versions.put(stream, eventBatches.getLast().lastVersion());
        }
        return EventsBody.of(eventBatches);
    }

    private void commit(Model.Shard shard) {
        long index = random.nextBoolean() ? shard.last().index() : randomBatchEnd(shard);
        // A dead process reads no spilled run back.
        if (index > shard.committed()
                && (node.disk.isMounted() || node.store.committableNow(shard.number(), index) == index)) {
            while (index % 2 == 0 && node.store.committableNow(shard.number(), index) < index) {
                node.store.readBack(shard.number()).run();
            }
            node.store.commit(shard.number(), index);
            shard.through(index).batches().forEach(batch -> everCommitted.add(batch.last().position()));
            model = model.with(shard.withCommit(index));
        }
    }

    private void wrote(Model changed) {
        model = changed;
        states.add(changed);
    }

    void flush() {
        flushes.add(new Flush(node.store.flush(), states.size() - 1));
    }

    /** The states that a crash now may leave: every prefix of the writes that includes the synced ones. */
    List<Model> possibleStates() {
        long synced = node.store.synced();
        int durable = flushes.stream().filter(flush -> flush.ticket <= synced).mapToInt(Flush::state).max().orElse(0);
        return List.copyOf(states.subList(durable, states.size()));
    }

    /** After a restart: finds which of the states it came back in, and goes on from there. */
    void resumeFromOneOf(List<Model> possible) {
        Model found = possible.stream()
                .filter(state -> state.describes(node.recovered, node.store.directoryRecordCount()))
                .findFirst().orElse(null);
        assertNotNull(found, "the store came back in no state that it was ever in, or lost a synced write");
        resumeFrom(found);
    }

    void resumeFrom(Model found) {
        model = found;
        node.recovered.forEach((shard, saved) -> {
            assertTrue(saved.committed().index() == 0 || everCommitted.contains(saved.committed()));
            model = model.with(model.shard(shard).withCommit(saved.committed().index()));
        });
        model.checkRecovered(node.recovered);
        states.clear();
        states.add(model);
        flushes.clear();
    }

    void checkHealthy() {
        assertEquals("", node.store.trouble());
        model.check(node.store);
    }
}
