package dev.hawser.lab.attack;

import dev.hawser.api.Event;
import dev.hawser.directory.topology.Topology;
import dev.hawser.lab.demo.StolenLink;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends made-up 2 KB entries, each in a frame of its own, with the keys of a stopped node of a test cluster, to the
 * peers and shards that it was founded with: {@code Forgeries NODE.CONF unsealed|sealed|garbled[,...] VOLLEYS...} If the
 * node is removed meanwhile, it goes on dialling.
 */
public final class Forgeries implements Volleys.Sender {
    private enum Kind {
        /** Has another entry's signature. */
        UNSEALED,
        /** Passes the gate, and fails because its sender does not lead. */
        SEALED,
        /** Has a byte too many, so it fails only once it is all decoded and hashed. */
        GARBLED
    }

    private static final int MAX_UNSENT_BYTES = 4 << 20;
    private static final long REDIAL_NANOS = 100_000_000;

    private final List<Kind> kinds;
    private final List<Integer> shards;
    private final Signer signer;
    private final Seal stale;
    private final Supplier<StolenLink> dial;
    private @Nullable StolenLink link;
    private long redialAt = System.nanoTime();

    private Forgeries(List<Kind> kinds, List<Integer> shards, Signer shared, Supplier<StolenLink> dial) {
        this.kinds = kinds;
        this.shards = shards;
        this.dial = dial;
        // A key signs for one thread at a time, so each has a copy.
        signer = new Signer(shared.cluster(), shared.keyCertificate(), SigningKey.fromSeed(shared.key().seed()));
        stale = signer.seal(signer.cluster());
    }

    public static void main(String[] args) throws Exception {
        Path file = Path.of(args[0]);
        NodeConfig config = NodeConfig.load(file);
        Topology topology = config.bundle().genesis(config.cluster()).topology();
        System.out.println(fire(Volleys.parse(List.of(args).subList(2, args.length)),
                Stream.of(args[1].toUpperCase(Locale.ROOT).split(",", -1)).map(Kind::valueOf).toList(), file, topology,
                peer -> topology.node(peer).spec().peer()));
    }

    /** Sends every kind to the node's shard peers, from the next whole second on. Returns how many frames. */
    public static long sendFor(int seconds, int rate, Path nodeConfig, Topology topology, IntFunction<String> addressOf)
            throws IOException, InterruptedException {
        return fire(new Volleys(rate, System.currentTimeMillis() / 1000 + 1 - seconds, seconds, 1, List.of()),
                List.of(Kind.values()), nodeConfig, topology, addressOf);
    }

    private static long fire(Volleys volleys, List<Kind> kinds, Path nodeConfig, Topology topology,
            IntFunction<String> addressOf) throws IOException, InterruptedException {
        NodeKeys keys = StolenLink.keysOf(nodeConfig);
        int node = NodeConfig.load(nodeConfig).node();
        List<Integer> shards = topology.hostedShards(node).stream().filter(shard -> shard != Shards.DIRECTORY).toList();
        if (shards.isEmpty()) {
            return 0;
        }
        EventLoopGroup loops = Sockets.loops("forger", 2);
        try {
            return volleys.at(topology.shardPeers(node).stream().map(addressOf::apply).toList()).fire(
                    peer -> new Forgeries(kinds, shards, keys.signer(),
                            () -> StolenLink.open(loops.next(), keys, peer)));
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Override
    public boolean send() {
        if (link == null || !link.isOpen()) {
            redial();
        }
        if (link == null || !link.isOpen() || link.unsentBytes() >= MAX_UNSENT_BYTES) {
            return false;
        }
        Kind kind = kinds.get(ThreadLocalRandom.current().nextInt(kinds.size()));
        Frame frame = forge(kind);
        link.send(kind != Kind.GARBLED ? frame::write : out -> {
            frame.write(out);
            out.u8(0);
        });
        return true;
    }

    private void redial() {
        try {
            if (System.nanoTime() - redialAt >= 0) {
                redialAt = System.nanoTime() + REDIAL_NANOS;
                link = dial.get();
            }
        } catch (CompletionException refused) {
            link = null;
        }
    }

    @Override
    public void close() {
        if (link != null) {
            link.loop().execute(link::close);
        }
    }

    private Frame forge(Kind kind) {
        RandomGenerator random = ThreadLocalRandom.current();
        Hash cluster = signer.cluster();
        int shard = shards.get(random.nextInt(shards.size()));
        UnsequencedAppend unsequenced = new UnsequencedAppend(Id128.random(random), "nobody", "s", Id128.random(random),
                List.of(Event.binary("e", "", new byte[2048])));
        Entry entry = new Entry(cluster, shard, 1, 2, cluster, new EventBatch(1, 0, unsequenced));
        SealedBatch batch = new SealedBatch(List.of(entry), kind == Kind.SEALED ? signer.seal(entry.hash()) : stale);
        return new Frame(cluster, List.of(new Message.Append(shard, 1, List.of(batch))));
    }
}
