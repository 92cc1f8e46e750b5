package dev.hawser.directory;

import dev.hawser.api.Event;
import dev.hawser.api.Key;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A directory, with the keys to write its log as its members would. */
final class TestCluster {
    private static final int SMALL = 64;

    final SplittableRandom random = new SplittableRandom(1);
    final List<SigningKey> authorities = new ArrayList<>(List.of(SigningKey.generate(random)));
    final BearerKey adminKey = newKey();
    final Genesis genesis;
    final Directory directory;
    final List<Delta> log = new ArrayList<>();
    long nowMillis = 1_000_000;
    private final Map<List<Long>, Signer> signers = new HashMap<>();

    TestCluster(int nodes, int zones, int shards) {
        this(specs(nodes, zones), shards, Genesis.DEFAULT_SETS_PER_NODE);
    }

    TestCluster(List<NodeSpec> nodes, int shards, int setsPerNode) {
        this(nodes, shards, 5, setsPerNode);
    }

    TestCluster(List<NodeSpec> nodes, int shards, int replicas, int setsPerNode) {
        genesis = Genesis.create(nodes, shards, replicas, setsPerNode,
                AuthorityKey.first(authorities.getFirst().publicKey(), new byte[]{1}), adminKey.hash());
        directory = new Directory(genesis);
    }

    /** It cannot make passes. */
    BearerKey newKey() {
        byte[] secret = new byte[Key.SECRET_BYTES];
        random.nextBytes(secret);
        return new BearerKey(Key.signing(secret, new byte[Key.PUBLIC_BYTES]));
    }

    static List<NodeSpec> specs(int nodes, int zones) {
        return IntStream.rangeClosed(1, nodes).mapToObj(id -> spec(id, "z" + id % zones)).toList();
    }

    static NodeSpec spec(int id, String zone) {
        return new NodeSpec(id, zone, "n" + id + ":1", "n" + id + ":2", "n" + id + ":3");
    }

    Topology topology() {
        return directory.topology();
    }

    Signer signer(int node, long rank) {
        return signers.computeIfAbsent(List.of((long) node, rank), _ -> {
            SigningKey key = SigningKey.generate(random);
            return new Signer(genesis.cluster(), KeyCertificate.issue(genesis.cluster(),
                    authorities.get(KeyRank.authority(rank)), node, rank, key.publicKey()), key);
        });
    }

    Signer signer(int node) {
        return signer(node, directory.keyFloor(node));
    }

    /** Sealed by the fewest members that make a majority. */
    Checkpoint checkpoint(int shard, LogPosition position, int generation) {
        CheckpointBody body = new CheckpointBody(shard, position, generation);
        List<Integer> voters = directory.voters(shard, generation);
        return new Checkpoint(body,
                voters.stream().filter(node -> !topology().node(node).removed()).limit(voters.size() / 2 + 1)
                        .map(node -> signer(node).seal(body.digest(genesis.cluster()))).toList());
    }

    /** With an entry for each record. */
    Delta delta(LogPosition after, List<byte[]> records) {
        return deltaOf(after, records.stream().map(List::of).toList());
    }

    Delta deltaOfOneEntry(List<byte[]> records) {
        return deltaOf(directory.position(), List.of(records));
    }

    private Delta deltaOf(LogPosition after, List<List<byte[]>> batches) {
        List<Entry> entries = new ArrayList<>();
        LogPosition last = after;
        for (List<byte[]> records : batches) {
            UnsequencedAppend unsequenced = new UnsequencedAppend(Id128.ZERO, "", "", Id128.ZERO,
                    records.stream().map(record -> Event.binary("r", "", record)).toList());
            entries.add(new Entry(genesis.cluster(), Shards.DIRECTORY, 1, last.index() + 1, last.hash(),
                    new EventBatch(last.index() + 1, nowMillis, unsequenced)));
            last = entries.getLast().position();
        }
        return new Delta(entries, checkpoint(Shards.DIRECTORY, last, directory.settledGeneration(Shards.DIRECTORY)));
    }

    Directory.Applied commit(byte[] record) {
        log.add(delta(directory.position(), List.of(record)));
        DirectoryBase before = genesis.shardCount() <= SMALL && log.size() <= SMALL ? directory.base() : null;
        Directory.Applied applied = directory.apply(log.getLast());
        Invariant.check(applied.advanced(), "the test's delta is accepted");
        if (before != null) {
            // So every small test also shows that a base, encoded after its directory has moved on, leaves nothing out.
            Directory restarted = start(before.encode());
            Invariant.check(restarted.apply(log.getLast()).equals(applied)
                    && Arrays.equals(restarted.base().encode(), directory.base().encode()),
                    "a copy that starts from a base does the same");
        }
        return applied;
    }

    Directory start(byte[] base) {
        return Directory.start(genesis, Build.CURRENT, null, base, why -> {
            throw new AssertionError(why);
        });
    }

    SignedCommand command(List<? extends Change> changes) {
        return new SignedCommand(Id128.random(random), "ada", nowMillis, List.copyOf(changes));
    }

    byte[] sign(SignedCommand command, int authority) {
        return command.sign(genesis.cluster(), authority, authorities.get(authority));
    }

    /** Returns the refusal, or null. */
    String run(List<? extends Change> changes) {
        SignedCommand command = command(changes);
        return deliver(directory.level() >= Build.FIFTH_LEVEL && LatestOrders.canBeOvertaken(command)
                ? command.asOf(directory.position())
                : command);
    }

    /** Twice, if the first only announces it. Returns the refusal, or null. */
    String deliver(SignedCommand order) {
        byte[] record = sign(order, topology().authorities().size() - 1);
        commit(record);
        if (directory.outcome(Notices.idOf(order.id())) != null) {
            commit(record);
        }
        return directory.outcome(order.id()).refusal();
    }

    String run(Change... changes) {
        return run(List.of(changes));
    }

    byte[] raising(int level) {
        Id128 id = Id128.random(random);
        Hash statement = Change.RaiseLevel.digest(genesis.cluster(), id, level);
        return sign(new SignedCommand(id, "ada", nowMillis, List.of(new Change.RaiseLevel(level,
                topology().members().stream().map(node -> signer(node.id()).seal(statement)).toList()))), 0);
    }

    void raise(int level) {
        commit(raising(level));
    }

    Change.CreateTenant tenant(String name, int width) {
        return new Change.CreateTenant(name, Id128.random(random), width, 0);
    }

    Change.PublishAuthority nextAuthority() {
        SigningKey previous = authorities.getLast();
        authorities.add(SigningKey.generate(random));
        return new Change.PublishAuthority(AuthorityKey.next(genesis.cluster(), previous, authorities.size() - 1,
                authorities.getLast().publicKey(), new byte[]{2}, new byte[]{3}));
    }

    byte[] settled(int shard) {
        return Reports.settled(
                checkpoint(shard, LogPosition.origin(genesis.cluster(), shard), directory.orderedGeneration(shard)));
    }

    void settleAll() {
        topology().shards().filter(shard -> topology().placement(shard).moving())
                .forEach(shard -> commit(settled(shard)));
    }

    byte[] absence(int absent, int reporter) {
        long version = directory.version();
        return Reports.absence(absent, version,
                signer(reporter).seal(Reports.absenceDigest(genesis.cluster(), absent, version)));
    }

    byte[] keyInUse(int node, long rank) {
        return Reports.keyInUse(signer(node, rank).seal(Reports.keyInUseDigest(genesis.cluster())));
    }
}
