package dev.hawser.lab.torture.faults;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.load.Caller;
import dev.hawser.lab.torture.load.Workload;
import dev.hawser.lab.torture.rig.Health;
import dev.hawser.lab.torture.rig.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Causes faults one step at a time, and after each step requires the cluster to become whole again. */
public final class Nemesis {
    public record Stage(Rig rig, Admin admin, Caller caller, Workload workload, Recorder recorder) {}

    record Named(String name, FaultKind.Action action) {
        static Named of(FaultKind kind) {
            return new Named(kind.toString(), kind.action());
        }
    }

    public static final Duration RECOVERY_LIMIT = Duration.ofSeconds(90);
    private static final Duration WARM_UP = Duration.ofSeconds(5);
    private static final Duration CALM = Duration.ofMillis(400);

    private final Stage stage;
    private final Rig rig;
    private final SplittableRandom random;
    private final Consumer<String> log;
    private final Disks disks = new Disks();
    private final long began;

    public Nemesis(Stage stage, SplittableRandom random, Consumer<String> log) {
        this.stage = stage;
        this.rig = stage.rig();
        this.random = random;
        this.log = log;
        began = stage.recorder().now();
    }

    /** Deals the kinds like cards, so that each comes up before any comes twice. Some get a second fault on top. */
    public void runRandom(List<FaultKind> kinds, Duration length) throws InterruptedException {
        int size = rig.members().size();
        List<FaultKind> deck = new ArrayList<>();
        while (stage.recorder().now() - began < length.toNanos() / 1000) {
            if (deck.isEmpty()) {
                deck.addAll(kinds);
                Collections.shuffle(deck, random);
                Thread.sleep(CALM);
            }
            FaultKind first = deck.removeLast();
            FaultKind second = kinds.get(random.nextInt(kinds.size()));
            List<FaultKind> step = random.nextInt(5) < 3 && first.mixesWith(second)
                    ? List.of(first, second)
                    : List.of(first);
            // Adding and removing take turns, so the cluster keeps its size.
            boolean atSize = rig.members().size() <= size && rig.hasSparePorts();
            if (!step.stream().allMatch(kind -> kind.possibleOn(rig)) || (first == FaultKind.ADD && !atSize)) {
                continue;
            }
            // A run is far shorter than a shard waits by itself, and every fault should meet a log that is trimmed.
            if (rig.hasArchive() && random.nextInt(3) == 0 && !take(List.of(Named.of(FaultKind.FLUSH)))) {
                return;
            }
            if ((step.stream().anyMatch(FaultKind::mayRemoveANode) && atSize && !take(List.of(Named.of(FaultKind.ADD))))
                    || !take(step.stream().map(Named::of).toList())) {
                return;
            }
        }
    }

    public void run(Scenario scenario) throws InterruptedException {
        Thread.sleep(WARM_UP);
        for (List<Named> step : scenario.steps(rig)) {
            if (!take(step)) {
                return;
            }
        }
    }

    /** Returns false if the cluster did not recover, since further faults could then exceed what is promised. */
    private boolean take(List<Named> faults) throws InterruptedException {
        Recorder recorder = stage.recorder();
        ClusterStatus before;
        try {
            before = stage.admin().survey();
        } catch (CliException e) {
            recorder.stuck("no status before " + faults.getFirst().name() + ": " + e.getMessage());
            Health.await(stage.admin(), RECOVERY_LIMIT);
            return false;
        }
        List<Step> steps = faults.stream()
                .map(_ -> new Step(stage, disks, before, faults.size() == 1, random.split())).toList();
        long start = recorder.now();
        long end = start;
        String wrong;
        try {
            Parallel.forEach(faults.size(), IntStream.range(0, faults.size()).boxed().toList(),
                    i -> faults.get(i).action().on(steps.get(i)));
            end = recorder.now();
            wrong = Health.await(stage.admin(), RECOVERY_LIMIT);
        } catch (IOException | CliException e) {
            wrong = e.getMessage();
        }
        String detail = IntStream.range(0, faults.size())
                .mapToObj(i -> faults.get(i).name() + " " + steps.get(i).notes())
                .collect(Collectors.joining(" + "));
        recorder.add(new Line.Fault(start, end, faults.stream().map(Named::name).toList(), detail));
        log.accept("%6.1f s  %s; %s".formatted((start - began) / 1e6, detail,
                wrong == null ? "whole " + (recorder.now() - end) / 1000 + " ms later" : "NO RECOVERY"));
        steps.getFirst().endPlannedWork(faults.getFirst().name());
        if (wrong != null) {
            recorder.stuck("after " + detail + ": " + wrong);
            rig.network.heal();
            // The audit should add to this finding only what a cluster that has had time to settle still gets wrong.
            Health.await(stage.admin(), RECOVERY_LIMIT);
            return false;
        }
        Thread.sleep(CALM);
        return true;
    }
}
