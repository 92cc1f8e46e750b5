package dev.hawser.storage.recovery;

import dev.hawser.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Deals a scan's records to lanes by shard. The lanes replay one batch, side by side, while the next is read. */
final class ScanLanes {
    private static final int BATCH_BYTES = 16 << 20;

    private final List<ScanLane> lanes;
    private Map<ScanLane, List<LogRecord>> batch = new HashMap<>();
    private long batchBytes;
    private CompletableFuture<Optional<ScanLane.Failure>> running = CompletableFuture.completedFuture(Optional.empty());

    ScanLanes(List<ScanLane> lanes) {
        this.lanes = lanes;
    }

    void add(LogRecord record) {
        batch.computeIfAbsent(lanes.get(Math.floorMod(record.shard(), lanes.size())), _ -> new ArrayList<>())
                .add(record.copy());
        batchBytes += record.length();
        if (batchBytes >= BATCH_BYTES) {
            replayBatch();
        }
    }

    void finish() {
        replayBatch();
        start(ScanLane::finish);
        await();
    }

    private void replayBatch() {
        Map<ScanLane, List<LogRecord>> full = batch;
        batch = new HashMap<>();
        batchBytes = 0;
        start(lane -> lane.replay(full.getOrDefault(lane, List.of())));
    }

    private void start(Consumer<ScanLane> step) {
        await();
        running = CompletableFuture
                .supplyAsync(() -> lanes.parallelStream().flatMap(lane -> lane.attempt(step).stream())
                        .min(Comparator.comparingLong(ScanLane.Failure::address)));
    }

    private void await() {
        Optional<ScanLane.Failure> first = running.join();
        if (first.isPresent()) {
            throw first.get().problem();
        }
    }
}
