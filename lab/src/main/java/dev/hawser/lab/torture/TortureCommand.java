package dev.hawser.lab.torture;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.cli.InProcess;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Folders;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.lab.torture.faults.FaultKind;
import dev.hawser.lab.torture.faults.Nemesis;
import dev.hawser.lab.torture.faults.Scenario;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.load.Caller;
import dev.hawser.lab.torture.load.Remover;
import dev.hawser.lab.torture.load.RestoreAudit;
import dev.hawser.lab.torture.load.Workload;
import dev.hawser.lab.torture.rig.Health;
import dev.hawser.lab.torture.rig.MachineWatch;
import dev.hawser.lab.torture.rig.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Start a cluster of its own, load it under seeded faults, and check the history against every promise.")
public final class TortureCommand extends VerdictCommand {
    private static final int MOST_NODES = 50;
    private static final Duration AUDIT_PATIENCE = Duration.ofSeconds(60);

    @Option(names = "--seconds", paramLabel = "S", defaultValue = "60", description = "How long to go on causing faults (default: ${DEFAULT-VALUE}).")
    int seconds;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds the faults and the load (default: at random).")
    long seed = new SecureRandom().nextInt(1_000_000);

    @Option(names = "--nodes", paramLabel = "N", description = "Node processes, from 5 (default: 6).")
    @Nullable
    Integer nodes;

    @Option(names = "--shards", paramLabel = "K", description = "Shards (default: 32).")
    @Nullable
    Integer shards;

    @Option(names = "--rate", paramLabel = "R", description = "New appends a second; repeats and reads come on top (default: 500).")
    @Nullable
    Integer rate;

    @Option(names = "--faults", paramLabel = "KIND", split = ",", description = "Only these, of: ${COMPLETION-CANDIDATES}.")
    @Nullable
    List<FaultKind> faults;

    @Option(names = "--archive", description = "Nodes archive and trim, the store has faults too, and the run ends with a restore.")
    boolean archive;

    @Option(names = "--s3", description = "The same, with an S3 server of its own that takes 150 ms for each call.")
    boolean s3;

    @Option(names = "--erase", description = "As --archive, and the load also erases, deletes, expires and holds. Purges join the faults.")
    boolean erase;

    @Option(names = "--put-back", description = "With no archive: the run ends with every data folder put back from a copy.")
    boolean putBack;

    @Option(names = "--scenario", paramLabel = "NAME", description = "Fixed faults instead, at the size that they need: ${COMPLETION-CANDIDATES}.")
    @Nullable
    Scenario scenario;

    @Option(names = "--dir", paramLabel = "D", description = "A new folder for the cluster and the history (default: a temporary one, kept only if the run fails).")
    @Nullable
    Path dir;

    @Option(names = "--base-port", paramLabel = "P", description = "The first of 6 x (nodes + 30) loopback ports (default: free ones).")
    int basePort;

    @Override
    protected void run() throws IOException, InterruptedException, GeneralSecurityException {
        int nodeCount = Objects.requireNonNullElse(nodes, scenario == null ? 6 : scenario.nodes);
        int shardCount = Objects.requireNonNullElse(shards, scenario == null ? 32 : scenario.shards);
        int appendRate = Objects.requireNonNullElse(rate, scenario == null ? 500 : scenario.rate);
        require(nodeCount >= Genesis.DEFAULT_REPLICAS && nodeCount <= MOST_NODES, "--nodes is from 5 to " + MOST_NODES);
        require(seconds >= 1 && shardCount >= 1 && appendRate >= 1,
                "--seconds, --shards and --rate must be at least 1");
        require(basePort >= 0 && basePort <= 65_000, "--base-port is at most 65000");
        require(dir == null || !Files.exists(dir), dir + " exists; name a new folder");
        s3 |= faults != null && faults.stream().anyMatch(FaultKind::needsS3);
        erase |= faults != null && faults.contains(FaultKind.PURGE);
        require(!erase || !s3, "--erase is for an archive in a folder");
        archive |= s3 || erase || scenario == Scenario.ARCHIVE
                || (faults != null && faults.stream().anyMatch(FaultKind::needsArchive));
        putBack |= scenario == Scenario.OPERATIONS && !archive;
        require(!putBack || !archive, "--put-back is for a run with no archive");
        // The shim knows a node's files by the paths that the kernel reports.
        Path folder = (dir == null ? Files.createTempDirectory("hawser-torture-") : Files.createDirectories(dir))
                .toRealPath();
        Path history = folder.resolve("history.jsonl");
        terminal().note("Seed %d: %d nodes and %d shards in %s".formatted(seed, nodeCount, shardCount, folder));
        try (Recorder recorder = new Recorder(history);
                Rig rig = new Rig(folder, nodeCount, shardCount, basePort, archive, s3, terminal()::note);
                MachineWatch _ = new MachineWatch(rig.folder, recorder)) {
            rig.cluster.up(terminal()::progress);
            torture(rig, recorder, appendRate);
            recorder.add(new Line.End(recorder.source(), recorder.now()));
        }
        if (judge(List.of(history), Duration.ZERO) && dir == null) {
            Folders.delete(folder);
        } else {
            terminal().note("The history, the nodes' logs and their disks are in " + folder);
        }
    }

    private void torture(Rig rig, Recorder recorder, int appendRate)
            throws IOException, InterruptedException, GeneralSecurityException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = Profile.load(rig.cluster.adminProfile());
        recorder.add(new Line.Start(recorder.source(), recorder.now(), profile.cluster(), seed));
        try (Admin admin = Admin.connect(rig.cluster.adminProfile()); Caller caller = new Caller(profile, recorder)) {
            caller.aimAt(rig.members().stream().map(rig::advertised).toList());
            try (Workload workload = new Workload(caller, admin)) {
                workload.start(appendRate, random.split());
                if (erase) {
                    workload.startRemoving(admin, rig.cluster.adminProfile());
                }
                Nemesis nemesis = new Nemesis(new Nemesis.Stage(rig, admin, caller, workload, recorder), random,
                        terminal()::note);
                if (scenario == null) {
                    nemesis.runRandom(Objects.requireNonNullElse(faults,
                            Stream.of(FaultKind.values())
                                    .filter(kind -> (archive || !kind.needsArchive()) && (s3 || !kind.needsS3())
                                            && (erase || kind != FaultKind.PURGE))
                                    .toList()),
                            Duration.ofSeconds(seconds));
                } else {
                    nemesis.run(scenario);
                }
                terminal().progress("reading everything back");
                workload.stop();
                workload.audit(admin.directory(), AUDIT_PATIENCE);
                terminal().note(rejections(admin.survey()));
                if (archive) {
                    endWithRestore(rig, workload, recorder);
                    return;
                } else if (putBack) {
                    endWithPutBack(rig, workload, recorder);
                    return;
                }
            }
        }
        rig.recordChains(recorder);
    }

    private void endWithRestore(Rig rig, Workload workload, Recorder recorder)
            throws IOException, InterruptedException {
        terminal().progress("restoring from the archive");
        try {
            InProcess operator = new InProcess(rig.cluster.adminProfile());
            Remover remover = workload.remover();
            long purgeStart = recorder.now();
            if (remover != null) {
                operator.run("", "archive", "purge", "--timeout", "100");
                remover.search(rig.foldersWithEvents(), purgeStart);
            }
            operator.run("", "archive", "flush", "--timeout", "100");
            rig.archive().mount(false);
            RestoreAudit audit = workload.writeWhatARestoreLoses();
            rig.recordChains(recorder);
            rig.archive().mount(true);
            try (LocalCluster restored = rig.restore(); HawserClient client = restored.connect()) {
                audit.check(client);
                if (remover != null) {
                    remover.audit(client.withTimeout(AUDIT_PATIENCE));
                    remover.search(List.of(restored.dir()), purgeStart);
                }
            }
            terminal().note("The archive was verified and restored.");
        } catch (CliException failure) {
            recorder.stuck("no restore: " + failure.getMessage());
        }
    }

    /** The copies lack one append to each stream, and a move. */
    private void endWithPutBack(Rig rig, Workload workload, Recorder recorder)
            throws IOException, InterruptedException {
        terminal().progress("putting every disk back");
        try {
            rig.buryRemoved();
            rig.cluster.stopAll();
            for (int node : rig.members()) {
                rig.copyDisk(node);
            }
            rig.cluster.start(rig.members(), _ -> {});
            RestoreAudit audit = workload.writeWhatARestoreLoses();
            new InProcess(rig.cluster.adminProfile()).run("", "shards", "move", "--count", "" + rig.shards());
            rig.recordChains(recorder);
            rig.putBackEveryDisk();
            new InProcess(rig.cluster.adminProfile()).run("", "node", "vouch", "--accept-loss", "--put-back");
            try (Admin admin = Admin.connect(rig.cluster.adminProfile()); HawserClient client = rig.cluster.connect()) {
                String wrong = Health.await(admin, Nemesis.RECOVERY_LIMIT);
                if (wrong != null) {
                    throw CliException.failed(wrong);
                }
                audit.checkPutBack(client, rig.members());
                new InProcess(rig.cluster.adminProfile()).run("", "keys", "rotate", "--all");
            }
            terminal().note("Every disk was put back, and the cluster went on from there.");
        } catch (CliException failure) {
            recorder.stuck("no way on from the copies: " + failure.getMessage());
        }
    }

    private static String rejections(ClusterStatus status) {
        Map<String, Long> counts = new TreeMap<>();
        status.reports().values()
                .forEach(
                        report -> report.rejected().forEach((reason, count) -> counts.merge(reason, count, Long::sum)));
        counts.values().removeIf(count -> count == 0);
        return "Rejected by the nodes since they last started: " + counts
                + (status.silent().isEmpty() ? "" : "; these gave no report: " + status.silent());
    }
}
