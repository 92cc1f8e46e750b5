package dev.hawser.sim.world;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.restore.Restored;
import dev.hawser.restore.Seed;
import dev.hawser.storage.StoreSettings;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A whole cluster on one thread. The same seed and the same calls give the same run, byte for byte. */
public final class World {
    static final long ORIGIN_MILLIS = 1_800_000_000_000L;

    public final Scheduler scheduler = new Scheduler();
    public final Dice dice;
    public final Shape shape;
    public final Keys keys;
    public final Network network;
    public final History history;
    /** What admins have signed. */
    public final Set<Ruling> purgeOrders = new HashSet<>();
    /** For the nodes that start from now on. */
    public long localRetentionBytes;
    /** The store that every node reaches, once the directory names an archive. */
    public final FaultyStore archive;
    /** Of the places that a script gives a store of their own. The checks look only at {@link #archive}. */
    public final Map<ArchiveLocation, ObjectStore> otherArchives = new HashMap<>();
    /** How long the last calls to the archive would have taken. */
    long archiveDelayNanos;

    private final @Nullable Consumer<String> tracer;
    private final Map<Boot, Pools> pools = new WeakHashMap<>();
    private final List<Machine> machines = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final long[] landmarks = new long[Landmark.values().length];
    private final CRC32 frames = new CRC32();

    /** Makes the founding machines, and starts none. {@code tracer} takes a line for all that happens. */
    public World(Dice dice, Shape shape, @Nullable Consumer<String> tracer) {
        this.dice = dice;
        this.shape = shape;
        this.tracer = tracer;
        keys = new Keys(shape, dice);
        history = new History(this, keys.genesis());
        archive = new FaultyStore(new MemoryStore(), dice,
                millis -> archiveDelayNanos += millis * Scheduler.MILLI / 10);
        network = new Network(this);
        for (int node = 1; node <= shape.nodes(); node++) {
            addMachine(node, KeyRank.of(0, 1));
        }
    }

    public Hash cluster() {
        return keys.genesis().cluster();
    }

    /** The time of day by a perfect clock. */
    public long trueMillis() {
        return ORIGIN_MILLIS + scheduler.now() / Scheduler.MILLI;
    }

    public List<Machine> machines() {
        return machines;
    }

    /** The node's first machine that is still in the world. */
    public Machine machine(int node) {
        return machines.stream().filter(machine -> machine.node == node).findFirst().orElseThrow();
    }

    public Machine addMachine(int node, long keyRank) {
        machines.add(new Machine(this, keys.signer(node, keyRank), false));
        return machines.getLast();
    }

    /** As {@code node add} does, it puts in the bundle the base that most of the directory's members have, if there is one. */
    public Machine enrol(int node, long keyRank) {
        List<Integer> members = history.directory().topology().placement(Shards.DIRECTORY).current();
        List<byte[]> bases = machines.stream().filter(machine -> members.contains(machine.node))
                .flatMap(machine -> Stream.ofNullable(machine.directoryBase))
                .toList();
        Machine added = addMachine(node, keyRank);
        added.directoryBase = bases.stream().filter(base -> bases.stream().filter(other -> Arrays.equals(base, other))
                .count() >= Shards.majority(members.size())).findFirst().orElse(null);
        return added;
    }

    /** Copies a machine's bundle to another, which has an empty disk. */
    public Machine addTwin(Machine original) {
        Machine twin = new Machine(this, original.signer, true);
        twin.knownFloors.putAll(original.knownFloors);
        twin.pin = original.pin;
        twin.directoryBase = original.directoryBase;
        original.markBehind();
        machines.add(twin);
        return twin;
    }

    public void scrap(Machine machine) {
        machine.kill();
        machines.remove(machine);
        network.changed();
    }

    /** Puts the restored cluster's machines in the place of those that have been scrapped, and starts none. */
    public void restore(Restored restored) {
        history.rewind(restored);
        List.copyOf(watchers).forEach(Watcher::restored);
        for (NodeEntry node : restored.directory().topology().members()) {
            Machine machine = addMachine(node.id(), node.keyFloor());
            machine.firstBoot = false;
            machine.pin = restored.directory().position();
            restored.directory().topology().nodes()
                    .forEach(each -> machine.knownFloors.put(each.id(), each.keyFloor()));
            try {
                Seed.decode(cluster(), restored.seed(node.id()).encode()).plant(machine.disk.mount(), cluster(),
                        node.id(), StoreSettings.TINY);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    public void unwatch(Watcher watcher) {
        watchers.remove(watcher);
    }

    public void unwatchAll(Class<? extends Watcher> kind) {
        watchers.removeIf(kind::isInstance);
    }

    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    public void tell(Consumer<Watcher> news) {
        for (int i = 0; i < watchers.size(); i++) {
            news.accept(watchers.get(i));
        }
    }

    /** Sends a client's request. There is no reply if the process dies first. */
    public Call call(Boot boot, Request request, Consumer<Reply> then) {
        return call(boot, request, vary(shape.linkNanos()), then);
    }

    public Call call(Boot boot, Request request, long delayNanos, Consumer<Reply> then) {
        Call call = new Call(this, boot, request, false);
        trace(() -> "client: " + call);
        tell(watcher -> watcher.asked(call));
        List<Call> items = Invocation.itemsOf(request).stream().map(item -> new Call(this, boot, item, true)).toList();
        items.forEach(item -> tell(watcher -> watcher.asked(item)));
        Reservation reservation = pools.computeIfAbsent(boot, _ -> Pools.forMemory(0))
                .open(request instanceof Request.Write append ? Payer.tenant(append.tenant()) : Payer.OPERATORS);
        boolean excused = history.mayBeMisled(boot, request);
        boot.later(delayNanos, () -> boot.engine().handle(asReceived(request), reservation, reply -> {
            trace(() -> "client: " + call + " gives " + Words.of(reply));
            reservation.close();
            call.answer(reply);
            Invocation.answerItems(items, reply);
            if (!excused && !history.mayBeMisled(boot, request)) {
                tell(watcher -> watcher.answered(call, reply));
                items.forEach(item -> tell(watcher -> watcher.answered(item, Objects.requireNonNull(item.reply()))));
                scheduler.after(shape.linkNanos(), () -> then.accept(reply));
            }
        }));
        return call;
    }

    /** A node takes a write's events as its client port reads them. */
    private static Request asReceived(Request request) {
        if (!(request instanceof Request.Write)) {
            return request;
        }
        WireWriter out = new WireWriter();
        request.write(out);
        try {
            return WireReader.whole(out.toBytes(), Request::read);
        } catch (MalformedException onlyHttpsCouldBringIt) {
            return request;
        }
    }

    /** About the usual time, and once in a while many times more. */
    public long vary(long usualNanos) {
        return dice.nextLong(usualNanos / 2, dice.oneIn(64) ? 10 * usualNanos : 2 * usualNanos);
    }

    public void reach(Landmark landmark, Boot boot) {
        landmarks[landmark.ordinal()]++;
        trace(() -> boot + " reaches " + landmark);
        tell(watcher -> watcher.reached(landmark, boot));
    }

    /** For a landmark that is not in any node. */
    public void reach(Landmark landmark) {
        landmarks[landmark.ordinal()]++;
        trace(() -> "reached " + landmark);
    }

    public long timesReached(Landmark landmark) {
        return landmarks[landmark.ordinal()];
    }

    public void trace(Supplier<String> line) {
        if (tracer != null) {
            tracer.accept(String.format(Locale.ROOT, "%10.6f %s", scheduler.now() / 1e9, line.get()));
        }
    }

    public void fingerprint(byte[] frame) {
        frames.update(frame);
    }

    /** Differs between two runs if any frame or the number of events does. */
    public long fingerprint() {
        return scheduler.events() << 32 ^ frames.getValue();
    }

    /** The state of every node and replica, one to a line. */
    public String describe() {
        StringBuilder text = new StringBuilder();
        Topology topology = history.directory().topology();
        topology.shards().forEach(shard -> text.append("  s" + shard + " settled " + topology.placement(shard).settled()
                + " of " + topology.placement(shard).generations().stream().map(each -> each.voters()).toList()
                + ", committed " + history.log(shard).size() + "\n"));
        for (Machine machine : machines) {
            Boot boot = machine.boot();
            text.append("  " + (boot == null ? machine + " down" : boot) + (machine.isIntact() ? "" : " (disk lost)")
                    + " key " + Words.rank(machine.signer.keyCertificate().rank()) + " floor "
                    + Words.rank(history.directory().keyFloor(machine.node)));
            if (boot != null) {
                text.append(" directory " + boot.engine().directory().version() + " links " + boot.wires.keySet() + " "
                        + boot.store().trouble());
                topology.shards().forEach(shard -> {
                    Replica replica = boot.engine().replica(shard);
                    text.append(replica == null ? "" : "\n    s" + shard + " " + Words.of(replica));
                });
            }
            text.append('\n');
        }
        return text.toString();
    }
}
