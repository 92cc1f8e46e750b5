package dev.hawser.microbench;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the benchmarks' input: what node 1 of five would send if it led every shard. Each event starts a stream. */
final class FakeLeader {
    static final int NODE = 1;
    static final int BLOCK_ENTRIES = 64;
    static final int EVENT_BYTES = 2048;
    private static final int SHARDS = 4096;

    record SealedBlock(Block block, BlockSeal seal) {}

    final Genesis genesis;
    final Hash cluster;
    final Signer signer;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Id128 tenantId = Id128.random(random);
    private final LogPosition[] last = new LogPosition[SHARDS];
    private long appends;

    FakeLeader() {
        SigningKey authority = SigningKey.generate(random);
        List<NodeSpec> nodes = IntStream.rangeClosed(1, 5)
                .mapToObj(id -> new NodeSpec(id, "z" + id, "h" + id + ":1", "h" + id + ":2", "h" + id + ":3")).toList();
        genesis = Genesis.create(nodes, SHARDS, AuthorityKey.first(authority.publicKey(), new byte[0]), Id128.ZERO);
        cluster = genesis.cluster();
        SigningKey key = SigningKey.generate(random);
        signer = new Signer(cluster, KeyCertificate.issue(cluster, authority, NODE, KeyRank.of(0, 1), key.publicKey()),
                key);
        Arrays.setAll(last, shard -> LogPosition.origin(cluster, shard));
    }

    byte[] payload(int bytes) {
        byte[] data = new byte[bytes];
        random.nextBytes(data);
        return data;
    }

    /** Hashes one append, and chains it to a random shard. */
    Entry nextEntry(byte[] data) {
        int shard = random.nextInt(SHARDS);
        UnsequencedAppend append = new UnsequencedAppend(tenantId, "tenant", "stream-" + appends++,
                Id128.random(random), List.of(Event.binary("event", "", data)));
        Entry entry = new Entry(cluster, shard, 1, last[shard].index() + 1, last[shard].hash(),
                new EventBatch(1, 0, append));
        last[shard] = entry.position();
        return entry;
    }

    List<Entry> nextEntries(int eventBytes) {
        return Stream.generate(() -> nextEntry(payload(eventBytes))).limit(BLOCK_ENTRIES).toList();
    }

    SealedBlock seal(List<Entry> entries) {
        Block block = Block.of(cluster, entries);
        return new SealedBlock(block, new BlockSeal(block.hashes(), signer.seal(block.root())));
    }

    List<SealedBlock> nextBlocks(int count) {
        return Stream.generate(() -> seal(nextEntries(EVENT_BYTES))).limit(count).toList();
    }
}
