package dev.hawser.lab.bench;

import dev.hawser.api.Reply;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads every stream back after a run: each acknowledged event must be there once, at its version, and no refused one. */
final class Audit {
    private static final int STREAMS_AT_ONCE = 128;
    private static final int ROUNDS = 3;

    /** @param unread streams that the cluster would not serve, about which the audit says nothing */
    record Outcome(long streams, long events, long unread) {}

    /** A way to read everything back. */
    interface Method {
        Outcome run(Streams streams, Ledger ledger, Recorder recorder, Consumer<String> progress)
                throws InterruptedException;
    }

    static Method byStream(Driver driver) {
        return (streams, ledger, recorder, progress) -> new Audit(driver, streams, ledger, recorder).run(progress);
    }

    private final Driver driver;
    private final Streams streams;
    private final Ledger ledger;
    private final Recorder recorder;
    private final Semaphore slots = new Semaphore(STREAMS_AT_ONCE);
    private final Queue<Integer> unread = new ConcurrentLinkedQueue<>();
    private final LongAdder events = new LongAdder();

    private Audit(Driver driver, Streams streams, Ledger ledger, Recorder recorder) {
        this.driver = driver;
        this.streams = streams;
        this.ledger = ledger;
        this.recorder = recorder;
    }

    private Outcome run(Consumer<String> progress) throws InterruptedException {
        int[] all = IntStream.range(0, ledger.streamCount()).filter(ledger::touched).toArray();
        int[] left = all;
        for (int round = 0; round < ROUNDS && left.length > 0; round++) {
            unread.clear();
            for (int i = 0; i < left.length; i++) {
                slots.acquire();
                recount(left[i]);
                if (i % 1024 == 0) {
                    progress.accept("auditing: " + i + " of " + left.length + " streams");
                }
            }
            slots.acquire(STREAMS_AT_ONCE);
            slots.release(STREAMS_AT_ONCE);
            left = unread.stream().mapToInt(stream -> stream).toArray();
        }
        return new Outcome(all.length, events.sum(), left.length);
    }

    private void recount(int stream) {
        Ledger.Recount recount = ledger.new Recount(stream);
        new Scan(driver, streams, stream, recount::add, (last, inScan) -> {
            if (last instanceof Reply.Page page) {
                events.add(page.head());
                String problem = inScan != null ? inScan : recount.finish();
                if (problem != null) {
                    recorder.wrong(streams.describe(stream) + ": audit: " + problem);
                }
            } else {
                unread.add(stream);
            }
            slots.release();
        }).start(null);
    }
}
