package dev.hawser.storage;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Builds runs that link. Each is sealed as a part of a flush. */
final class Batches {
    static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    static final Id128 TENANT = new Id128(77, 78);
    private static final Signer SIGNER = signer();

    private final SplittableRandom random;
    private long nextEventId;

    Batches(long seed) {
        random = new SplittableRandom(seed);
    }

    private static Signer signer() {
        SigningKey key = SigningKey.fromSeed(new byte[32]);
        return new Signer(CLUSTER, KeyCertificate.issue(CLUSTER, key, 1, 1, key.publicKey()), key);
    }

    private static Seal seal(Hash statement) {
        return seals(List.of(statement)).getFirst();
    }

    private static List<Seal> seals(List<Hash> statements) {
        return SIGNER.seal(IntStream.range(0, 32)
                .mapToObj(leaf -> leaf < statements.size() ? statements.get(leaf) : new Hash(leaf, -1, -2, -3))
                .toList());
    }

    static LogPosition origin(int shard) {
        return LogPosition.origin(CLUSTER, shard);
    }

    static Id128 streamKey(String stream) {
        return UnsequencedAppend.streamKey(TENANT, stream);
    }

    static HardState hardState(int shard, long term, int votedFor) {
        return new HardState(proof(shard, term), votedFor, false, votedFor == 3 ? term : 0);
    }

    private static ElectionCertificate proof(int shard, long term) {
        return new ElectionCertificate(new Ballot(shard, term, false, 1, 1, origin(shard), new Electorate(0, 0)),
                List.of());
    }

    static SealedBatch control(int shard, long term, LogPosition after) {
        return of(shard, term, after,
                List.of(new ControlEntry(Configuration.founding(List.of(1, 2, 3)), 0, proof(shard, term))));
    }

    EventBatch eventBatch(String stream, long firstVersion, int events, int bytes) {
        List<Event> list = new ArrayList<>();
        for (int i = 0; i < events; i++) {
            byte[] data = new byte[bytes];
            random.nextBytes(data);
            list.add(Event.binary("event-" + nextEventId++, "", data));
        }
        return new EventBatch(firstVersion, 0,
                new UnsequencedAppend(TENANT, "tenant", stream, Id128.random(random), list));
    }

    /** One event of the stream "s", whose versions are the shard's indexes. */
    SealedBatch next(int shard, LogPosition after, int bytes) {
        return of(shard, Math.max(1, after.term()), after, List.of(eventBatch("s", after.index() + 1, 1, bytes)));
    }

    /** The same with a time of its own, which no other event has. */
    SealedBatch nextWithOwnTime(int shard, LogPosition after) {
        Event event = eventBatch("s", 1, 1, 100).unsequenced().events().getFirst()
                .withOccurredAt(Instant.ofEpochMilli(random.nextLong(1L << 40, 1L << 41)));
        return of(shard, Math.max(1, after.term()), after, List.of(new EventBatch(after.index() + 1, 0,
                new UnsequencedAppend(TENANT, "tenant", "s", Id128.random(random), List.of(event)))));
    }

    static SealedBatch of(int shard, long term, LogPosition after, List<? extends Body> bodies) {
        List<Entry> entries = new ArrayList<>();
        LogPosition last = after;
        for (Body body : bodies) {
            entries.add(new Entry(CLUSTER, shard, term, last.index() + 1, last.hash(), body));
            last = entries.getLast().position();
        }
        return new SealedBatch(entries, seal(last.hash()));
    }

    /** The same runs under one signature, which the log then stores once. */
    static List<SealedBatch> flush(List<SealedBatch> runs) {
        List<Seal> seals = seals(runs.stream().map(run -> run.last().hash()).toList());
        return IntStream.range(0, runs.size()).mapToObj(at -> new SealedBatch(runs.get(at).entries(), seals.get(at)))
                .toList();
    }

    /** A block, and the batches that its entries must be read back as. */
    record InBlock(Block block, BlockSeal seal, List<SealedBatch> batches) {
        void append(Store store, int entry) {
            BitSet one = new BitSet();
            one.set(entry);
            store.append(block, one, seal);
        }
    }

    static InBlock block(List<Entry> entries) {
        Block block = Block.of(CLUSTER, entries);
        BlockSeal seal = new BlockSeal(block.hashes(), seal(block.root()));
        return new InBlock(block, seal, IntStream.range(0, entries.size())
                .mapToObj(entry -> new SealedBatch(List.of(entries.get(entry)), seal.on(entry))).toList());
    }

    static byte[] bytes(SealedBatch batch) {
        WireWriter out = new WireWriter();
        batch.write(out);
        return out.toBytes();
    }
}
