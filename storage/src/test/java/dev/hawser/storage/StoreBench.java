package dev.hawser.storage;

import dev.hawser.api.Event;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.impl.LogStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Loads stores as an event loop would, and prints what it cost. {@code runs-of-the-store.md} has the commands. It
 * ends without closing them, so a second run on the same folder times a restart after a crash.
 */
final class StoreBench implements Runnable {
    private static final int STORES = Integer.getInteger("stores", 1);
    private static final int RATE = Integer.getInteger("rate", 100_000);
    private static final int SECONDS = Integer.getInteger("seconds", 8);
    private static final int WARMUP_SECONDS = Integer.getInteger("warmup", 2);
    private static final int BYTES = Integer.getInteger("bytes", 2048);
    private static final int SHARDS = Integer.getInteger("shards", 4096);
    private static final int STREAMS = Integer.getInteger("streams", 4_000_000);
    private static final int COPIED_SHARDS = Integer.getInteger("copiedShards", 0);
    private static final long MEMORY_BYTES = Long.getLong("memoryMiB", 512) << 20;
    private static final long MOST_BACKLOG_BYTES = 32 << 20;

    private record Flush(long ticket, long dueNanos, List<SealedBatch> batches) {}

    /** Nanoseconds, as samples and as a mean for each item. */
    private static final class Timer {
        private final List<Long> samples = new ArrayList<>();
        private long items;

        void add(long nanos, int count) {
            samples.add(nanos);
            items += count;
        }

        String mean() {
            return "%.2f us".formatted(samples.stream().mapToLong(Long::longValue).sum() / 1e3 / items);
        }

        String spread() {
            long[] sorted = samples.stream().mapToLong(Long::longValue).sorted().toArray();
            return "p50 %.2f p99 %.2f max %.1f ms".formatted(sorted[sorted.length / 2] / 1e6,
                    sorted[(int) (sorted.length * 0.99)] / 1e6, sorted[sorted.length - 1] / 1e6);
        }
    }

    private final SplittableRandom random = new SplittableRandom();
    private final byte[] payload = new byte[BYTES];
    private final Position[] last = new Position[SHARDS];
    private final Queue<Flush> unsynced = new ArrayDeque<>();
    private final Map<String, Timer> timers = new HashMap<>();
    private final Thread loop = new Thread(this);
    private final Store store;
    private long sent;

    private StoreBench(Path folder) throws IOException {
        random.nextBytes(payload);
        Hash cluster = Batches.CLUSTER; // Loads the signature library before the clock starts.
        long start = System.nanoTime();
        store = LogStore.open(FileDisk.open(folder), cluster, 1, StoreSettings.forMemory(MEMORY_BYTES),
                new StoreHost(executor("writer"), executor("background"), () -> LockSupport.unpark(loop)));
        Map<Integer, SavedReplica> recovered = store.takeRecovered();
        Arrays.setAll(last,
                shard -> recovered.containsKey(shard) ? Model.last(recovered.get(shard)) : Batches.origin(shard));
        if (!recovered.isEmpty()) {
            System.out.printf("opened %,d entries in %.2f s%n", Arrays.stream(last).mapToLong(Position::index).sum(),
                    (System.nanoTime() - start) / 1e9);
        }
    }

    private static ExecutorService executor(String name) {
        return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        List<StoreBench> benches = new ArrayList<>();
        for (int i = 0; i < STORES; i++) {
            benches.add(new StoreBench(Path.of(args[0], "store" + i)));
        }
        if (COPIED_SHARDS > 0) {
            benches.getFirst().copyShards();
        }
        if (SECONDS == 0) {
            return;
        }
        benches.forEach(bench -> bench.loop.start());
        Map<String, Timer> all = new HashMap<>();
        for (StoreBench bench : benches) {
            bench.loop.join();
            bench.timers.forEach((name, timer) -> {
                all.computeIfAbsent(name, _ -> new Timer()).samples.addAll(timer.samples);
                all.get(name).items += timer.items;
            });
        }
        long sent = benches.stream().mapToLong(bench -> bench.sent).sum();
        System.out.printf("%,d runs/s a store; sync %s%n", all.get("sync").items / STORES / SECONDS,
                all.get("sync").spread());
        System.out.printf("append %s, commit %s (a flush's: %s), head + new id %s, read %s%n", all.get("append").mean(),
                all.get("commit").mean(), all.get("commit").spread(), all.get("lookup").mean(), all.get("read").mean());
        double processMicros = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
        System.gc();
        System.out.printf("CPU a run: writer %.2f us, background %.2f us, process %.1f us; live heap %d MiB%n",
                cpuMicros("writer") / sent, cpuMicros("background") / sent, processMicros / sent,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        benches.forEach(bench -> System.out.print(bench.store.trouble()));
    }

    /** Reads whole shards one after another on one thread, as a catch-up or a move would. */
    private void copyShards() {
        long start = System.nanoTime();
        long bytes = 0;
        for (int shard = 0; shard < COPIED_SHARDS; shard++) {
            for (long index = 1; index <= last[shard].index(); index++) {
                bytes += store.run(shard, index).weight();
            }
        }
        System.out.printf("read %d shards at %d MB/s%n", COPIED_SHARDS, bytes * 1000 / (System.nanoTime() - start));
    }

    private static double cpuMicros(String threadName) {
        return Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().equals(threadName))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())).sum()
                / 1e3;
    }

    @Override
    public void run() {
        int perFlush = Math.max(1, RATE / 2000);
        long start = System.nanoTime();
        long second = 0;
        for (long now = start; second < WARMUP_SECONDS + SECONDS; now = System.nanoTime()) {
            commitSynced();
            long due = start + sent * 1_000_000_000 / RATE;
            if (now - start > (second + 1) * 1_000_000_000) {
                store.tick();
                if (++second == WARMUP_SECONDS) {
                    timers.clear();
                }
            } else if (due > now || store.backlogBytes() > MOST_BACKLOG_BYTES) {
                LockSupport.parkNanos(Math.max(due - now, 100_000));
            } else {
                List<SealedBatch> batches = Stream.generate(this::nextBatch).limit(perFlush).toList();
                time("lookup", batches.subList(0, Math.ceilDiv(perFlush, 5)), this::lookUp);
                time("append", batches, store::append);
                unsynced.add(new Flush(store.flush(), System.nanoTime(), batches));
                sent += perFlush;
            }
        }
    }

    private void commitSynced() {
        while (!unsynced.isEmpty() && unsynced.peek().ticket <= store.synced()) {
            Flush flush = unsynced.remove();
            timer("sync").add(System.nanoTime() - flush.dueNanos, flush.batches.size());
            time("commit", flush.batches, batch -> store.commit(batch.shard(), batch.last().index()));
            time("read", flush.batches.subList(0, Math.ceilDiv(flush.batches.size(), 5)),
                    batch -> Objects.requireNonNull(store.entry(batch.shard(), batch.last().index())));
        }
    }

    private SealedBatch nextBatch() {
        int stream = random.nextInt(STREAMS);
        int shard = stream % SHARDS;
        UnsequencedAppend unsequenced = new UnsequencedAppend(Batches.TENANT, "tenant", "stream-" + stream, Id128.ZERO,
                List.of(Event.binary(Long.toHexString(random.nextLong()), "", payload)));
        SealedBatch batch = Batches.of(shard, 1, last[shard],
                List.of(new EventBatch(last[shard].index() + 1, 0, unsequenced)));
        last[shard] = batch.last().position();
        return batch;
    }

    /** What a leader asks before an append. A node leads a fifth of its shards. */
    private void lookUp(SealedBatch batch) {
        UnsequencedAppend unsequenced = ((EventBatch) batch.first().body()).unsequenced();
        Invariant.check(store.findEvent(batch.shard(), unsequenced.eventKeys().getFirst()) == 0
                && store.head(batch.shard(), unsequenced.streamKey()).index() < batch.first().index(),
                "the event is new");
    }

    private void time(String name, List<SealedBatch> batches, Consumer<SealedBatch> action) {
        long start = System.nanoTime();
        batches.forEach(action);
        timer(name).add(System.nanoTime() - start, batches.size());
    }

    private Timer timer(String name) {
        return timers.computeIfAbsent(name, _ -> new Timer());
    }
}
