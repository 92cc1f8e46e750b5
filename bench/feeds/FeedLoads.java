import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Appends at a steady rate beside a feed's readers, and times each event from when it was due to when it is delivered. */
final class FeedLoads {
    private static final int TENANTS = Integer.parseInt(System.getenv("TENANTS"));
    private static final int EVENT_BYTES = 400;
    private static final int WARM_SECONDS = 20;
    private static final int SECONDS = 10;
    private static final int IN_FLIGHT = 20_000;
    private static final int TRIM_SECONDS = 20;
    private static final Instant YEAR = Instant.parse("2026-01-01T00:00:00Z");

    private final SplittableRandom random = new SplittableRandom();
    private final Recorder acknowledged = new Recorder(2);
    private final Recorder delivered = new Recorder(2);
    /** The sum of the numbers of the events that are acknowledged, less those delivered. A gap or a repeat keeps it from 0. */
    private final LongAdder balance = new LongAdder();
    private final LongAdder failed = new LongAdder();
    private final List<ProcessHandle> nodes = new ArrayList<>();
    private final HawserClient writer;
    private final Feeds feeds;
    private long serial = 1_000_000_000;

    private FeedLoads(Path folder) throws IOException {
        Profile profile = Profile.load(folder.resolve("admin.profile"));
        writer = HawserClient.connect(profile, ClientOptions.defaults().withMemoryBytes(512 << 20));
        writer.locate(tenant(TENANTS - 1));
        feeds = Feeds.of(HawserClient.connect(profile, ClientOptions.defaults()));
        for (int node = 1; Files.exists(folder.resolve("node-" + node)); node++) {
            String pid = Files.readString(folder.resolve("node-" + node + "/node.pid"));
            nodes.add(ProcessHandle.of(Long.parseLong(pid.strip())).orElseThrow());
        }
    }

    public static void main(String[] args) throws Exception {
        FeedLoads loads = new FeedLoads(Path.of(args[0]));
        int[] numbers = List.of(args).stream().skip(2).mapToInt(Integer::parseInt).toArray();
        switch (args[1]) {
            case "streams" -> loads.streams(numbers);
            case "all" -> loads.all(numbers[0], numbers[1]);
            case "group" -> loads.group(numbers[0], numbers[1], numbers[2]);
            case "month" -> loads.month(numbers[0]);
            default -> throw new IllegalArgumentException("there is no scenario " + args[1]);
        }
        System.exit(0);
    }

    private void streams(int[] counts) throws InterruptedException {
        int followed = 0;
        for (int count : counts) {
            boolean cold = followed == 0;
            Semaphore room = new Semaphore(100);
            for (; followed < count; followed++) {
                room.acquire();
                feeds.followAsync(FeedScope.ofStream(tenant(0), "s" + followed), null).thenAccept(this::pump)
                        .whenComplete((_, _) -> room.release());
            }
            room.acquire(100);
            append(cold ? 3000 : 1000, 1, 1, count, WARM_SECONDS);
            measure(count + " followers", 1000, 1, 1, count);
        }
    }

    private void all(int rate, int events) throws InterruptedException {
        pump(feeds.follow(FeedScope.ofAllTenants(), null));
        warmAndMeasure("one follower", rate, events);
    }

    private void group(int rate, int events, int workers) throws InterruptedException {
        Group group = Group.of(tenant(0), "g").withScope(FeedScope.ofAllTenants()).withPatience(Duration.ofSeconds(60));
        for (int i = 0; i < workers; i++) {
            Worker worker = feeds.join(group);
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    take(worker.next(Duration.ofSeconds(1)));
                }
            });
        }
        warmAndMeasure(workers + " workers", rate, events);
        List<StoredEvent> saves = new ArrayList<>();
        for (Reply.Page page : writer.scan(tenant(0), Limits.POSITION_PREFIX + "g", ReadOptions.backward(), 64)) {
            saves.addAll(page.events());
        }
        System.out.println("bytes_a_save=" + StoredEvent.dataBytes(saves) / saves.size());
    }

    /** Each tenant has one event in turn, and their times span a year. It then times reads of all, and of a little. */
    private void month(int count) throws IOException, InterruptedException {
        Semaphore room = new Semaphore(1000);
        for (int i = 0; i < count; i++) {
            room.acquire();
            Instant time = YEAR.plus(Duration.ofDays(365).multipliedBy(i).dividedBy(count));
            writer.appendAsync(tenant(i % TENANTS), "order-" + i / 100 + "/" + i % 3,
                    List.of(Event.binary("e" + serial++, "", new byte[EVENT_BYTES]).withOccurredAt(time)))
                    .whenComplete((_, failure) -> {
                        failed.add(failure == null ? 0 : 1);
                        room.release();
                    });
        }
        room.acquire(1000);
        if (System.getenv("ARCHIVE") != null) {
            new ProcessBuilder(System.getenv("DIST") + "/bin/hawser", "archive", "flush").inheritIO().start().waitFor();
            Thread.sleep(Duration.ofSeconds(TRIM_SECONDS));
        }
        FeedScope whole = FeedScope.ofTenant(tenant(0));
        Instant march = YEAR.plus(Duration.ofDays(59));
        System.out.println("failed=" + failed.sum());
        time("the end", () -> feeds.page(whole, feeds.end(whole), 1).events().size());
        time("an hour", () -> count(whole.since(march).until(march.plusSeconds(3600))));
        time("one order", () -> count(whole.withPrefix("order-" + count / 200 + "/")));
        time("many orders", () -> count(whole.withPrefix("order-50")));
        time("a ninth of the orders", () -> count(whole.withPrefix("order-5")));
        time("usage", () -> writer.usage(tenant(0)).eventsAppended());
        time("March", () -> count(whole.since(march).until(march.plus(Duration.ofDays(31)))));
        time("the year", () -> count(whole));
    }

    private long count(FeedScope scope) {
        long events = 0;
        for (FeedBatch page = null; page == null || page.more(); events += page.events().size()) {
            page = feeds.page(scope, page == null ? null : page.cursor(), Limits.PAGE_EVENTS);
        }
        return events;
    }

    private static void time(String what, LongSupplier read) {
        List<Long> millis = new ArrayList<>();
        long events = 0;
        while (millis.size() < 3) {
            long began = System.nanoTime();
            events = read.getAsLong();
            millis.add((System.nanoTime() - began) / 1_000_000);
        }
        System.out.println(what + ": events=" + events + " ms=" + millis);
    }

    private void warmAndMeasure(String what, int rate, int events) throws InterruptedException {
        for (int quarter = 1; quarter <= 4; quarter++) {
            append(rate / events * quarter / 4, events, TENANTS, 10, WARM_SECONDS / 4);
        }
        measure(what, rate / events, events, TENANTS, 10);
    }

    private void measure(String what, int appends, int events, int tenants, int streams) throws InterruptedException {
        acknowledged.reset();
        delivered.reset();
        long cpu = nodeNanos();
        long began = System.nanoTime();
        append(appends, events, tenants, streams, SECONDS);
        long nanos = System.nanoTime() - began;
        cpu = nodeNanos() - cpu;
        Histogram seen = delivered.getIntervalHistogram();
        Histogram acks = acknowledged.getIntervalHistogram();
        for (int tries = 0; tries < 100 && balance.sum() != 0; tries++) {
            Thread.sleep(100);
        }
        System.out.printf(
                "%s: events_a_second=%d delivered_ms=%s acknowledged_ms=%s node_us_an_append=%d failed=%d exact=%b%n",
                what, seen.getTotalCount() * 1_000_000_000 / nanos, percentiles(seen), percentiles(acks),
                cpu / 1000 / appends / SECONDS, failed.sum(), balance.sum() == 0);
    }

    private void append(int rate, int events, int tenants, int streams, int seconds) throws InterruptedException {
        Semaphore room = new Semaphore(IN_FLIGHT);
        long began = System.nanoTime();
        for (long i = 0; i < (long) rate * seconds; i++) {
            long due = began + i * 1_000_000_000 / rate;
            LockSupport.parkNanos(due - System.nanoTime());
            room.acquire();
            long sum = events * serial + events * (events - 1L) / 2;
            List<Event> batch = new ArrayList<>();
            for (; batch.size() < events; serial++) {
                batch.add(Event.binary("e" + serial, "",
                        ByteBuffer.allocate(EVENT_BYTES).putLong(due).putLong(serial).array()));
            }
            writer.appendAsync(tenant(random.nextInt(tenants)), "s" + random.nextInt(streams), batch)
                    .whenComplete((_, failure) -> {
                        (failure == null ? balance : failed).add(failure == null ? sum : 1);
                        acknowledged.recordValue(Math.max(0, System.nanoTime() - due));
                        room.release();
                    });
        }
        room.acquire(IN_FLIGHT);
    }

    private void pump(Follower follower) {
        follower.nextAsync(Duration.ofMinutes(1)).thenAccept(batch -> {
            take(batch);
            pump(follower);
        });
    }

    private void take(FeedBatch batch) {
        long now = System.nanoTime();
        for (StoredEvent event : batch.events()) {
            ByteBuffer data = ByteBuffer.wrap(event.event().data());
            delivered.recordValue(Math.max(0, now - data.getLong()));
            balance.add(-data.getLong());
        }
    }

    private long nodeNanos() {
        return nodes.stream().mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos()).sum();
    }

    private static String percentiles(Histogram nanos) {
        return "%.1f/%.1f".formatted((double) nanos.getValueAtPercentile(50) / 1e6,
                (double) nanos.getValueAtPercentile(99) / 1e6);
    }

    private static String tenant(int number) {
        return "t" + number;
    }
}
