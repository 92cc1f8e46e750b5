package dev.hawser.lab.torture.load;

import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.proofs.Exporter;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.proof.ExportChecker;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.trust.ProofException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Exports tenants as {@code hawser export} does, verifies each export, and records what it holds. */
final class Auditor {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    /** Exports grow as the run goes on, and must stay a small part of its load. */
    private static final int REST_FOR_EACH_WORK = 5;

    private final Caller caller;
    private final Tenants tenants;
    private final CountDownLatch stopped = new CountDownLatch(1);

    Auditor(Caller caller, Tenants tenants) {
        this.caller = caller;
        this.tenants = tenants;
    }

    void run(RandomGenerator random) throws InterruptedException {
        long rest = 0;
        while (!stopped.await(PAUSE.toNanos() + rest, TimeUnit.NANOSECONDS)) {
            long began = System.nanoTime();
            // A refusal proves nothing while there are faults.
            boolean exported = export(tenants.draw(random), TrustRoot.of(Hash.parse(caller.client.cluster()))) == null;
            rest = exported ? REST_FOR_EACH_WORK * (System.nanoTime() - began) : 0;
        }
    }

    void stop() {
        stopped.countDown();
    }

    /** A cluster that has recovered must export its widest tenant. */
    void audit(TrustRoot root) throws InterruptedException {
        String refusal = export(tenants.of(0).getFirst(), root);
        if (refusal != null) {
            caller.recorder.stuck("the last export failed: " + refusal);
        }
    }

    /** Returns why the cluster refused, or null. */
    private @Nullable String export(Account account, TrustRoot root) throws InterruptedException {
        String tenant = account.stream.tenant();
        long start = caller.recorder.now();
        Map<String, Line.Exported> streams = new TreeMap<>();
        String problem = null;
        try {
            Exporter exporter = new Exporter(caller.client.withKey(account.key), tenant);
            ExportChecker checker = new ExportChecker(exporter.head(), root);
            while (!checker.unfinished().isEmpty()) {
                checker.accept(exporter.page(checker.unfinished(), checker.nextIndex()),
                        entry -> add(entry, streams));
            }
        } catch (ProofException bad) {
            problem = String.valueOf(bad.getMessage());
        } catch (CliException | HawserException refused) {
            return String.valueOf(refused.getMessage());
        }
        caller.recorder.add(new Line.Export(caller.ended(start, Call.Via.CLIENT, 0, null), tenant, streams, problem));
        return null;
    }

    private static void add(Entry entry, Map<String, Line.Exported> streams) {
        for (StoredEvent stored : entry.events()) {
            if (!stored.stream().startsWith(Limits.RESERVED_PREFIX)) {
                long digest = streams.getOrDefault(stored.stream(), Line.Exported.NOTHING).digest();
                streams.put(stored.stream(),
                        new Line.Exported(stored.version(), Item.of(stored.event()).after(digest)));
            }
        }
    }
}
