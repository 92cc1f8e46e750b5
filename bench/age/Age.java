import dev.hawser.api.Event;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;

/**
 * Fills a cluster with small entries, and times calls on it. Every answer is checked. Even entries go to invoices, which end
 * after three events, and odd ones to ten accounts for each tenant, which never do. Ids are in no order.
 */
public final class Age {
    private static final List<String> PROBES = List.of("new-stream", "account", "old-stream", "retry", "read", "scan",
            "new-tenant-feed", "new-stream-feed");
    private static final int INVOICE_EVENTS = 3;
    private static final int CALLS = 2000;

    private final Path folder;
    private final HawserClient client;
    private final long entries;
    private final long tenants;
    private final SplittableRandom random = new SplittableRandom();

    private Age(Path folder) throws IOException {
        this.folder = folder;
        List<String> age = List.of(Files.readString(folder.resolve("age")).strip().split(" ", 2));
        entries = Long.parseLong(age.get(0));
        tenants = Long.parseLong(age.get(1));
        client = HawserClient.connect(Profile.load(folder.resolve("admin.profile")),
                ClientOptions.defaults().withTimeout(Duration.ofMinutes(2)));
    }

    public static void main(String[] args) throws Exception {
        Age age = new Age(Path.of(args[0]));
        try (age.client) {
            if (args[1].equals("fill")) {
                age.fill(Integer.parseInt(args[2]));
            } else {
                age.probe(args.length == 2 ? PROBES : List.of(args).subList(2, args.length));
            }
        }
    }

    private void fill(int volumes) throws Exception {
        long began = System.nanoTime();
        int parts = Math.max(1, volumes);
        for (int part = 0; part < parts; part++) {
            long from = entries * part / parts;
            run(entries * (part + 1) / parts - from, 2000, n -> entry(from + n).thenApply(_ -> true));
            if (volumes > 0) {
                hawser("archive", "flush");
            }
        }
        System.out.printf("filled: entries=%d volumes=%d seconds=%.0f%n", entries, volumes,
                (System.nanoTime() - began) / 1e9);
    }

    private static void hawser(String... words) throws Exception {
        List<String> command = new ArrayList<>(List.of(words));
        command.addFirst(System.getenv("DIST") + "/bin/hawser");
        if (new ProcessBuilder(command).inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD).start()
                .waitFor() != 0) {
            throw new IOException(command + " failed");
        }
    }

    /** Gives how many events it added. */
    private CompletableFuture<Integer> entry(long n) {
        SplittableRandom own = new SplittableRandom(n);
        UUID id = new UUID(own.nextLong(), own.nextLong());
        return n % 2 == 0
                ? append("invoice-", n / 2 / INVOICE_EVENTS, id)
                : append("account-", own.nextLong(10 * tenants), id);
    }

    private CompletableFuture<Integer> append(String kind, long stream, UUID id) {
        return client.appendAsync(tenant(stream), kind + stream, event(id)).thenApply(reply -> reply.written());
    }

    private static List<Event> event(UUID id) {
        return List.of(Event.binary(id.toString(), "", new byte[8]));
    }

    private String tenant(long stream) {
        return "t" + stream % tenants;
    }

    private CompletableFuture<Boolean> appendNew(String kind, long stream) {
        return append(kind, stream, UUID.randomUUID()).thenApply(added -> added == 1);
    }

    private long anyInvoice() {
        return random.nextLong(entries / 2 / INVOICE_EVENTS);
    }

    private void probe(List<String> names) throws Exception {
        run(30_000, 64, n -> appendNew("warm-", n % tenants));
        for (String name : names) {
            switch (name) {
                case "new-stream" -> time(name, CALLS, _ -> appendNew("new-", random.nextLong(Long.MAX_VALUE)));
                case "account" -> time(name, CALLS, _ -> appendNew("account-", random.nextLong(10 * tenants)));
                case "old-stream" -> time(name, CALLS, _ -> appendNew("invoice-", anyInvoice()));
                case "retry" -> time(name, CALLS, _ -> entry(random.nextLong(entries)).thenApply(added -> added == 0));
                case "read" -> time(name, CALLS, _ -> holds("invoice-", anyInvoice(), INVOICE_EVENTS));
                case "scan" -> time(name, 5, _ -> holds("account-", random.nextLong(10 * tenants), 1));
                case "new-tenant-feed", "new-stream-feed" -> timeFirstEvent(name, name.equals("new-tenant-feed"));
                default -> throw new IllegalArgumentException(name + " is none of " + PROBES);
            }
        }
    }

    private CompletableFuture<Boolean> holds(String kind, long stream, int least) {
        return client.readAsync(tenant(stream), kind + stream, ReadOptions.forward().withLimit(100))
                .thenApply(page -> page.head() >= least && !page.events().isEmpty());
    }

    private void timeFirstEvent(String name, boolean ofTenant) throws Exception {
        String fresh = "late-" + random.nextLong(Long.MAX_VALUE);
        String tenant = ofTenant ? fresh : tenant(0);
        if (ofTenant) {
            hawser("tenant", "create", tenant);
        }
        client.appendAsync(tenant, fresh, event(UUID.randomUUID())).join();
        time(name, 1, _ -> {
            FeedScope scope = ofTenant ? FeedScope.ofTenant(tenant) : FeedScope.ofStream(tenant, fresh);
            try (Follower follower = Feeds.of(client).follow(scope, null)) {
                int events = 0;
                while (events == 0) {
                    events = follower.next(Duration.ofSeconds(1)).events().size();
                }
                return CompletableFuture.completedFuture(events == 1);
            }
        });
    }

    private void time(String name, int calls, LongFunction<CompletableFuture<Boolean>> call) throws Exception {
        long[] nanos = new long[calls];
        long read = bytesRead();
        run(calls, 8, n -> {
            long began = System.nanoTime();
            return call.apply(n).whenComplete((_, _) -> nanos[(int) n] = System.nanoTime() - began);
        });
        Arrays.sort(nanos);
        System.out.printf("%s: p50_ms=%.1f p99_ms=%.1f disk_kib_each=%.1f%n", name, nanos[calls / 2] / 1e6,
                nanos[calls * 99 / 100] / 1e6, (bytesRead() - read) / 1024.0 / calls);
    }

    /** Keeps so many calls under way. Each gives whether its answer was right. */
    private static void run(long calls, int window, LongFunction<CompletableFuture<Boolean>> call) {
        Semaphore room = new Semaphore(window);
        AtomicReference<String> trouble = new AtomicReference<>("");
        for (long n = 0; n < calls && "".equals(trouble.get()); n++) {
            room.acquireUninterruptibly();
            call.apply(n).whenComplete((right, failure) -> {
                if (failure != null || !right) {
                    trouble.set(failure == null ? "an answer was wrong" : failure.toString());
                }
                room.release();
            });
        }
        room.acquireUninterruptibly(window);
        if (!"".equals(trouble.get())) {
            throw new IllegalStateException(trouble.get());
        }
    }

    /** From the disk, by all nodes. */
    private long bytesRead() throws IOException {
        long sum = 0;
        for (int node = 1; Files.exists(folder.resolve("node-" + node)); node++) {
            String pid = Files.readString(folder.resolve("node-" + node + "/node.pid")).strip();
            sum += Files.readAllLines(Path.of("/proc", pid, "io")).stream()
                    .filter(line -> line.startsWith("read_bytes"))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1))).sum();
        }
        return sum;
    }
}
