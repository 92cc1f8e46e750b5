package dev.hawser.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryPacks;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.shard.Recipe;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A made-up cluster of three nodes and two shards, whose keys the test holds, and what it has archived. */
final class OldCluster {
    static final List<Integer> NODES = List.of(1, 2, 3);

    final SplittableRandom random = new SplittableRandom(1);
    final MemoryStore memory = new MemoryStore();
    final SigningKey authority = SigningKey.generate(random);
    final Genesis genesis = Genesis.create(specs(1, NODES.size()), 2,
            AuthorityKey.first(authority.publicKey(), new byte[0]), Id128.ZERO);
    final Hash cluster = genesis.cluster();
    Directory directory = new Directory(genesis);
    /** The epoch of the keys that sign. */
    int keyEpoch = 1;
    /** Of the members that sign certificates. */
    int generation;
    /** Whether volumes have only their control entries. */
    boolean quiet;
    /** Those that each append writes. */
    List<String> streams = List.of("s");
    /** Each event and record is dated a second after the last. */
    private long clock;

    /** By shard, the history that new entries are made in. */
    final Map<Integer, RecoveryRecord> histories = new HashMap<>();
    /** Those that the next recovery knows of. */
    final List<RecoveryRecord> recoveries = new ArrayList<>();
    final Catalog catalog = new Catalog(memory, 0);
    private DirectoryPacks packs = new DirectoryPacks(catalog);
    private final NavigableMap<Long, byte[]> deltas = new TreeMap<>();
    private final Map<List<Integer>, Signer> signers = new HashMap<>();

    OldCluster() {
        commit(control(Shards.DIRECTORY));
        raiseLevel(Build.SECOND_LEVEL);
    }

    void raiseLevel(int level) {
        Id128 id = Id128.random(random);
        order(id, new Change.RaiseLevel(level, seals(Change.RaiseLevel.digest(cluster, id, level))));
    }

    /** Archives the record of a recovery, in whose history the shard then goes on. */
    RecoveryRecord recover(int shard, LogPosition from) {
        RecoveryRecord record = histories.getOrDefault(shard, RecoveryRecord.NONE)
                .fork(shard, new RecoveryRecord.Fork(Id128.random(random), from), recoveries, NODES)
                .signed(cluster, 0, authority);
        catalog.put(record, random);
        recoveries.add(record);
        histories.put(shard, record);
        return record;
    }

    static List<NodeSpec> specs(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(id -> new NodeSpec(id, "z" + id, "h:1" + id, "h:2" + id, "h:3" + id)).toList();
    }

    Signer signer(int node, int epoch) {
        return signers.computeIfAbsent(List.of(node, epoch), _ -> enrolled(authority, node, KeyRank.of(0, epoch)));
    }

    private Signer enrolled(SigningKey by, int node, long rank) {
        SigningKey key = SigningKey.generate(random);
        return new Signer(cluster, KeyCertificate.issue(cluster, by, node, rank, key.publicKey()), key);
    }

    private List<Seal> seals(Hash statement) {
        return NODES.stream().filter(node -> !directory.topology().node(node).removed())
                .map(node -> signer(node, keyEpoch).seal(statement)).toList();
    }

    void order(Change... changes) {
        order(Id128.random(random), changes);
    }

    void order(Id128 id, Change... changes) {
        submit(new SignedCommand(id, "operator", 1, List.of(changes)).sign(cluster, 0, authority));
    }

    void submit(byte[] record) {
        commit(new EventBatch(directory.version(), clock += 1000, new UnsequencedAppend(Id128.ZERO, "", "directory",
                Id128.random(random), List.of(Event.binary("r" + directory.version(), "", record)))));
    }

    private void commit(Body body) {
        Entry entry = after(directory.position(), Shards.DIRECTORY, body);
        CheckpointBody checked = new CheckpointBody(Shards.DIRECTORY, entry.position(), 0);
        Delta delta = new Delta(List.of(entry), new Checkpoint(checked, seals(checked.digest(cluster))));
        if (!directory.apply(delta).advanced()) {
            throw new AssertionError("the directory refuses " + body);
        }
        deltas.put(entry.index(), Restored.encode(delta));
        packs.publish(genesis.encode(), deltas.navigableKeySet(), deltas::get, random);
    }

    /** Goes on from an earlier version of the directory, as a copy from then would. */
    void putBack(long version) {
        deltas.tailMap(version, false).clear();
        directory = new Directory(genesis);
        deltas.values().forEach(delta -> directory.apply(WireReader.whole(delta, in -> Delta.read(cluster, in))));
        packs = new DirectoryPacks(catalog);
    }

    /** The directory gains a control entry. */
    void elect() {
        commit(control(Shards.DIRECTORY));
    }

    void retireKeys() {
        order(NODES.stream().map(node -> new Change.RetireKeys(node, KeyRank.of(0, keyEpoch + 1)))
                .toArray(Change[]::new));
    }

    /** The nodes go on under a second authority. Recoveries are still signed by the first. */
    void retireAuthority() {
        SigningKey next = SigningKey.generate(random);
        order(new Change.PublishAuthority(
                AuthorityKey.next(cluster, authority, 1, next.publicKey(), new byte[0], new byte[0])));
        NODES.forEach(node -> signers.put(List.of(node, keyEpoch), enrolled(next, node, KeyRank.of(1, keyEpoch))));
        submit(new SignedCommand(Id128.random(random), "operator", 1, List.of(new Change.RetireAuthorities(1)))
                .sign(cluster, 1, next));
        assertEquals(1, directory.authorityFloor());
    }

    /** Begins an era on so many nodes, and adds it to the archive. */
    Restored restore(ArchivedDirectory archived, HistoryChoice choice, int nodes) {
        EraFounder founder = new EraFounder(archived, archived.directory().topology().authorities().size() - 1,
                EraFounder.newestAuthority(archived.directory(), List.of(authority)), random);
        CutFinder finder = new CutFinder(archived, Retirements.NONE, choice, true, _ -> {});
        Restored restored = founder.found(specs(founder.firstNodeId(), nodes),
                node -> enrolled(founder.heir(), node, founder.keyRank()), new byte[0],
                List.of(finder.find(0), finder.find(1)),
                List.of(new Change.SetArchive(ArchiveLocation.folder("/archive"))), "operator", 2);
        restored.publish(archived.catalog().store(), random);
        return restored;
    }

    /** A restored cluster's directory elects its first leader, who archives that. */
    void elect(Restored restored) {
        Directory next = restored.directory();
        Entry entry = new Entry(cluster, Shards.DIRECTORY, next.position().term() + 1, next.version() + 1,
                next.position().hash(), control(Shards.DIRECTORY));
        CheckpointBody body = new CheckpointBody(Shards.DIRECTORY, entry.position(),
                next.settledGeneration(Shards.DIRECTORY));
        List<Seal> seals = seals(next, Shards.DIRECTORY, body.digest(cluster));
        new Catalog(memory, next.eras().term()).putDirectory(entry.index(), entry.index(),
                List.of(Restored.encode(new Delta(List.of(entry), new Checkpoint(body, seals)))), random);
    }

    private List<Seal> seals(Directory restored, int shard, Hash statement) {
        SigningKey heir = EraFounder.newestAuthority(restored, List.of(authority));
        return restored.topology().placement(shard).current().stream()
                .map(node -> enrolled(heir, node, restored.keyFloor(node)).seal(statement)).toList();
    }

    /** A restored shard archives two volumes of one control entry each. The first is the one that opens the era. */
    List<Base> archive(Restored restored, int shard) {
        ShardObjects objects = new ShardObjects(memory, cluster, shard);
        Directory next = restored.directory();
        Entry opening = restored.openings().get(shard).first();
        Base previous = restored.cuts().get(shard).certified().base();
        List<Base> bases = new ArrayList<>();
        for (Entry entry : List.of(opening, new Entry(cluster, shard, opening.position().term(), opening.index() + 1,
                opening.hash(), opening.body()))) {
            Base base = upload(objects, previous, List.of(entry));
            ArchiveStatement statement = new ArchiveStatement(shard, next.settledGeneration(shard), base.previous(),
                    base.end(), base.digest());
            new Catalog(memory, next.eras().term())
                    .put(new ArchiveCertificate(statement, seals(next, shard, statement.digest(cluster))), random);
            bases.add(base);
            previous = base;
        }
        return bases;
    }

    private Base upload(ShardObjects objects, Base previous, List<Entry> entries) {
        // As in a cluster that was upgraded after its first volume.
        Volume volume = Volume.empty(previous != null, new VolumeBuffer());
        for (Entry entry : entries) {
            volume.add(new SealedBatch(List.of(entry), signer(1, keyEpoch).seal(entry.hash())));
        }
        return BaseBuilder.writing(objects, previous, volume.upload(objects, random.nextLong()),
                new Recipe(false, true), (_, _) -> true, new VolumeBuffer()).build();
    }

    String volumeOf(Base base) {
        return new ShardObjects(memory, cluster, base.shard()).name(new ObjectId(base.attempt(), 0));
    }

    private Entry after(LogPosition last, int shard, Body body) {
        return new Entry(cluster, shard, 1, last.index() + 1, last.hash(), body);
    }

    private ControlEntry control(int shard) {
        Configuration founding = Configuration.founding(genesis.voters(shard));
        return new ControlEntry(
                founding.withMembers(founding.members().stream()
                        .map(each -> new Configuration.Member(each.node(), 1, KeyRank.of(0, keyEpoch))).toList()),
                directory.version(), new ElectionCertificate(
                        new Ballot(shard, 1, false, 1, 1, LogPosition.origin(cluster, shard), new Electorate(0, 0),
                                histories.getOrDefault(shard, RecoveryRecord.NONE)),
                        List.of()));
    }

    /** Archives so many volumes after a base, or from the start, each of a control entry and an event. */
    List<Base> archive(int shard, Base from, int volumes) {
        ShardObjects objects = new ShardObjects(memory, cluster, shard);
        List<Base> bases = new ArrayList<>();
        for (Base previous = from; bases.size() < volumes; previous = bases.getLast()) {
            Entry control = after(previous == null ? LogPosition.origin(cluster, shard) : previous.end(), shard,
                    control(shard));
            clock += 1000;
            Entry event = after(control.position(), shard,
                    EventsBody.of(streams.stream().map(stream -> new EventBatch(control.index() / 2 + 1, clock,
                            new UnsequencedAppend(new Id128(7, 7), "acme", stream, Id128.random(random),
                                    List.of(Event.binary("e" + control.index(), "", new byte[9])))))
                            .toList()));
            Base base = upload(objects, previous, quiet ? List.of(control) : List.of(control, event));
            ArchiveStatement statement = new ArchiveStatement(shard, generation, base.previous(), base.end(),
                    base.digest());
            catalog.put(new ArchiveCertificate(statement, seals(statement.digest(cluster))), random);
            bases.add(base);
        }
        return bases;
    }
}
