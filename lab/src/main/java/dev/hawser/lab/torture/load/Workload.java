package dev.hawser.lab.torture.load;

import dev.hawser.admin.DirectoryView;
import dev.hawser.api.Event;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.Parallel;
import dev.hawser.client.Profile;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.lab.torture.load.FeedReader.Source;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The recorded load: it keeps its rate whatever the cluster does, until it is stopped and audited. */
public final class Workload implements AutoCloseable {
    private static final int MOST_JOBS = 20_000;
    private static final int AUDITS_AT_ONCE = 64;
    private static final int LAST_RECEIPTS = 64;
    private static final int JOBS_PER_BATCH = 16;
    private static final int JOBS_PER_TRESPASS = 20;

    private interface Task {
        void run() throws InterruptedException;
    }

    private final Caller caller;
    private final Tenants tenants;
    private final Jobs jobs;
    private final Trespasser trespasser;
    private final List<FeedReader> readers;
    private final List<NarrowReader> narrowReaders;
    private final List<PositionKeeper> keepers;
    private final GroupWorkers group;
    private final Auditor auditor;
    /** Null below level 4. */
    private final @Nullable Bank bank;
    private final Semaphore room = new Semaphore(MOST_JOBS);
    private final List<Thread> threads = new ArrayList<>();
    private @Nullable Remover remover;
    private volatile boolean stopped;

    public Workload(Caller caller, Admin admin) throws InterruptedException {
        this(caller, admin, null, true);
    }

    /**
     * @param sharedName load processes that give the same name write to the same streams
     * @param readsAllTenants whether two readers take the feed of all tenants, and so every event of any other load
     */
    public Workload(Caller caller, Admin admin, @Nullable String sharedName, boolean readsAllTenants)
            throws InterruptedException {
        this.caller = caller;
        String name = Objects.requireNonNullElse(sharedName, Integer.toString(caller.recorder.source(), 36));
        tenants = new Tenants(admin, "torture-" + name, sharedName != null, caller.recorder);
        jobs = new Jobs(caller);
        trespasser = new Trespasser(caller, tenants, admin);
        trespasser.revokeOne(admin);
        readers = new ArrayList<>(List.of(new FeedReader(caller, Source.ofTenant(tenants.of(0)), true),
                new FeedReader(caller, Source.ofTenant(tenants.of(1)), false),
                new FeedReader(caller, Source.ofTenant(tenants.of(2)), false),
                new FeedReader(caller, Source.ofTenant(tenants.of(3)), true),
                new FeedReader(caller, Source.ofStream(tenants.of(0).getFirst()), false),
                new FeedReader(caller, Source.ofStream(tenants.of(1).getFirst()), true)));
        FeedReader kept = readers.get(3);
        if (readsAllTenants) {
            Source all = Source.ofAllTenants(tenants,
                    admin.provisioning().createCredential(Access.READ, List.of(), "torture").key());
            kept = new FeedReader(caller, all, true);
            readers.addAll(List.of(new FeedReader(caller, all, false), kept));
        }
        keepers = List.of(new PositionKeeper(caller, tenants.of(0).getFirst(), readers.getFirst()),
                new PositionKeeper(caller, tenants.of(3).getFirst(), kept));
        narrowReaders = NarrowReader.of(caller, tenants.of(0).get(1));
        group = new GroupWorkers(caller, tenants.of(1));
        auditor = new Auditor(caller, tenants);
        bank = admin.survey().level() >= Build.FOURTH_LEVEL ? new Bank(caller, admin) : null;
    }

    /** {@code rate} is in new appends a second; repeats, reads and trespasses come on top. */
    public void start(int rate, SplittableRandom random) {
        readers.forEach(reader -> threads.add(spawn(reader::run)));
        narrowReaders.forEach(reader -> threads.add(spawn(reader::run)));
        keepers.forEach(keeper -> threads.add(spawn(keeper::run)));
        threads.add(spawn(() -> group.run(null)));
        for (int fickle = 1; fickle <= 2; fickle++) {
            SplittableRandom own = new SplittableRandom((long) caller.recorder.source() + fickle);
            threads.add(spawn(() -> group.run(own)));
        }
        // Seeded apart, so that the jobs of a seed do not depend on it.
        threads.add(spawn(() -> auditor.run(new SplittableRandom(caller.recorder.source()))));
        if (bank != null) {
            open(bank);
        }
        // One permit stays with the pacer, so that stopping waits for it too.
        room.acquireUninterruptibly();
        Thread.ofPlatform().daemon().name("torture-pacer").start(() -> {
            for (long due = System.nanoTime(); !stopped; due += (long) (random.nextExponential() * 1e9 / rate)) {
                LockSupport.parkNanos(due - System.nanoTime());
                SplittableRandom own = random.split();
                if (room.tryAcquire()) {
                    spawn(() -> job(own), room);
                }
            }
            room.release();
        });
    }

    /** Adds removals to a load that has started. The cluster must have an archive. */
    public void startRemoving(Admin admin, Path adminProfile) throws InterruptedException {
        Remover started = new Remover(caller, admin, adminProfile);
        remover = started;
        for (int thread = 0; thread < Remover.THREADS; thread++) {
            repeat(() -> started.step(ThreadLocalRandom.current()));
        }
    }

    /** Null unless it has removals. */
    public @Nullable Remover remover() {
        return remover;
    }

    private void open(Bank opened) {
        repeat(opened::follow);
        for (int teller = 0; teller < Bank.TELLERS; teller++) {
            repeat(() -> opened.transfer(ThreadLocalRandom.current()));
        }
    }

    /** Until the load stops, which waits for it. */
    private void repeat(Task task) {
        room.acquireUninterruptibly();
        spawn(() -> {
            while (!stopped) {
                task.run();
            }
        }, room);
    }

    private void job(SplittableRandom random) throws InterruptedException {
        jobs.run(tenants.draw(random), random);
        if (random.nextInt(JOBS_PER_BATCH) == 0) {
            new BatchJobs(caller, jobs).run(() -> tenants.draw(random), random);
        }
        if (random.nextInt(JOBS_PER_TRESPASS) == 0) {
            trespasser.run(random);
        }
    }

    public void revokeACredential(Admin admin) throws InterruptedException {
        trespasser.revokeOne(admin);
    }

    /** No check that shards take writes uses it. */
    public String busiestTenant() {
        return tenants.of(0).getFirst().stream.tenant();
    }

    public int shardOfRevokedKeys() {
        return trespasser.shard();
    }

    /** {@code cut} must cut the node off from its peers. Returns once the node has had to refuse the key for a while. */
    public void revokeWhileCutOff(Admin admin, int node, Runnable cut) throws InterruptedException {
        trespasser.revokeWhileCutOff(admin, node, cut);
    }

    /** Clients of a stream in this shard. Their profiles are saved in the folder. */
    public Bystanders bystanders(int shard, NodeSpec node, Profile admin, Path folder)
            throws IOException, InterruptedException {
        return new Bystanders(caller, jobs, tenants.onePerShard().getOrDefault(shard, tenants.of(0).getFirst()), node,
                admin, folder);
    }

    /** The first tenant floods these nodes. */
    public Flood flood(List<Integer> nodes) throws InterruptedException {
        return new Flood(caller, tenants.of(0).getLast(), nodes);
    }

    /** Requires the shards to take an append from the Java client in this time, for other tenants than the first. */
    public void requireWrites(Duration patience) throws IOException, InterruptedException {
        FinalAudit audit = new FinalAudit(caller, patience);
        Parallel.forEach(AUDITS_AT_ONCE, tenants.onePerShard().values(),
                account -> audit.write(account, jobs.events(new SplittableRandom())));
    }

    /** Ends the load, and waits for every answer. */
    public void stop() throws InterruptedException {
        stopped = true;
        room.acquire(MOST_JOBS);
        room.release(MOST_JOBS);
    }

    public void audit(DirectoryView directory, Duration patience) throws InterruptedException {
        Topology topology = directory.topology();
        FinalAudit audit = new FinalAudit(caller, patience);
        SplittableRandom random = new SplittableRandom(0);
        Semaphore turns = new Semaphore(AUDITS_AT_ONCE);
        for (Account account : tenants.all()) {
            List<Event> last = jobs.events(random);
            turns.acquire();
            spawn(() -> audit.check(account, last, topology.placement(account.shard).current()), turns);
        }
        turns.acquire(AUDITS_AT_ONCE);
        for (FeedReader reader : readers) {
            reader.drain(patience);
        }
        group.drain(patience);
        if (remover != null) {
            remover.audit(caller.client.withTimeout(patience));
        }
        if (bank != null) {
            bank.audit(patience);
        }
        close();
        for (Thread thread : threads) {
            thread.join();
        }
        keepers.forEach(PositionKeeper::audit);
        for (NarrowReader reader : narrowReaders) {
            reader.audit(patience);
        }
        auditProofs(TrustRoot.of(Hash.parse(caller.client.cluster()), topology.retirements(directory.version())));
    }

    /** After the audit, and once the archive or the copies have everything and take no more. */
    public RestoreAudit writeWhatARestoreLoses() throws IOException, InterruptedException {
        return new RestoreAudit(caller, jobs, tenants.all(), bank);
    }

    /** The oldest events must still be provable to a verifier who knows of every retirement since. */
    private void auditProofs(TrustRoot current) throws InterruptedException {
        auditor.audit(current);
        tenants.onePerShard().values().stream().limit(LAST_RECEIPTS).forEach(account -> {
            String refusal = jobs.receipt(account, 1, current);
            if (refusal != null) {
                caller.recorder.stuck("no receipt for the first event of " + account.stream + ": " + refusal);
            }
        });
    }

    private void spawn(Task task, Semaphore held) {
        Thread.startVirtualThread(() -> {
            guard(task);
            held.release();
        });
    }

    private Thread spawn(Task task) {
        return Thread.startVirtualThread(() -> guard(task));
    }

    /** A reply that the workload cannot make sense of must fail the run, and not vanish with its thread. */
    private void guard(Task task) {
        try {
            task.run();
        } catch (InterruptedException | RuntimeException e) {
            caller.recorder.stuck("a request ended with " + e + " at " + Arrays.toString(e.getStackTrace()));
        }
    }

    @Override
    public void close() {
        stopped = true;
        readers.forEach(FeedReader::stop);
        narrowReaders.forEach(NarrowReader::stop);
        keepers.forEach(PositionKeeper::stop);
        group.stop();
        auditor.stop();
    }
}
