import dev.hawser.lab.bench.Peer;
import dev.hawser.lab.bench.PeerLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A partition for each shard, on brokers on this machine. Each producer has a topic of its own, which batches better than
 * all writing to every partition. bench/kafka starts it, and sets the properties.
 */
public class KafkaPeer implements Peer {
    private static final int PRODUCERS = Integer.getInteger("producers");
    private static final short REPLICAS = 5;

    private final List<ProcessHandle> brokers = Stream.of(System.getProperty("brokers").split(","))
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow()).toList();
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private List<TopicPartition> partitions;
    private Admin admin;

    public static void main(String[] args) {
        PeerLoad.runAndExit(new KafkaPeer(), args);
    }

    @Override
    public void open(int[] shards) throws IOException, InterruptedException, ExecutionException {
        Properties client = new Properties();
        try (var settings = Files.newBufferedReader(Path.of(System.getProperty("client")))) {
            client.load(settings);
        }
        partitions = IntStream.of(shards)
                .mapToObj(shard -> new TopicPartition("events-" + shard % PRODUCERS, shard / PRODUCERS))
                .toList();
        admin = Admin.create(client);
        while (admin.describeCluster().nodes().get().size() < REPLICAS) {
            Thread.sleep(200);
        }
        for (int n = 0; n < PRODUCERS; n++) {
            int size = Math.ceilDiv(shards.length - n, PRODUCERS);
            admin.createTopics(List.of(new NewTopic(partitions.get(n).topic(), size, REPLICAS))).all().get();
            producers.add(new KafkaProducer<>(client, new ByteArraySerializer(), new ByteArraySerializer()));
        }
    }

    @Override
    public void append(int shard, byte[] event, Consumer<Throwable> done) {
        TopicPartition to = partitions.get(shard);
        producers.get(shard % PRODUCERS).send(new ProducerRecord<>(to.topic(), to.partition(), null, event),
                (_, error) -> done.accept(error));
    }

    @Override
    public Duration serverCpu() {
        return brokers.stream().map(broker -> broker.info().totalCpuDuration().orElseThrow()).reduce(Duration.ZERO,
                Duration::plus);
    }

    @Override
    public long stored() throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetSpec> ends = partitions.stream()
                .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        return admin.listOffsets(ends).all().get().values().stream().mapToLong(end -> end.offset()).sum();
    }

    /** So that a step does not pay for writing the last one's data to the disk. */
    @Override
    public void settle() throws IOException, InterruptedException {
        new ProcessBuilder("sync", "-f", ".").start().waitFor();
    }
}
