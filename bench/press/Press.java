import dev.hawser.api.ErrorCode;
import dev.hawser.client.HawserClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Runs each scenario of {@link Hog} in a process of its own, and prints what the {@link Neighbour} got meanwhile. */
final class Press {
    private static final int NODES = 6;
    private static final Duration RAMP = Duration.ofSeconds(2);

    public static void main(String[] args) throws Exception {
        Path dist = Path.of(args[0]);
        Site site = new Site(Path.of(args[1]), Integer.parseInt(args[2]));
        Duration measure = Duration.ofSeconds(Integer.parseInt(args[4]));
        List<String> scenarios = args.length > 6
                ? List.of(args).subList(6, args.length)
                : List.copyOf(Hog.scenarios(site).keySet());
        prepare(site);
        Neighbour neighbour = new Neighbour(site);
        Duration warmUp = Duration.ofSeconds(Integer.parseInt(args[3]));
        neighbour.run(warmUp);
        boolean failed = false;
        for (String scenario : scenarios) {
            if (scenario.endsWith("appends")) {
                site.awaitLead("hog", "sink");
            }
            Process hog = new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(),
                    "--enable-native-access=ALL-UNNAMED", "-Xmx8g", "-XX:ActiveProcessorCount=6", "-cp",
                    dist + "/lib/*", args[5], args[1], args[2], scenario).redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            BufferedReader said = hog.inputReader();
            Objects.requireNonNull(said.readLine(), "the scenario did not start");
            // A crash or a refusal during the ramp counts too, but the hog's own start-up is not timed.
            long early = neighbour.run(RAMP).failures();
            Neighbour.Result result = neighbour.run(measure);
            hog.getOutputStream().close();
            String hogGot = said.readLine();
            hog.waitFor();
            List<String> dead = deadNodes(site);
            boolean served = early + result.failures() == 0;
            // The hog follows no hint, so it presses nothing once node 1 has handed its shard over.
            boolean missed = String.valueOf(hogGot).contains(ErrorCode.MISROUTED.code());
            failed |= !dead.isEmpty() || !served || missed;
            String timing = missed ? "MISSED" : result.inLimit() ? "ok" : "SLOW";
            String verdict = !dead.isEmpty() ? "CRASH" + dead : !served ? "REFUSED" : timing;
            System.out.printf("%s %s %s failed %d hog %s%n", scenario, verdict, result, early + result.failures(),
                    hogGot);
            if (!dead.isEmpty()) {
                restart(dist, site, dead);
                neighbour.run(warmUp.dividedBy(3));
            }
        }
        System.exit(failed ? 1 : 0);
    }

    private static void prepare(Site site) throws IOException {
        try (HawserClient client = HawserClient.connect(site.profile("admin"))) {
            site.prepare(client, "hog", "long", 20, 1000, 1000);
            site.prepare(client, "hog", "far", 2, 1000, 1000);
            site.prepare(client, "hog", "large", 2, 1, 1 << 20);
            site.prepare(client, "hog", "sink", 0, 0, 1);
            site.prepare(client, "neighbour", "long", 1, 200, 1000);
            site.prepare(client, "neighbour", "far", 1, 1, 2048);
            site.prepare(client, "neighbour", "sink", 0, 0, 1);
        }
    }

    private static List<String> deadNodes(Site site) {
        return IntStream.rangeClosed(1, NODES).mapToObj(String::valueOf).filter(node -> {
            try {
                String pid = Files.readString(site.cluster().resolve("node-" + node + "/node.pid")).strip();
                return Files.readString(Path.of("/proc", pid, "cmdline")).isEmpty();
            } catch (IOException gone) {
                return true;
            }
        }).toList();
    }

    private static void restart(Path dist, Site site, List<String> nodes) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(dist + "/bin/hawser", "cluster", "start", "--dir", site.cluster().toString()));
        command.addAll(nodes);
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor();
        Thread.sleep(Duration.ofSeconds(5));
    }
}
