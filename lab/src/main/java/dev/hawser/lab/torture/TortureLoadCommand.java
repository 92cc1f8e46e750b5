package dev.hawser.lab.torture;

import dev.hawser.cli.admin.Admin;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.load.Caller;
import dev.hawser.lab.torture.load.Workload;
import dev.hawser.lab.torture.rig.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Run the recorded load on the profile's cluster while you cause the faults, then audit and check it. It makes tenants of its own, so it needs the admin profile.")
public final class TortureLoadCommand extends VerdictCommand {
    @Option(names = "--out", paramLabel = "FILE", required = true, description = "A new file for the history.")
    Path out = Path.of("");

    @Option(names = "--seconds", paramLabel = "S", defaultValue = "60", description = "How long the load lasts (default: ${DEFAULT-VALUE}).")
    int seconds;

    @Option(names = "--rate", paramLabel = "R", defaultValue = "1000", description = "New appends a second (default: ${DEFAULT-VALUE}).")
    int rate;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds the load (default: at random).")
    long seed = new SecureRandom().nextInt(1_000_000);

    @Option(names = "--recovery", paramLabel = "S", defaultValue = "300", description = "How long the cluster may take to be whole after the load (default: ${DEFAULT-VALUE}).")
    int recoverySeconds;

    @Option(names = "--shared", paramLabel = "NAME", description = "Write to the same streams as other load machines that give this new name. Check their files together with 'hawser torture check'.")
    @Nullable
    String shared;

    @Option(names = "--own-tenants", description = "Leave out the readers of all tenants, which beside another load would read all of its events twice.")
    boolean ownTenants;

    @Override
    protected void run() throws IOException, InterruptedException, GeneralSecurityException {
        require(seconds >= 1 && rate >= 1 && recoverySeconds >= 1,
                "--seconds, --rate and --recovery must be at least 1");
        require(!Files.exists(out), out + " exists; name a new file");
        Profile profile = Profile.load(profilePath());
        Duration patience = Duration.ofSeconds(recoverySeconds);
        try (Admin admin = Admin.connect(profilePath());
                Recorder recorder = new Recorder(out);
                Caller caller = new Caller(profile, recorder)) {
            recorder.add(new Line.Start(recorder.source(), recorder.now(), profile.cluster(), seed));
            caller.aimAt(admin.directory().topology().members().stream().map(NodeEntry::spec).toList());
            try (Workload workload = new Workload(caller, admin, shared, !ownTenants)) {
                workload.start(rate, new SplittableRandom(seed));
                terminal().note("The load is running, for " + seconds + " s.");
                Thread.sleep(Duration.ofSeconds(seconds));
                workload.stop();
                terminal().note("The load has ended. The audit begins once the cluster is whole.");
                String wrong = Health.await(admin, patience);
                if (wrong != null) {
                    recorder.stuck("after the load: " + wrong);
                }
                workload.audit(admin.directory(), patience);
            }
            recorder.add(new Line.End(recorder.source(), recorder.now()));
        }
        if (shared == null) {
            judge(List.of(out), Duration.ZERO);
        } else {
            print(Map.of("history", out.toString()), "Wrote " + out + ".");
        }
    }
}
