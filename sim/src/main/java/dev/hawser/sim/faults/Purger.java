package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one shard after another through the steps of {@code archive purge}. Faults may stop it anywhere. */
public final class Purger {
    private static final Pattern MARKER = Pattern.compile("<secret \\d+>");
    private static final int TRIES = 20;

    private final World world;
    private final MemoryStore store;
    private boolean running;
    private int underWay;

    public Purger(World world) {
        this.world = world;
        store = (MemoryStore) world.archive.faultless();
    }

    /** For an event's id or data, which no file may have once the event is purged. */
    public static String marker(int number) {
        return "<secret " + number + ">";
    }

    /** Two purges run at once. */
    public void start() {
        running = true;
        purgeAny();
        purgeAny();
    }

    public void stop() {
        running = false;
    }

    private void purgeAny() {
        if (running) {
            new Purge(world.dice.nextInt(world.shape.shards()),
                    () -> world.scheduler.after(world.dice.spread(10 * MILLI, 2 * SECOND), this::purgeAny)).begin();
        }
    }

    /** A sound cluster must be purged of every removal so far. */
    public void requireGone() {
        world.scheduler.runUntil(() -> underWay == 0, 600 * SECOND);
        Set<String> removed = removedMarkers();
        for (int shard = 0, tries = 0; shard < world.shape.shards(); tries++) {
            Purge purge = new Purge(shard, () -> {});
            purge.begin();
            world.scheduler.runUntil(() -> underWay == 0, 600 * SECOND);
            if (purge.trouble == null) {
                shard++;
                tries = 0;
            } else if (tries == TRIES) {
                throw new Violation("progress", "shard " + shard + " is not purged: " + purge.trouble);
            } else {
                world.scheduler.run(SECOND);
            }
        }
        store.objects().forEach((name, bytes) -> requireNone(removed, name, bytes));
        world.network.running().stream().filter(this::isMember).map(boot -> boot.machine)
                .forEach(machine -> machine.disk.names()
                        .forEach(name -> requireNone(removed, machine + "'s " + name, machine.disk.contents(name))));
    }

    private boolean isMember(Boot boot) {
        Topology topology = world.history.directory().topology();
        return topology.hasNode(boot.node()) && !topology.node(boot.node()).removed();
    }

    private Set<String> removedMarkers() {
        Set<String> ids = new HashSet<>();
        for (int shard = 0; shard < world.shape.shards(); shard++) {
            List<History.Fact> log = world.history.log(shard);
            for (History.Fact ruled : log) {
                if (ruled.entry.body() instanceof RulingEntry entry && entry.ruling() instanceof Removal removal) {
                    log.forEach(fact -> fact.entry.events().stream()
                            .filter(event -> removal.covers(fact.entry.body().owner(), event.stream(), event.index()))
                            .forEach(event -> ids.add(event.event().id())));
                }
            }
        }
        return ids;
    }

    private static void requireNone(Set<String> removed, String file, byte[] bytes) {
        MARKER.matcher(new String(bytes, StandardCharsets.ISO_8859_1)).results().map(found -> found.group())
                .filter(removed::contains).findFirst().ifPresent(marker -> {
                    throw new Violation("gone means gone", file + " still has " + marker);
                });
    }

    private final class Purge {
        @Nullable
        String trouble = "it does not end";
        private final int shard;
        private final Runnable ended;
        private final ShardObjects objects;

        Purge(int shard, Runnable ended) {
            this.shard = shard;
            this.ended = ended;
            objects = new ShardObjects(world.archive, world.cluster(), shard);
        }

        void begin() {
            underWay++;
            archive(Archiver.Depth.SWEEP, swept -> {
                if (swept.sweptThrough() == 0) {
                    end(null);
                } else {
                    wipe(swept.sweptThrough(), world.scheduler.now() + 20 * SECOND);
                }
            });
        }

        private void wipe(long through, long deadline) {
            List<Boot> left = world.network.running().stream()
                    .filter(boot -> isMember(boot) && !boot.isPaused()
                            && boot.store().trims().goneThrough(shard) < through)
                    .toList();
            if (left.isEmpty()) {
                try {
                    ShardPurge purge = new ShardPurge(objects, store);
                    archive(Archiver.Depth.VOLUME,
                            newest -> end(purge.run(newest, (_, _) -> true, ShardPurge.Consent.WITHHELD).problem()));
                } catch (StoreException failure) {
                    end(failure.getMessage());
                }
            } else if (world.scheduler.now() > deadline) {
                end(left + " are not wiped through " + through);
            } else {
                left.forEach(boot -> {
                    var _ = boot.engine().wipe(Map.of(shard, through));
                });
                world.scheduler.after(300 * MILLI, () -> wipe(through, deadline));
            }
        }

        private void archive(Archiver.Depth depth, Consumer<Base> then) {
            List<CompletableFuture<Void>> flushes = world.network.running().stream()
                    .map(boot -> boot.engine().archiveFlush(shard, depth)).toList();
            awaitBase(flushes, world.scheduler.now() + 10 * SECOND, then);
        }

        private void awaitBase(List<CompletableFuture<Void>> flushes, long deadline, Consumer<Base> then) {
            if (flushes.stream().anyMatch(flush -> flush.state() == Future.State.SUCCESS)) {
                try {
                    world.history.log(shard).reversed().stream()
                            .flatMap(fact -> Stream.ofNullable(
                                    fact.entry.body() instanceof ControlEntry control ? control.archived() : null))
                            .findFirst().ifPresentOrElse(newest -> then.accept(objects.base(newest.statement().base())),
                                    () -> end(null));
                } catch (StoreException failure) {
                    end(failure.getMessage());
                }
            } else if (world.scheduler.now() > deadline || flushes.stream().allMatch(Future::isDone)) {
                end("it is not archived");
            } else {
                world.scheduler.after(50 * MILLI, () -> awaitBase(flushes, deadline, then));
            }
        }

        private void end(@Nullable String why) {
            world.trace(() -> "purge of shard " + shard + ": " + Objects.toString(why, "done"));
            if (why == null) {
                world.network.running().forEach(boot -> boot.engine().histories().dropCaches());
            }
            trouble = why;
            underWay--;
            ended.run();
        }
    }
}
