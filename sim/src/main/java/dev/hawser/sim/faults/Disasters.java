package dev.hawser.sim.faults;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.engine.recovery.RecoverySteps;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.restore.Cut;
import dev.hawser.restore.CutFinder;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.checks.OneHistory;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.History.Fact;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a cluster through several losses of a majority and put-backs, each mended as the manual says. In between, lost disks turn up,
 * clocks are wrong, and the usual faults strike. Every shard has the same members, and the directory has either those or others.
 */
public final class Disasters {
    private static final long PATIENCE = 120 * SECOND;
    private static final int MOST_COMMANDS = 8;
    private static final List<Fault> AFTERSHOCKS = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.TOTAL_POWER_LOSS,
            Fault.PAUSE,
            Fault.ISOLATE, Fault.PARTITION, Fault.ONE_WAY_PARTITION, Fault.LAG, Fault.MESSAGE_LOSS, Fault.REPLAY,
            Fault.REBUILD);

    private record LostDisk(Machine machine, SimulatedDisk disk) {}

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final Archivist archivist;
    private final Ledgers ledgers;
    private final OneHistory check;
    private final List<Machine> members;
    /** Those that the members hold. */
    private final List<Integer> shards;
    private final List<LostDisk> lostDisks = new ArrayList<>();
    private final List<List<Runnable>> backups = new ArrayList<>();
    /** The members whose disks may be empty or of another history. */
    private final Set<Machine> unsound = new HashSet<>();
    /** By shard, where the archive has been seen to end since the last recovery. */
    private final Map<Integer, @Nullable Fact> flushed = new HashMap<>();
    /** By shard, the record with which the last purge began to delete. The shard may since have gone on without it. */
    private final Map<Integer, Fact> purged = new HashMap<>();
    /** By shard, the one that it goes on in. */
    private final Map<Integer, RecoveryRecord> histories = new HashMap<>();
    private @Nullable Erasers erasers;

    /** The cluster must run, with an archive. The directory is spared if there are three nodes for it besides the members. */
    public Disasters(World world, Operator operator, Archivist archivist) {
        this.world = world;
        this.operator = operator;
        this.archivist = archivist;
        dice = world.dice;
        ledgers = new Ledgers(world, operator);
        check = new OneHistory(world);
        members = List.copyOf(world.machines().subList(0, world.shape.replicas()));
        shards = IntStream.range(world.shape.nodes() > members.size() ? 0 : DIRECTORY, world.shape.shards()).boxed()
                .toList();
    }

    /** The same as {@link #run}, while streams are erased and purged. */
    public void runWithPurges() {
        erasers = new Erasers(world, operator);
        ledgers.sendAlso(erasers::send);
        run();
    }

    /** No recovery may go on from a copy that was made before it. */
    private void purge(Erasers with) {
        List<Fact> before = shards.stream().map(check::tip).toList();
        with.purge(check);
        backups.clear();
        lostDisks.clear();
        converge();
        before.forEach(old -> OneHistory.backFrom(check.tip(old.entry.shard())).stream()
                .takeWhile(fact -> !fact.equals(old)).filter(Disasters::beginsToDelete).findFirst()
                .ifPresent(fact -> purged.put(fact.entry.shard(), fact)));
    }

    private static boolean beginsToDelete(Fact fact) {
        return fact.entry.body() instanceof RulingEntry entry && entry.ruling() instanceof PurgeRecord record
                && record.stage() == PurgeRecord.Stage.BEGUN && record.swept() > 0;
    }

    public void run() {
        world.watch(check);
        if (!shards.contains(DIRECTORY)) {
            List<Integer> nodes = world.machines().stream().map(machine -> machine.node).toList();
            operator.move(DIRECTORY, nodes.subList(members.size(), nodes.size()));
            shards.forEach(shard -> operator.move(shard, nodes.subList(0, members.size())));
        }
        new Recovery(world, operator, () -> {}).run();
        world.unwatchAll(Check.class);
        world.watch(check);
        shards.forEach(shard -> check.goesOnFrom(world.history.log(shard).getLast()));
        for (int left = dice.nextInt(2, 5); left >= 0; left--) {
            shake();
            if (left == 0 || backups.isEmpty() || !dice.oneIn(4)) {
                converge();
                Stream.ofNullable(erasers).forEach(this::purge);
                backups.add(members.stream().map(Machine::copyWithBundle).toList());
                ledgers.run(dice.nextLong(6 * SECOND));
                ledgers.resumeCursors(check);
                requireRestorable();
                if (erasers != null && left > 0 && dice.oneIn(2)) {
                    erasers.beginAPurge();
                    ledgers.run(dice.nextLong(10 * SECOND));
                }
            }
            if (left > 0) {
                strike();
            }
        }
    }

    /** Faults that the cluster must bear by itself. */
    private void shake() {
        Nemesis nemesis = new Nemesis(world, operator, new Clients(world, operator),
                dice.shuffled(AFTERSHOCKS).subList(0, dice.among(1, 2, 5)));
        nemesis.start(dice.among(1, 2, 10) * SECOND);
        for (int left = dice.nextInt(2, 7); left > 0; left--) {
            Machine machine = dice.pick(members);
            switch (dice.nextInt(10)) {
                case 9 -> archivist.forge();
                case 0 -> machine.setClockError(dice.among(-48, -2, 0, 2, 96) * 3_600_000L);
                case 1 -> world.archive.set(FaultyStore.Fault.DOWN, dice.among(0, 1));
                case 2 -> replaceDisk(new LostDisk(machine, new SimulatedDisk(0)));
                case 5 -> order(machine);
                case 3, 4 -> members.forEach(Machine::start);
                default -> dice.shuffled(lostDisks).stream().limit(dice.among(1, 2)).forEach(this::replaceDisk);
            }
            ledgers.run(dice.spread(10 * MILLI, 5 * SECOND));
            checkSafeToStop(shards.stream().flatMap(this::serving)
                    .flatMap(leader -> Stream.ofNullable(committed(leader))).toList());
        }
        nemesis.stop();
        world.unwatch(nemesis);
        world.archive.heal();
    }

    private void checkSafeToStop(List<Fact> needed) {
        new SafeToStop(world).check(members.stream().map(machine -> machine.node).toList(), needed);
    }

    /** A directory that may itself be rewound gets only orders whose loss needs no mending. */
    private void order(Machine machine) {
        if (shards.contains(DIRECTORY)) {
            byte[] remark = operator
                    .sign(new SignedCommand(Id128.random(dice), "operator", 0, List.of(new Change.Remark("a remark"))));
            world.network.running().stream().filter(boot -> boot.leads(DIRECTORY))
                    .forEach(boot -> boot.engine().submit(remark));
        } else if (dice.oneIn(2)) {
            operator.move(dice.pick(shards), dice.shuffled(members).stream().map(member -> member.node).toList());
        } else {
            operator.rotateKeys(List.of(machine.node));
        }
    }

    /** Only while that leaves a majority sound. */
    private void replaceDisk(LostDisk found) {
        unsound.removeIf(machine -> machine.boot() != null && machine.boot().store().isIdle()
                && shards.stream().allMatch(shard -> hasRejoined(machine, shard)));
        if (2 * (unsound.size() + (unsound.contains(found.machine) ? 0 : 1)) < members.size()) {
            unsound.add(found.machine);
            found.machine.restoreKnownCopy(found.disk);
            found.machine.start();
        }
    }

    private boolean hasRejoined(Machine machine, int shard) {
        Replica replica = replica(machine, shard);
        return replica != null && replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED
                && replica.history().equals(histories.getOrDefault(shard, RecoveryRecord.NONE))
                && OneHistory.holds(check.tip(shard), committed(replica));
    }

    private static @Nullable Replica replica(Machine machine, int shard) {
        Boot boot = machine.boot();
        return boot == null ? null : boot.engine().replica(shard);
    }

    private Stream<Replica> replicas(int shard) {
        return members.stream().flatMap(machine -> Stream.ofNullable(replica(machine, shard)));
    }

    private @Nullable Fact committed(Replica replica) {
        return world.history.fact(replica.log().committed().hash());
    }

    private void converge() {
        for (long end = world.scheduler.now() + PATIENCE; !members.stream().allMatch(this::hasConverged);) {
            if (world.scheduler.now() > end) {
                throw new Violation("progress",
                        members.stream().filter(machine -> !hasConverged(machine)).toList() + " do not rejoin");
            }
            members.forEach(Machine::start);
            world.scheduler.run(100 * MILLI);
        }
    }

    private boolean hasConverged(Machine machine) {
        Boot boot = machine.boot();
        return boot != null
                && (!shards.contains(DIRECTORY)
                        || boot.engine().directory().position().equals(check.tip(DIRECTORY).entry.position()))
                && shards.stream().allMatch(shard -> hasRejoined(machine, shard)
                        && check.tip(shard).equals(committed(Objects.requireNonNull(replica(machine, shard)))));
    }

    /** A restore must take the history that the cluster serves, without being told. */
    private void requireRestorable() {
        List<Fact> tips = IntStream.range(0, world.shape.shards()).mapToObj(check::tip).toList();
        archivist.flushAll();
        CutFinder finder = new CutFinder(EraChoice.read(world.archive, world.cluster(), HistoryChoice.NONE),
                Retirements.NONE, HistoryChoice.NONE, dice.oneIn(4), _ -> {});
        for (Fact tip : tips) {
            Cut cut = finder.find(tip.entry.shard());
            Fact end = world.history.fact(cut.end().hash());
            if (archivist.unexplained(cut.damage()) != null || !OneHistory.holds(check.tip(cut.shard()), end)
                    || !OneHistory.holds(end, lastEvent(tip))) {
                throw new Violation("archive",
                        "the log has " + tip + ", and a restore ends at " + end + ": " + cut.damage());
            }
            flushed.put(cut.shard(), end);
        }
    }

    private static @Nullable Fact lastEvent(Fact last) {
        return OneHistory.backFrom(last).stream()
                .filter(fact -> fact.entry.body() instanceof EventsBody).findFirst().orElse(null);
    }

    private void strike() {
        // No recovery makes up for the last copy of the directory.
        List<Machine> spared = dice.shuffled(members).stream()
                .filter(machine -> shards.contains(DIRECTORY) && hasConverged(machine)).limit(1).toList();
        boolean putsBack = dice.oneIn(3) || (shards.contains(DIRECTORY) && spared.isEmpty());
        List<Machine> exposed = members.stream().filter(machine -> !spared.contains(machine)).toList();
        if (dice.oneIn(2)) {
            // It is left with entries that the others replace.
            Machine leader = members.stream().filter(machine -> machine.boot() != null && machine.boot().leads(0))
                    .findFirst().orElse(members.getFirst());
            world.network.partition(List.of(leader),
                    world.machines().stream().filter(other -> !other.equals(leader)).toList());
            IntStream.range(0, 8).forEach(_ -> ledgers.send());
            ledgers.run(dice.nextLong(6 * SECOND));
            leader.cutPower();
            world.network.heal();
            ledgers.takeCursors(check);
        }
        for (Machine machine : dice.shuffled(members)) {
            machine.cutPower();
            ledgers.run(dice.among(0, 0, 1, 3) * SECOND);
        }
        Map<Integer, Fact> before = check.suspend();
        archivist.forge();
        int majority = Shards.majority(members.size());
        List<Machine> lost = putsBack
                ? members
                : dice.shuffled(exposed).subList(0, dice.nextInt(majority, exposed.size() + 1));
        lost.forEach(machine -> lostDisks.add(new LostDisk(machine, machine.disk.copy())));
        boolean storeIsDown = false;
        if (putsBack) {
            dice.pick(backups).forEach(Runnable::run);
            if (dice.oneIn(2)) {
                world.archive.set(FaultyStore.Fault.DOWN, 1);
                storeIsDown = true;
            }
        } else {
            lost.forEach(Machine::wipe);
            lost.forEach(Machine::deleteDirectoryBase);
        }
        List<Machine> away = dice.shuffled(exposed).subList(0,
                dice.nextInt(members.size() - majority + 1));
        members.stream().filter(machine -> !away.contains(machine)).forEach(Machine::start);
        if (storeIsDown) {
            // The operator's word is false, so the shards serve before the command.
            world.network.running().forEach(operator::goOnWithoutArchive);
            flushed.clear();
            if (dice.oneIn(2)) {
                // Long enough for their logs to grow past old cursors.
                away.forEach(Machine::start);
                world.network.running().forEach(operator::goOnWithoutArchive);
                ledgers.run(20 * SECOND);
            }
        }
        ledgers.run(dice.nextLong(3 * SECOND, 14 * SECOND));
        world.archive.heal();
        for (int shard : shards) {
            if (serving(shard).anyMatch(replica -> !OneHistory.holds(committed(replica), flushed.get(shard)))) {
                throw new Violation("archive", "shard " + shard + " goes on by itself without " + flushed.get(shard));
            }
            recover(shard, putsBack, lost, Objects.requireNonNull(before.get(shard)));
            if (erasers != null && storeIsDown) {
                erasers.forgetAllBut(shard, List.of(check.tip(shard)));
            }
        }
        Stream.ofNullable(erasers).forEach(Erasers::requireHidden);
        flushed.clear();
        unsound.addAll(members);
    }

    /** As the command does. Returns whether they are made. */
    private boolean awaitErasures(int shard) {
        for (int tries = 0; erasers != null && new Survey(world)
                .ask(List.copyOf(world.network.running()), engine -> engine.recover(RecoverySteps::lackingErasures),
                        SECOND)
                .values().stream().anyMatch(lacking -> lacking.contains(shard)); tries++) {
            if (tries == 20) {
                return false;
            }
            world.scheduler.run(SECOND);
        }
        return true;
    }

    /** The entries of a log that a certificate in force ends at. A thief or former members could have made any other. */
    private Stream<Fact> certifiedIn(Fact last, Catalog catalog) {
        int shard = last.entry.shard();
        Directory directory = world.history.directory();
        return new StoreGate(catalog, directory, new Proofs(directory), _ -> {}).certificates(shard)
                .filter(certificate -> certificate.statement().generation() >= directory.settledGeneration(shard)
                        && certificate.seals().stream()
                                .noneMatch(seal -> directory.isRetired(seal.node(), seal.signer().rank())))
                .flatMap(certificate -> Stream.ofNullable(world.history.fact(certificate.statement().end().hash())))
                .filter(end -> OneHistory.holds(last, end));
    }

    /** For a command that asks which copy to keep. */
    private Machine longestCopyOf(Fact last) {
        return members.stream().max(Comparator.comparingLong(machine -> {
            Replica replica = replica(machine, last.entry.shard());
            return replica == null
                    ? -1
                    : replica.log().last().index() == 0
                            ? 0
                            : OneHistory.holds(last, committed(replica)) ? replica.log().committed().index() + 2 : 1;
        })).orElseThrow();
    }

    private Stream<Replica> serving(int shard) {
        return replicas(shard).filter(Replica::takesProposals);
    }

    /** A founder that has restarted needs that, if a member is away. */
    private void vouchIfAdvised(int shard) {
        ClusterStatus status = new Survey(world).look();
        if (status.needsAnOperator(shard) && !status.needsRecovery(status.shard(shard))) {
            members.stream().flatMap(machine -> Stream.ofNullable(machine.boot())).forEach(operator::vouch);
        }
    }

    /** Runs the command until the shard serves. It may die half-way, and a node may pause or crash under it. */
    private void recover(int shard, boolean putsBack, List<Machine> lost, Fact before) {
        Catalog catalog = new Catalog(world.archive.faultless(), 0);
        List<Fact> survived = replicas(shard).flatMap(replica -> Stream.ofNullable(committed(replica)))
                .filter(fact -> OneHistory.holds(before, fact)).toList();
        boolean refused = false;
        boolean needsARestore = false;
        boolean isDoubted = false;
        Set<RecoveryRecord> records = new HashSet<>();
        for (int tries = 1; tries <= MOST_COMMANDS; tries++) {
            boolean stumbles = tries <= 2 && dice.oneIn(4);
            Salvager salvager = new Salvager(world, operator, putsBack,
                    refused ? List.of(longestCopyOf(before).node) : List.of());
            // After a refusal for a purge the seed goes on as `--without-archive` does while the store is down.
            if (!needsARestore) {
                salvager.heeding(catalog);
            }
            Boot paused = tries == 1 && dice.oneIn(2) ? dice.pick(members).boot() : null;
            if (paused != null) {
                paused.pause(true);
                world.scheduler.after(dice.nextLong(8 * SECOND), () -> paused.pause(false));
            }
            Set<Integer> named = lost.stream().map(machine -> machine.node).collect(Collectors.toSet());
            List<Boot> nodes = salvager.agreed(shard, named);
            if (nodes != null && shard == DIRECTORY) {
                if (!salvager.prepareDirectory(nodes, catalog)) {
                    refused = true;
                    continue;
                }
                nodes = salvager.agreed(shard, named);
            }
            RecoveryRecord record = nodes == null
                    ? null
                    : salvager.recover(shard, nodes, salvager.archived(catalog, shard),
                            signed -> catalog.put(signed, dice), _ -> !stumbles || dice.oneIn(2));
            Stream.ofNullable(record).forEach(records::add);
            needsARestore |= salvager.hasMetAPurge();
            isDoubted |= salvager.hasWaivedErasures();
            if (needsARestore && survived.stream().anyMatch(fact -> OneHistory.holds(fact, purged.get(shard)))) {
                throw new Violation("progress", "a copy of shard " + shard + " from after the purge is refused");
            }
            if (nodes == null && !records.isEmpty()) {
                vouchIfAdvised(shard);
                if (needsARestore) {
                    world.network.running().forEach(operator::goOnWithoutArchive);
                }
            } else if (record != null && !stumbles) {
                checkSafeToStop(survived);
            }
            if (stumbles && dice.oneIn(2)) {
                world.scheduler.run(dice.spread(MILLI, SECOND));
                Machine machine = dice.pick(members);
                machine.cutPower();
                machine.start();
            }
            Predicate<Replica> recovered = replica -> record == null
                    ? records.contains(replica.history())
                    : replica.history().equals(record);
            refused = nodes != null && record == null && !salvager.hasMetAPurge();
            if (world.scheduler.runUntil(() -> serving(shard).anyMatch(recovered),
                    (record == null ? 3 : 20) * SECOND)) {
                Replica leader = serving(shard).filter(recovered).findFirst().orElseThrow();
                Fact first = Objects.requireNonNull(committed(leader));
                if (!survived.stream().allMatch(fact -> OneHistory.holds(first, fact))) {
                    throw new Violation("best copy", first + " goes on without one of " + survived);
                }
                check.goesOnFrom(first);
                histories.put(shard, leader.history());
                if (!awaitErasures(shard)) {
                    continue;
                } else if (erasers != null && (needsARestore || isDoubted)) {
                    erasers.forgetAllBut(shard, Stream.concat(Stream.of(check.tip(shard)),
                            needsARestore ? Stream.empty() : certifiedIn(before, catalog).limit(1)).toList());
                }
                return;
            }
            if (record != null && !stumbles) {
                break;
            }
        }
        throw new Violation("progress", "shard " + shard + " is not recovered");
    }
}
