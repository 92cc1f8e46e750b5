package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.Key;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.Purge;
import dev.hawser.archive.purge.PurgeSite;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.Engine;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.PurgeOrders;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Strand;
import dev.hawser.sim.world.World;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of {@code archive purge}: the command's own sequence, over calls to the engines in place of the network. */
public final class PurgeCommand implements PurgeSite {
    private static final long PATIENCE = 20 * SECOND;
    private static final long POLL = 50 * MILLI;

    /** Is told of each step, and of each change to the store, before it is made. It may {@link #sleep}, or throw {@link Stopped}. */
    public interface Pace {
        void before(PurgeCommand command, String step);
    }

    /** The command has been killed, or has given up. */
    public static final class Stopped extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Stopped(String why) {
            super(why);
        }
    }

    private final World world;
    private final Strand strand;
    private final Pace pace;
    private boolean hasEnded;
    private @Nullable String trouble = "it does not end";

    public PurgeCommand(World world, boolean dropsLostHistory, Pace pace, Runnable ended) {
        this(world, dropsLostHistory ? Purge.Drops.LOST_HISTORY : Purge.Drops.NOTHING, pace, ended);
    }

    public PurgeCommand(World world, Purge.Drops drops, Pace pace, Runnable ended) {
        this(world, drops, false, pace, ended);
    }

    public PurgeCommand(World world, Purge.Drops drops, boolean givesUpTables, Pace pace, Runnable ended) {
        this.world = world;
        this.pace = pace;
        strand = new Strand(world.scheduler);
        PacedStore store = new PacedStore();
        Purge purge = new Purge(this, store, store, drops, givesUpTables, world.dice.nextLong());
        strand.start(() -> {
            try {
                Purge.Result result = purge
                        .run(IntStream.range(0, world.shape.shards()).boxed().collect(Collectors.toSet()));
                trouble = result.isGone() ? null : result.toString();
            } catch (Stopped | StoreException | IOException | InterruptedException stopped) {
                trouble = stopped.toString();
            }
            world.trace(() -> "purge: " + Objects.toString(trouble, "gone"));
            hasEnded = true;
            ended.run();
        });
    }

    public boolean hasEnded() {
        return hasEnded;
    }

    /** Null if it has exited with 0. */
    public @Nullable String trouble() {
        return trouble;
    }

    public void sleep(long nanos) {
        strand.sleep(nanos);
    }

    private List<Boot> answering() {
        return world.network.running().stream().filter(boot -> !boot.isPaused() && isMember(boot.node())).toList();
    }

    private boolean isMember(int node) {
        Topology topology = world.history.directory().topology();
        return topology.hasNode(node) && !topology.node(node).removed();
    }

    /** Asks every node again and again, until one succeeds. Returns null if none does in time. */
    private <T> Map.@Nullable Entry<Boot, Optional<T>> askAny(Function<Engine, CompletableFuture<T>> question) {
        for (long deadline = world.scheduler.now() + PATIENCE; world.scheduler.now() < deadline;) {
            Map<Boot, CompletableFuture<T>> asked = new LinkedHashMap<>();
            answering().forEach(boot -> asked.put(boot, question.apply(boot.engine())));
            long until = world.scheduler.now() + PATIENCE / 2;
            do {
                sleep(POLL);
                for (Map.Entry<Boot, CompletableFuture<T>> each : asked.entrySet()) {
                    if (each.getValue().state() == Future.State.SUCCESS && answering().contains(each.getKey())) {
                        return Map.entry(each.getKey(), Optional.ofNullable(each.getValue().resultNow()));
                    }
                }
            } while (world.scheduler.now() < until && !asked.values().stream().allMatch(Future::isDone));
        }
        return null;
    }

    private Engine flush(int shard, Archiver.Depth depth) {
        var done = askAny(engine -> engine.archiveFlush(shard, depth));
        if (done == null) {
            throw new Stopped("shard " + shard + " is not archived");
        }
        return done.getKey().engine();
    }

    @Override
    public Archived archive(Cut cut, Set<Integer> shards) {
        pace.before(this, "archive " + cut);
        NavigableMap<Integer, Base> bases = new TreeMap<>();
        for (int shard : new TreeSet<>(shards)) {
            Replica leader = flush(shard, switch (cut) {
                case NO_MORE -> Archiver.Depth.EVENTS;
                case A_VOLUME -> Archiver.Depth.VOLUME;
                case A_SWEPT_VOLUME -> Archiver.Depth.SWEEP;
            }).replica(shard);
            if (leader == null) {
                throw new Stopped("shard " + shard + " has moved");
            }
            ArchiveCertificate newest = leader.log().archived();
            if (newest != null) {
                bases.put(shard,
                        new ShardObjects(world.archive, world.cluster(), shard).base(newest.statement().base()));
            }
        }
        return new Archived(flush(Shards.DIRECTORY, Archiver.Depth.EVENTS).directory(), bases);
    }

    @Override
    public void probe() {
        pace.before(this, "probe");
    }

    @Override
    public Unwiped wipe(Map<Integer, Long> through) {
        pace.before(this, "wipe");
        NavigableMap<Integer, String> all = awaitEach("it is not wiped", boot -> {
            var _ = boot.engine().wipe(through);
            return through.entrySet().stream()
                    .allMatch(each -> boot.store().trims().goneThrough(each.getKey()) >= each.getValue());
        }, true);
        NavigableMap<Integer, String> busy = new TreeMap<>(all);
        busy.keySet().retainAll(answering().stream().map(Boot::node).toList());
        return new Unwiped(all, busy);
    }

    @Override
    public Map<Integer, String> settle() {
        pace.before(this, "settle");
        long asker = world.dice.nextLong();
        return awaitEach("it has work under way", boot -> boot.engine().histories().settle(asker), false);
    }

    /** Returns the members that are not done. It does not wait for those that do not answer. */
    private NavigableMap<Integer, String> awaitEach(String why, Predicate<Boot> isDone, boolean asksAgain) {
        Set<Integer> done = new HashSet<>();
        for (long deadline = world.scheduler.now() + PATIENCE;; sleep(6 * POLL)) {
            done.removeIf(_ -> asksAgain);
            answering().stream().filter(boot -> !done.contains(boot.node()) && isDone.test(boot))
                    .forEach(boot -> done.add(boot.node()));
            if (world.scheduler.now() > deadline || answering().stream().allMatch(boot -> done.contains(boot.node()))) {
                NavigableMap<Integer, String> left = new TreeMap<>();
                world.history.directory().topology().members().stream().filter(node -> !done.contains(node.id()))
                        .forEach(node -> left.put(node.id(), why));
                return left;
            }
        }
    }

    @Override
    public @Nullable String commit(int shard, Ruling record) {
        pace.before(this, "commit " + record);
        world.purgeOrders.add(record);
        EraseOrder order = PurgeOrders.sign(record, Objects.requireNonNull(Key.parse(world.keys.adminKey())),
                world.cluster(),
                shard);
        return askAny(engine -> engine.commitPurge(shard, record, order)) == null ? "no leader commits it" : null;
    }

    @Override
    public long begunThrough(int shard) {
        var answer = askAny(engine -> engine.purgeProgress(shard));
        if (answer == null) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "no member answers");
        }
        return answer.getValue().orElseThrow().begun();
    }

    @Override
    public Set<String> heldTenants() {
        return world.history.directory().rules().all().stream().filter(rules -> !rules.holds().isEmpty())
                .map(TenantRules::tenant).collect(Collectors.toSet());
    }

    @Override
    public void forEach(Collection<Integer> shards, ShardStep step) throws InterruptedException {
        for (int shard : new TreeSet<>(shards)) {
            step.take(shard);
        }
    }

    /** The world's store. Versions are listed and deleted without its faults. */
    private final class PacedStore implements ObjectStore, Shredder {
        private final Shredder shredder = (Shredder) world.archive.faultless();

        @Override
        public void put(String name, Content content) {
            pace.before(PurgeCommand.this, "put " + name);
            world.archive.put(name, content);
        }

        @Override
        public void delete(Copy copy) {
            pace.before(PurgeCommand.this, "delete " + copy.name());
            shredder.delete(copy);
        }

        @Override
        public byte[] get(String name, long offset, int length) {
            return world.archive.get(name, offset, length);
        }

        @Override
        public InputStream open(String name, long offset) {
            return world.archive.open(name, offset);
        }

        @Override
        public List<Item> list(String folder, String after) {
            return world.archive.list(folder, after);
        }

        @Override
        public Page page(String folder, List<String> from) {
            return shredder.page(folder, from);
        }
    }
}
