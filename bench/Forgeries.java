import dev.hawser.api.Event;
import dev.hawser.cli.demo.StolenLink;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Draft;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Id128;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Frame;
import dev.hawser.protocol.message.Message;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Sends made-up 2 KB entries, each in a frame of its own, with the keys of a stopped node of a local cluster:
 * {@code Forgeries NODE.CONF unsealed|sealed SHARDS RATE SECONDS PORT...} An unsealed entry has another's signature. A
 * sealed one passes the gate, and fails because its sender does not lead.
 */
final class Forgeries {
    private static final int MAX_UNSENT_BYTES = 4 << 20;
    private static final long BURST_NANOS = 1_000_000;

    public static void main(String[] args) throws Exception {
        NodeKeys keys = StolenLink.keysOf(Path.of(args[0]));
        Seal stale = args[1].equals("sealed") ? null : keys.signer().seal(keys.signer().cluster());
        int shards = Integer.parseInt(args[2]);
        long seconds = Long.parseLong(args[4]);
        List<String> ports = Arrays.asList(args).subList(5, args.length);
        long gapNanos = ports.size() * 1_000_000_000L / Long.parseLong(args[3]);
        long start = System.nanoTime();
        long end = start + seconds * 1_000_000_000L;
        EventLoopGroup loops = Sockets.loops("forger", 2);
        LongAdder sent = new LongAdder();
        try (var senders = Executors.newFixedThreadPool(ports.size())) {
            ports.forEach(port -> senders.execute(() -> {
                StolenLink connection = null;
                for (long due = start; due < end && System.nanoTime() < end; due += gapNanos) {
                    if (due > System.nanoTime()) {
                        LockSupport.parkNanos(BURST_NANOS);
                    }
                    // A node hangs up on a peer that sends no pulses.
                    if (connection == null || !connection.isOpen()) {
                        connection = StolenLink.open(loops.next(), keys, "127.0.0.1:" + port);
                    }
                    if (connection.unsentBytes() < MAX_UNSENT_BYTES) {
                        connection.send(forge(keys.signer(), stale, shards));
                        sent.increment();
                    }
                }
            }));
        }
        System.out.println(sent.sum());
        System.exit(0);
    }

    private static Frame forge(Signer signer, Seal stale, int shards) {
        RandomGenerator random = ThreadLocalRandom.current();
        Hash cluster = signer.cluster();
        int shard = random.nextInt(shards);
        Draft draft = new Draft(Id128.random(random), "nobody", "s", Id128.random(random),
                List.of(Event.binary("e", "", new byte[2048])));
        Entry entry = new Entry(cluster, shard, 1, 2, cluster, new Batch(1, 0, draft));
        Run run = new Run(List.of(entry), stale == null ? signer.seal(entry.hash()) : stale);
        return new Frame(cluster, List.of(new Message.Append(shard, 1, List.of(run))));
    }
}
