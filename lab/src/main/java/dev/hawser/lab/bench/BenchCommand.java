package dev.hawser.lab.bench;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Json;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Group;
import dev.hawser.directory.records.Access;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Put load on the profile's cluster, and check every answer.")
public final class BenchCommand extends HawserCommand {
    enum Via {
        CLIENT, HTTP
    }

    private static final double WARM_UP_SECONDS = 10;
    private static final double CLIENT_REQUESTS_A_THREAD = 60_000;
    /** With many nodes each request leaves in a packet of its own, and on their machine a thread waits among theirs. */
    private static final double UNBATCHED_REQUESTS_A_THREAD = 2000;
    private static final double NODES_A_THREAD = 24;
    private static final double HTTP_REQUESTS_A_THREAD = 8000;
    /** Enough connections for requests that take this long. */
    private static final double HTTP_SECONDS_A_REQUEST = 0.02;
    private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();

    @Mixin
    LoadOptions load = new LoadOptions();

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the arrivals and payloads (default: a new one, or --start-at).")
    @Nullable
    Long seed;

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of load before measuring (default: 10, or the run's length if less).")
    @Nullable
    Double warmUp;

    @Option(names = "--timeout", paramLabel = "S", description = "Seconds before a request is given up (default: 10).")
    int timeout = 10;

    @Option(names = "--via", paramLabel = "client|http", description = "The Java client (default), or HTTPS with keep-alive.")
    Via via = Via.CLIENT;

    @Option(names = "--connections", paramLabel = "N", description = "HTTPS connections (default: by the rate).")
    @Nullable
    Integer connections;

    @Option(names = "--threads", paramLabel = "N", description = "I/O threads (default: by the rate).")
    @Nullable
    Integer threads;

    @Option(names = "--audit", description = "Afterwards, read every stream back and check it against what was acknowledged.")
    boolean audit;

    @Option(names = "--audit-by-feed", description = "The same in log order, through the feed of all tenants. It is far quicker on trimmed events.")
    boolean auditByFeed;

    @Option(names = "--random-ids", description = "Give events ids in no order, which must be sought in an archive.")
    boolean randomIds;

    @Option(names = "--workers", paramLabel = "N", description = "Workers of a group that follows all tenants (default: 1 with --mixed, or else 0).")
    @Nullable
    Integer workers;
    @Option(names = "--timeline", description = "Also report each second.")
    boolean timeline;

    @Option(names = "--tenant-set", paramLabel = "NAME", description = "Use the tenants that 'bench prepare NAME' made.")
    @Nullable
    String tenantSet;

    @Option(names = "--part", paramLabel = "I/N", description = "Send part I of a load that N machines share.")
    String part = "1/1";

    @Option(names = "--start-at", paramLabel = "TIME", description = "When to start the warm-up, in Unix seconds.")
    @Nullable
    Long startAt;

    @Option(names = "--out", paramLabel = "FILE", description = "Save the measurements, for 'bench merge'.")
    @Nullable
    Path out;

    @Override
    protected void run() throws IOException, InterruptedException {
        Part mine = Part.parse(part);
        Workload workload = load.workload(true);
        Measurement.Run run = plan(workload, mine);
        Profile profile = Profile.load(profilePath());
        if (out != null) {
            // Finds a bad path before the run, not after it.
            Files.write(out, new byte[0]);
        }
        Measurement measurement = measure(profile, run, workload, mine);
        if (out != null) {
            Files.writeString(out, Json.write(measurement));
        }
        Report report = Report.of(List.of(measurement), timeline);
        print(report, ReportText.of(report));
        if (report.failed()) {
            exitFailed();
        }
    }

    private Measurement.Run plan(Workload workload, Part mine) {
        double seconds = workload.durationNanos() / 1e9;
        double warmUpSeconds = warmUp == null ? Math.min(WARM_UP_SECONDS, seconds) : warmUp;
        LoadOptions.check("--warmup", warmUpSeconds, 0, DAY_SECONDS);
        LoadOptions.check("--timeout", timeout, 1, DAY_SECONDS);
        LoadOptions.check("--workers", workers(), 0, 256);
        LoadOptions.check("--threads", threads == null ? 1 : threads, 1, 256);
        LoadOptions.check("--connections", connections == null ? 1 : connections, 1, 100_000);
        if (mine.count() > 1 && (tenantSet == null || startAt == null)) {
            throw CliException
                    .usage("the parts of a run need the same --tenant-set (see 'bench prepare') and --start-at");
        }
        if (startAt != null) {
            long now = Instant.now().getEpochSecond();
            LoadOptions.check("--start-at", (double) startAt, now, now + DAY_SECONDS);
        }
        long chosenSeed = seed != null ? seed : Measurement.Run.seed(startAt);
        return new Measurement.Run(load.describe(workload), via.name().toLowerCase(Locale.ROOT), chosenSeed,
                mine.count(),
                seconds, warmUpSeconds, timeout * 1000.0, startAt);
    }

    private Measurement measure(Profile profile, Measurement.Run run, Workload workload, Part mine)
            throws IOException, InterruptedException {
        double requests = workload.requestsPerSecond() / mine.count();
        // Reports are large, so they keep off the connections that are being timed.
        try (Admin admin = Admin.connect(profilePath());
                HawserClient client = HawserClient.connect(profile, options(requests, admin.client().routes()))) {
            Reply.Routes routes = admin.client().routes();
            Streams streams = streams(admin, client, workload, routes.shards().size(), run.seed());
            Runner runner = new Runner(run, mine, streams, terminal()::progress);
            if (workers() > 0) {
                Feeds feeds = Feeds.of(client.withKey(streams.key()));
                Group group = Group
                        .of(streams.tenants().getFirst(), "bench-" + (mine.count() > 1 ? startAt : streams.prefix()))
                        .withScope(FeedScope.ofAllTenants()).startingAtEnd();
                runner.follow(new GroupLoad.Plan(workers(), () -> feeds.join(group)));
            }
            List<Integer> nodes = routes.nodes().stream().filter(Reply.NodeRoute::isMember)
                    .map(Reply.NodeRoute::id).toList();
            ServerWatch watch = mine.number() == 1 ? new ServerWatch(new AdminClient(admin.client()), nodes) : null;
            if (watch != null) {
                // The first reports cost handshakes and class loading.
                watch.sample().join();
            }
            Audit.Method auditor = auditByFeed
                    ? FeedAudit.of(Feeds.of(client.withKey(streams.key())))
                    : audit ? Audit.byStream(client::send) : null;
            if (via == Via.CLIENT) {
                return runner.measure(client::send, load.readBack(), watch, auditor);
            }
            try (HttpDriver http = new HttpDriver(SslContextBuilder.forClient().trustManager(profile.roots()).build(),
                    streams.greeting(),
                    threads(requests / HTTP_REQUESTS_A_THREAD),
                    Duration.ofSeconds(timeout), connections != null
                            ? connections
                            : Math.clamp((long) (requests * HTTP_SECONDS_A_REQUEST), 32, 2000))) {
                http.connect(admin.directory().topology().members().stream().map(node -> node.spec().http())
                        .toList());
                return runner.measure(http, load.readBack(), watch, auditor);
            }
        }
    }

    private Streams streams(Admin admin, HawserClient client, Workload workload,
            int shardCount, long payloadSeed) throws InterruptedException {
        String unique = HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12);
        TenantSet tenants = new TenantSet(tenantSet != null ? tenantSet : "bench-" + unique, workload.shares().length);
        String key = client.key();
        if (tenantSet == null) {
            tenants.create(admin, load.widths(workload, shardCount), terminal());
            key = admin.provisioning().createCredential(Access.READ_WRITE, List.of(), tenants.name()).key();
        }
        return new Streams(workload, tenants.names(), tenants.locate(client.withKey(key)), key, unique + "-",
                new Payloads(payloadSeed, randomIds || load.mixed));
    }

    private ClientOptions options(double requests, Reply.Routes routes) {
        double unbatched = Math.min(requests / UNBATCHED_REQUESTS_A_THREAD, routes.nodes().size() / NODES_A_THREAD);
        return ClientOptions.defaults().withTimeout(Duration.ofSeconds(timeout))
                .withThreads(threads(Math.max(requests / CLIENT_REQUESTS_A_THREAD, unbatched)))
                .withMemoryBytes(Math.clamp(Runtime.getRuntime().maxMemory() / 4, 16L << 20, 512L << 20));
    }

    private int workers() {
        return workers != null ? workers : load.mixed ? 1 : 0;
    }

    private int threads(double needed) {
        return threads != null
                ? threads
                : Math.clamp((long) Math.ceil(needed), 1, Math.max(1, Runtime.getRuntime().availableProcessors() - 1));
    }
}
