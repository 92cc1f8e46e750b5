package dev.hawser.sim.world;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.gate.Peer;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.restore.Restored;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What really happened: every entry that was ever stored, and each shard's committed log. No node can see it. */
public final class History {
    /** One entry. */
    public static final class Fact {
        public final Entry entry;
        public final Seal seal;
        /** Who stored it first. */
        public final Boot maker;
        /** The entry before it, or null for a shard's first. */
        public final @Nullable Fact before;
        /** The configuration in force once it is in a log. */
        public final Configuration configuration;
        final BitSet syncedBy = new BitSet();

        Fact(Entry entry, Seal seal, Boot maker, @Nullable Fact before, Configuration configuration) {
            this.entry = entry;
            this.seal = seal;
            this.maker = maker;
            this.before = before;
            this.configuration = configuration;
        }

        /** Whether a sync on that node has ever covered it. */
        public boolean wasSyncedBy(int node) {
            return syncedBy.get(node);
        }

        @Override
        public String toString() {
            return Words.of(entry);
        }
    }

    private record Exposure(Machine machine, int shard) {}

    private final World world;
    private final Map<Hash, Fact> facts = new HashMap<>();
    private final List<List<Fact>> logs = new ArrayList<>();
    private final Map<List<String>, List<StoredEvent>> streams = new HashMap<>();
    private final Set<Hash> forgeries = new HashSet<>();
    /** Forgeries that each machine cannot be blamed for committing, and the keys that it was shown with them. */
    private final Map<Machine, Set<Hash>> excused = new HashMap<>();
    private final Map<Exposure, Set<Peer>> exposures = new HashMap<>();
    /** For each shard that has lost a majority's disks, how many of its entries were kept. */
    private final Map<Integer, Long> keptAtLoss = new HashMap<>();
    private Directory directory;

    History(World world, Genesis genesis) {
        this.world = world;
        directory = new Directory(genesis);
        for (int shard = DIRECTORY; shard < genesis.shardCount(); shard++) {
            logs.add(new ArrayList<>());
        }
    }

    /** The newest copy that any node has had. */
    public Directory directory() {
        return directory;
    }

    public List<Fact> log(int shard) {
        return logs.get(Shards.ordinal(shard));
    }

    /** The newest committed configuration. */
    public Configuration configuration(int shard) {
        return log(shard).isEmpty() ? founding(shard) : log(shard).getLast().configuration;
    }

    /** A stream's committed events. */
    public List<StoredEvent> stream(String tenant, String stream) {
        return streams.getOrDefault(List.of(tenant, stream), List.of());
    }

    /** The stream's version once its shard was committed through {@code index}. */
    public long version(String tenant, String stream, long index) {
        return stream(tenant, stream).stream().filter(event -> event.index() <= index).count();
    }

    /** The shard that a request is for, or null if it names none. */
    public @Nullable Integer shardOf(Request request) {
        return switch (request) {
            case Request.Write write -> shardOf(write.tenant(), write.stream());
            case Request.Read read -> shardOf(read.tenant(), read.stream());
            case Request.Feed feed -> feed.shard();
            default -> null;
        };
    }

    private @Nullable Integer shardOf(String name, String stream) {
        Tenant tenant = directory.tenant(name);
        return tenant == null ? null : tenant.shards().shardOf(stream);
    }

    public @Nullable Fact fact(Hash hash) {
        return facts.get(hash);
    }

    public boolean isCommitted(Fact fact) {
        List<Fact> log = log(fact.entry.shard());
        return fact.entry.index() <= log.size() && log.get((int) fact.entry.index() - 1).equals(fact);
    }

    /** Allows a replica that cannot know better to store a forged entry. It must still never commit. */
    public void tolerate(Entry forged) {
        forgeries.add(forged.hash());
    }

    /** The same, but it may commit there if it comes with keys whose retirement is not complete. */
    public void tolerate(Entry forged, Machine at, List<Peer> incomplete) {
        tolerate(forged);
        if (!incomplete.isEmpty()) {
            // The acks of these keys also count for the forgeries before it.
            excused.computeIfAbsent(at, _ -> new HashSet<>()).addAll(forgeries);
            exposures.computeIfAbsent(new Exposure(at, forged.shard()), _ -> new HashSet<>()).addAll(incomplete);
        }
    }

    /** No other machine may take a forgery from the one that was misled. */
    public boolean isExcused(Boot boot, LogPosition position) {
        return excused.getOrDefault(boot.machine, Set.of()).contains(position.hash());
    }

    /** Nothing is promised of a request's answer while its shard, or the directory, may be misled there. */
    boolean mayBeMisled(Boot boot, Request request) {
        Integer shard = request instanceof Request.OfShard ofShard ? (Integer) ofShard.shard() : shardOf(request);
        return mayBeMisled(boot, DIRECTORY) || (shard != null && mayBeMisled(boot, shard));
    }

    /** Whether the process has yet to hear that a key which was shown with a forgery of that shard is retired. */
    private boolean mayBeMisled(Boot boot, int shard) {
        return exposures.getOrDefault(new Exposure(boot.machine, shard), Set.of()).stream()
                .anyMatch(key -> !boot.engine().directory().isRetired(key.node(), key.keyRank()));
    }

    public boolean isForged(Fact fact) {
        return isForged(fact.entry.position());
    }

    private boolean isForged(LogPosition position) {
        return forgeries.contains(position.hash());
    }

    /** For a script in which a majority of a shard's disks are lost. Its entries after {@code kept} are forgotten. */
    public void acceptLoss(int shard, long kept) {
        keptAtLoss.put(shard, kept);
        log(shard).subList((int) kept, log(shard).size()).clear();
        streams.clear();
        logs.forEach(log -> log.forEach(this::addEvents));
    }

    /** The last entry that was kept when the shard's loss was accepted, or -1 if it has had none. */
    public long keptAtLoss(int shard) {
        return keptAtLoss.getOrDefault(shard, -1L);
    }

    /** Forgets what a restore has lost, and takes the entries that it has signed for committed. */
    void rewind(Restored restored) {
        Boot anyone = log(DIRECTORY).getFirst().maker;
        directory = restored.directory();
        log(DIRECTORY).clear();
        restored.cuts()
                .forEach(cut -> log(cut.shard()).subList((int) cut.end().index(), log(cut.shard()).size()).clear());
        Stream.concat(restored.directoryLog().stream(), restored.openings().stream()).forEach(batch -> {
            List<Fact> log = log(batch.shard());
            log.add(fact(anyone, batch.first(), batch.seal(), log.isEmpty() ? null : log.getLast()));
        });
        streams.clear();
        logs.forEach(log -> log.forEach(this::addEvents));
    }

    private Fact fact(Boot maker, Entry entry, Seal seal, @Nullable Fact before) {
        Fact fact = new Fact(entry, seal, maker, before, entry.body() instanceof ControlEntry controlEntry
                ? controlEntry.configuration()
                : before == null ? founding(entry.shard()) : before.configuration);
        facts.put(entry.hash(), fact);
        return fact;
    }

    private void addEvents(Fact fact) {
        for (StoredEvent event : fact.entry.events()) {
            streams.computeIfAbsent(List.of(event.tenant(), event.stream()), _ -> new ArrayList<>()).add(event);
        }
    }

    int[] commits() {
        int[] commits = new int[logs.size()];
        Arrays.setAll(commits, at -> logs.get(at).size());
        return commits;
    }

    /** For a script in which the directory goes on from a shorter copy. */
    public void follow(Directory copy) {
        directory = copy;
    }

    void see(Directory copy) {
        if (copy.version() > directory.version() && !isForged(copy.position())) {
            directory = copy;
        }
    }

    Fact stored(Boot boot, Entry entry, Seal seal) {
        Fact known = facts.get(entry.hash());
        if (known != null) {
            return known;
        }
        Fact fact = fact(boot, entry, seal, facts.get(entry.header().previous()));
        world.trace(() -> boot + " makes " + fact);
        if (!isForged(fact)) {
            world.tell(watcher -> watcher.made(fact));
        }
        return fact;
    }

    /** Records that a replica has committed {@code log} through {@code index}. */
    void commit(Boot boot, List<Fact> log, int index) {
        Fact last = log.get(index - 1);
        if (!isCommitted(last) && mayBeMisled(boot, last.entry.shard())
                && isExcused(boot, log.getLast().entry.position())) {
            // The acks of a forgery also count for the true entries before it, which a later leader may have replaced.
            excused.computeIfAbsent(boot.machine, _ -> new HashSet<>()).add(last.entry.hash());
        }
        if (!isCommitted(last) && isExcused(boot, last.entry.position())) {
            boot.machine.markBehind();
            world.reach(Landmark.REPLICA_MISLED, boot);
            return;
        }
        world.tell(watcher -> watcher.committing(boot, last));
        List<Fact> committed = log(last.entry.shard());
        while (committed.size() < index) {
            Fact fact = log.get(committed.size());
            committed.add(fact);
            addEvents(fact);
            world.trace(() -> boot + " is first to commit " + fact);
            world.tell(watcher -> watcher.committed(boot, fact));
        }
    }

    private Configuration founding(int shard) {
        return Configuration.founding(directory.genesis().voters(shard));
    }
}
