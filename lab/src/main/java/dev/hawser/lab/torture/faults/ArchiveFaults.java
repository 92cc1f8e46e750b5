package dev.hawser.lab.torture.faults;

import dev.hawser.cli.InProcess;
import dev.hawser.cli.Main;
import dev.hawser.lab.torture.rig.S3Front;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Makes nodes archive and trim, and makes their store fail and lie. Every object is put back afterwards. */
final class ArchiveFaults {
    private static final int MOST_OBJECTS = 2000;
    private static final int MANY_VOLUMES = 300;
    private static final int LATEST_KILL_MILLIS = 10_000;
    private static final String[] FLUSH = {"archive", "flush", "--timeout", "100"};

    private ArchiveFaults() {}

    static void flush(Step step) throws InterruptedException {
        step.operate(FLUSH);
    }

    /** A fault beside it may put an old disk back, so then nothing is searched. */
    static void purge(Step step) throws IOException, InterruptedException {
        if (step.random.nextBoolean()) {
            killPurge(step);
        }
        long start = step.recorder.now();
        step.operate("archive", "purge", "--timeout", "100");
        if (step.alone) {
            Objects.requireNonNull(step.workload.remover()).search(step.rig.foldersWithEvents(), start);
        }
    }

    private static void killPurge(Step step) throws IOException, InterruptedException {
        Process purge = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path"),
                Main.class.getName(), "archive", "purge", "--profile", step.rig.cluster.adminProfile().toString())
                .redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
        try {
            int millis = step.random.nextInt(LATEST_KILL_MILLIS);
            step.note(purge.waitFor(millis, TimeUnit.MILLISECONDS)
                    ? "a first purge exited with " + purge.exitValue()
                    : "a first purge was killed after " + millis + " ms");
        } finally {
            purge.destroyForcibly().waitFor();
        }
    }

    /** Each flush gives a shard one more volume, so its tables are merged many times over. */
    static void flushOften(Step step) throws IOException, InterruptedException {
        long volumes = 0;
        while (volumes < MANY_VOLUMES) {
            new InProcess(step.rig.cluster.adminProfile()).run("", FLUSH);
            volumes = step.rig.archive().objects().stream()
                    .filter(object -> object.toString().matches(".*/shards/\\d+/[^/]+-0")).count();
        }
        step.note(volumes + " volumes");
    }

    static void unmount(Step step) throws IOException, InterruptedException {
        step.rig.archive().mount(false);
        try {
            step.lingerWithWritesIfAlone();
        } finally {
            step.rig.archive().mount(true);
        }
    }

    static void misbehave(Step step, S3Front.Mood mood) throws IOException, InterruptedException {
        step.rig.front().set(mood);
        try {
            step.lingerWithWritesIfAlone();
        } finally {
            step.rig.front().set(S3Front.Mood.SOUND);
        }
    }

    /** A third of the objects vanish, have a bit of every kilobyte flipped, or get another's content. */
    static void lie(Step step) throws IOException, InterruptedException {
        List<Path> all = new ArrayList<>(step.rig.archive().objects());
        Collections.shuffle(all, step.random);
        List<Path> victims = all.subList(0, Math.min(MOST_OBJECTS, all.size() / 3));
        step.note(victims.size() + " objects");
        for (Path object : victims) {
            Files.createLink(kept(object), object);
            switch (step.random.nextInt(3)) {
                case 0 -> Files.delete(object);
                case 1 -> replace(object, flipped(step, Files.readAllBytes(object)));
                default -> replace(object, Files.readAllBytes(all.getLast()));
            }
        }
        try {
            step.lingerWithWritesIfAlone();
        } finally {
            for (Path object : victims) {
                Files.move(kept(object), object, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private static byte[] flipped(Step step, byte[] bytes) {
        for (int at = step.random.nextInt(Math.clamp(bytes.length, 1, 1024)); at < bytes.length; at += 1024) {
            bytes[at] ^= (byte) (1 << step.random.nextInt(Byte.SIZE));
        }
        return bytes;
    }

    private static void replace(Path object, byte[] bytes) throws IOException {
        Files.move(Files.write(object.resolveSibling(".false"), bytes), object, StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path kept(Path object) {
        return object.resolveSibling(".true-" + object.getFileName());
    }
}
