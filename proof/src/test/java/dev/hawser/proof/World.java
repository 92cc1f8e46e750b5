package dev.hawser.proof;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.api.ShardRange;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SaltedEvent;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.protocol.trust.MembershipProof;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A made-up cluster of eight nodes whose keys the test holds, with one tenant on both of its shards. */
final class World {
    static final ShardRange BOTH = new ShardRange(0, 2, 2);
    static final String CHALLENGE = "audit of Łódź";
    static final long NOW = 1_700_000_100_000L;

    final SplittableRandom random;
    final List<SigningKey> authorities = new ArrayList<>();
    final List<KeyCertificate> successions = new ArrayList<>();
    final List<MembershipProof> membershipProofs = new ArrayList<>();
    final Genesis genesis;
    final Hash cluster;
    final TrustRoot root;
    final Id128 acme;
    final Id128 neighbour;
    final Map<Integer, List<Entry>> logs = new HashMap<>();
    List<Integer> directoryMembers;
    int directoryGeneration;
    /** As the directory attests it. */
    ShardRange range = BOTH;
    /** The epoch of the keys that nodes sign with. */
    int keyEpoch = 1;

    World(long seed) {
        random = new SplittableRandom(seed);
        authorities.add(SigningKey.generate(random));
        genesis = Genesis.create(IntStream.rangeClosed(1, 8)
                .mapToObj(id -> new NodeSpec(id, "z" + id, "h:" + id, "h:1" + id, "h:2" + id)).toList(), 2,
                AuthorityKey.first(authorities.getFirst().publicKey(), new byte[0]), Id128.ZERO);
        cluster = genesis.cluster();
        root = TrustRoot.of(cluster);
        acme = Id128.random(random);
        neighbour = Id128.random(random);
        directoryMembers = genesis.voters(Shards.DIRECTORY);
    }

    /** A seal by a new key of the node, under the newest authority. */
    Seal seal(int node, Hash statement) {
        SigningKey key = SigningKey.generate(random);
        long rank = KeyRank.of(authorities.size() - 1, keyEpoch);
        return new Signer(cluster, KeyCertificate.issue(cluster, authorities.getLast(), node, rank, key.publicKey()),
                key)
                .seal(List.of(Hash.ZERO, statement, cluster)).get(1);
    }

    List<Seal> seals(List<Integer> nodes, Hash statement) {
        return nodes.stream().map(node -> seal(node, statement)).toList();
    }

    Checkpoint checkpoint(Entry entry, int generation, List<Integer> signers) {
        CheckpointBody body = new CheckpointBody(entry.shard(), entry.position(), generation);
        return new Checkpoint(body, seals(signers, body.digest(cluster)));
    }

    Checkpoint checkpoint(Entry entry) {
        return checkpoint(entry, 0, genesis.voters(entry.shard()).subList(0, 3));
    }

    LogPosition end(int shard) {
        List<Entry> log = logs.getOrDefault(shard, List.of());
        return log.isEmpty() ? LogPosition.origin(cluster, shard) : log.getLast().position();
    }

    Entry add(int shard, Body body) {
        Entry entry = new Entry(cluster, shard, 1, end(shard).index() + 1, end(shard).hash(), body);
        logs.computeIfAbsent(shard, _ -> new ArrayList<>()).add(entry);
        return entry;
    }

    Entry append(String stream, long firstVersion, Event... events) {
        return add(BOTH.shardOf(stream), eventBatch(acme, "acme", stream, firstVersion, events));
    }

    Entry appendNeighbour(int shard) {
        return add(shard,
                eventBatch(neighbour, "globex", "globex-stream", 1, Event.json("globex-id", "T", "\"globex-data\"")));
    }

    EventBatch eventBatch(Id128 id, String tenant, String stream, long firstVersion, Event... events) {
        return new EventBatch(firstVersion, 1_700_000_000_000L,
                new UnsequencedAppend(id, tenant, stream, Id128.random(random), List.of(events)));
    }

    /** An append as release 0.1.0 stored it. */
    Entry appendInFormat1(String stream, long firstVersion, Event... events) {
        Id128 salt = Id128.random(random);
        return add(BOTH.shardOf(stream), new EventBatch(firstVersion, 1_700_000_000_000L, new UnsequencedAppend(
                BatchFormat.V1, acme, "acme", stream,
                Stream.of(events).map(event -> new SaltedEvent(salt, event)).toList())));
    }

    ControlEntry controlEntry(int shard, Configuration configuration, int leader, List<Integer> voters) {
        Ballot ballot = new Ballot(shard, 1, false, leader, 7, LogPosition.origin(cluster, shard),
                new Electorate(0, 0));
        Incarnation incarnation = new Incarnation(7, RecoveryStatus.RECOVERED);
        return new ControlEntry(configuration, 0, new ElectionCertificate(ballot,
                seals(voters, ballot.digest(cluster, incarnation)).stream().map(seal -> new Vote(incarnation, seal))
                        .toList()));
    }

    void rotateAuthority() {
        SigningKey next = SigningKey.generate(random);
        successions.add(KeyCertificate.issue(cluster, authorities.getLast(), 0, KeyRank.of(authorities.size(), 0),
                next.publicKey()));
        authorities.add(next);
    }

    /** Moves the directory, with a checkpoint by {@code signers}, and returns the delta that shows it. */
    Delta moveDirectory(List<Integer> to, List<Integer> signers) {
        return moveDirectory(directoryGeneration + 1, to, signers);
    }

    Delta moveDirectory(int generation, List<Integer> to, List<Integer> signers) {
        Configuration configuration = new Configuration(directoryGeneration, directoryMembers, generation,
                to, false,
                Configuration.nodesOf(directoryMembers, to).stream().map(node -> new Configuration.Member(node, 0, 0))
                        .toList());
        Entry learners = add(Shards.DIRECTORY, controlEntry(Shards.DIRECTORY, configuration, 1, directoryMembers));
        Entry order = add(Shards.DIRECTORY,
                eventBatch(Id128.ZERO, "", "", 1, Event.json("o", "", "\"create globex\"")));
        Delta delta = new Delta(List.of(learners, order), checkpoint(order, directoryGeneration, signers));
        membershipProofs
                .add(new MembershipProof(learners.header(), (ControlEntry) learners.body(), List.of(order.header()),
                        delta.checkpoint()));
        directoryGeneration = generation;
        directoryMembers = to;
        return delta;
    }

    TrustEvidence evidence(List<Attestation.Seats> seats, List<Integer> signers) {
        Attestation attestation = new Attestation("acme", acme, range, seats);
        return new TrustEvidence(genesis, successions, membershipProofs, attestation,
                seals(signers, attestation.digest(cluster)));
    }

    TrustEvidence evidence() {
        return evidence(BOTH.shards().stream().map(shard -> new Attestation.Seats(shard, 0, genesis.voters(shard)))
                .toList(), directoryMembers.subList(0, 3));
    }

    ExportHead head() {
        return new ExportHead(evidence(),
                BOTH.shards().stream().map(shard -> checkpoint(logs.get(shard).getLast())).toList(),
                new ExportHead.Completeness(CHALLENGE, BOTH.shards().stream()
                        .map(shard -> ends(shard, CHALLENGE, genesis.voters(shard).subList(0, 3))).toList()));
    }

    /** The nodes' answers to a challenge, at the shard's present end. */
    List<End> ends(int shard, String challenge, List<Integer> nodes) {
        return nodes.stream().map(node -> new End(end(shard), NOW + node,
                seal(node, End.statement(cluster, acme, challenge, shard, end(shard), NOW + node)))).toList();
    }

    /** What a root made now would know, if the older authorities and these keys were retired. */
    Retirements retirements(Map<Integer, Long> keyFloors) {
        Map<Integer, List<Integer>> members = new HashMap<>(Map.of(0, genesis.voters(Shards.DIRECTORY)));
        membershipProofs.forEach(each -> members.put(each.controlEntry().configuration().target(),
                each.controlEntry().configuration().incoming()));
        int newest = authorities.size() - 1;
        return new Retirements(100, newest, keyFloors,
                Map.of(newest, authorities.getLast().publicKey().bits().toString()), members, directoryGeneration);
    }

    Retirements removing(List<Integer> nodes) {
        return retirements(nodes.stream().distinct().collect(Collectors.toMap(node -> node, _ -> KeyRank.NONE_VALID)));
    }

    /** The page that holds one entry, as {@code viewer} is shown it. */
    static byte[] page(Entry entry, Id128 viewer) {
        return ExportPage.encode(_ -> null, _ -> List.of(entry), viewer, entry.index(), entry.index(),
                () -> true);
    }

    List<byte[]> pages() {
        return BOTH.shards().stream().flatMap(shard -> logs.get(shard).stream()).map(entry -> page(entry, acme))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    static byte[] file(ExportHead head, List<byte[]> pages) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ExportFile.writeHead(out, head);
        for (byte[] page : pages) {
            ExportFile.writePage(out, page);
        }
        return out.toByteArray();
    }
}
