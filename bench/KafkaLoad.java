import java.io.FileReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The standard load's appends, for Kafka: the same tenants, Poisson arrivals, and times from when each was due. Each
 * producer has a topic of its own, which batches better than all writing to every partition. bench/kafka starts it.
 */
public class KafkaLoad {
    static final int SHARDS = setting("SHARDS");
    static final int PRODUCERS = setting("PRODUCERS");
    static final int MEASURE = setting("MEASURE");
    static final int REPLICAS = 5;
    static final int EVENT_BYTES = 2048;
    static final long SECOND = 1_000_000_000L;
    static final long TIMEOUT_MICROS = 10_000_000;

    final AtomicLong acknowledged = new AtomicLong();
    final AtomicLong failed = new AtomicLong();
    final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    final double[] shares = sharesOfShards();
    final byte[] noise = new byte[16 << 20];

    /** Arguments: the client's properties file, a label, the brokers' pids with commas between them, and rates. */
    void main(String[] args) throws Exception {
        Properties client = new Properties();
        client.load(new FileReader(args[0]));
        List<ProcessHandle> brokers = Stream.of(args[2].split(","))
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow()).toList();
        new SplittableRandom().nextBytes(noise);
        try (Admin admin = Admin.create(client)) {
            createTopics(admin);
            for (int n = 0; n < PRODUCERS; n++) {
                producers.add(new KafkaProducer<>(client, new ByteArraySerializer(), new ByteArraySerializer()));
            }
            openEveryPartition();
            step(Integer.parseInt(args[3]), setting("FIRST_WARMUP"), 0, brokers);
            for (String rate : Arrays.copyOfRange(args, 3, args.length)) {
                // So that a step does not pay for writing the last one's data to the disk.
                new ProcessBuilder("sync", "-f", ".").start().waitFor();
                System.out.println(args[1] + ":" + rate + " "
                        + step(Integer.parseInt(rate), setting("WARMUP"), MEASURE, brokers));
            }
            long stored = stored(admin);
            if (stored < acknowledged.get() || stored > acknowledged.get() + failed.get()) {
                throw new IllegalStateException(stored + " records are stored, and " + acknowledged + " were acknowledged");
            }
        } finally {
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }
    }

    /** Tenants take consecutive shards, as many as their share calls for, as in 'hawser bench'. */
    static double[] sharesOfShards() {
        int skew = setting("SKEW");
        double[] weights = IntStream.rangeClosed(1, setting("TENANTS")).mapToDouble(rank -> Math.pow(rank, -skew)).toArray();
        double total = Arrays.stream(weights).sum();
        double[] shares = new double[SHARDS];
        int next = 0;
        for (double weight : weights) {
            int width = Math.clamp((long) Math.ceil(weight / total * SHARDS / 4), 1, 64);
            for (int i = 0; i < width; i++) {
                shares[next++ % SHARDS] += weight / total / width;
            }
        }
        return shares;
    }

    static TopicPartition partition(int shard) {
        return new TopicPartition("events-" + shard % PRODUCERS, shard / PRODUCERS);
    }

    static int[] shardsOf(int producer) {
        return IntStream.iterate(producer, shard -> shard < SHARDS, shard -> shard + PRODUCERS).toArray();
    }

    void createTopics(Admin admin) throws InterruptedException, ExecutionException {
        while (admin.describeCluster().nodes().get().size() < REPLICAS) {
            Thread.sleep(200);
        }
        for (int n = 0; n < PRODUCERS; n++) {
            admin.createTopics(List.of(new NewTopic(partition(n).topic(), shardsOf(n).length, (short) REPLICAS))).all().get();
        }
    }

    /** An answer shows that all five replicas of the partition are at work. */
    void openEveryPartition() throws InterruptedException, ExecutionException {
        for (var sent : IntStream.range(0, SHARDS)
                .mapToObj(shard -> producers.get(shard % PRODUCERS).send(record(shard, 0))).toList()) {
            sent.get();
            acknowledged.incrementAndGet();
        }
    }

    ProducerRecord<byte[], byte[]> record(int shard, int at) {
        TopicPartition to = partition(shard);
        return new ProducerRecord<>(to.topic(), to.partition(), null, Arrays.copyOfRange(noise, at, at + EVENT_BYTES));
    }

    String step(int rate, int warmUp, int seconds, List<ProcessHandle> brokers) throws InterruptedException {
        List<Histogram> bySecond = Stream.<Histogram>generate(() -> new ConcurrentHistogram(2)).limit(seconds).toList();
        long zero = System.nanoTime() + warmUp * SECOND;
        long cpu;
        long count;
        try (var threads = Executors.newFixedThreadPool(PRODUCERS)) {
            IntStream.range(0, PRODUCERS).forEach(n -> threads.execute(() -> produce(n, rate, zero, bySecond)));
            Thread.sleep(Duration.ofNanos(zero - System.nanoTime()));
            cpu = -cpuMicros(brokers);
            count = -acknowledged.get();
            Thread.sleep(Duration.ofSeconds(seconds));
            cpu += cpuMicros(brokers);
            count += acknowledged.get();
        }
        return seconds == 0 ? "" : report(bySecond, count, cpu);
    }

    void produce(int n, int rate, long zero, List<Histogram> bySecond) {
        int[] shards = shardsOf(n);
        double[] upTo = IntStream.of(shards).mapToDouble(shard -> shares[shard]).toArray();
        Arrays.parallelPrefix(upTo, Double::sum);
        double share = upTo[upTo.length - 1];
        SplittableRandom random = new SplittableRandom();
        long end = zero + bySecond.size() * SECOND;
        for (long next = System.nanoTime(); next < end; next += (long) (random.nextExponential() * SECOND / (rate * share))) {
            long due = next;
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            int found = Arrays.binarySearch(upTo, random.nextDouble(share));
            int shard = shards[found < 0 ? -found - 1 : found];
            producers.get(n).send(record(shard, random.nextInt(noise.length - EVENT_BYTES)), (_, error) -> {
                (error == null ? acknowledged : failed).incrementAndGet();
                if (due >= zero) {
                    bySecond.get((int) ((due - zero) / SECOND))
                            .recordValue(error == null ? (System.nanoTime() - due) / 1000 : TIMEOUT_MICROS);
                }
            });
        }
        producers.get(n).flush();
    }

    static String report(List<Histogram> bySecond, long acknowledged, long cpuMicros) {
        int seconds = bySecond.size();
        int window = Math.min(5, seconds);
        double worst = IntStream.rangeClosed(0, seconds - window)
                .mapToDouble(first -> millis(bySecond.subList(first, first + window), 99)).max().orElseThrow();
        double p999 = millis(bySecond, 99.9);
        return "%s %d/s append %.1f/%.1f/%.1f/%.1f cpu %d".formatted(worst <= 25 && p999 <= 100 ? "ok" : "MISS",
                acknowledged / seconds, millis(bySecond, 50), millis(bySecond, 99), worst, p999,
                cpuMicros / Math.max(1, acknowledged));
    }

    static double millis(List<Histogram> parts, double percentile) {
        Histogram sum = new Histogram(2);
        parts.forEach(sum::add);
        return sum.getValueAtPercentile(percentile) / 1000.0;
    }

    static long stored(Admin admin) throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetSpec> ends = IntStream.range(0, SHARDS).boxed()
                .collect(Collectors.toMap(KafkaLoad::partition, _ -> OffsetSpec.latest()));
        return admin.listOffsets(ends).all().get().values().stream().mapToLong(end -> end.offset()).sum();
    }

    static long cpuMicros(List<ProcessHandle> brokers) {
        return brokers.stream().mapToLong(broker -> broker.info().totalCpuDuration().orElseThrow().toNanos() / 1000).sum();
    }

    static int setting(String name) {
        return Integer.parseInt(System.getenv(name));
    }
}
