package dev.hawser.restore;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Signs a new era with the authority's key. Each shard gets a first entry that its new members have elected, and the
 * directory an order that names them all.
 *
 * <p>Clients and verifiers follow the directory only through hand-overs by its members, and those are gone. So the
 * authority enrols a key for each, uses it once and forgets it. That is no new power, since it could always enrol any
 * key, and the order retires those keys too. No client or verifier needs a rule for restores: journal/restore.md.
 *
 * <p>The era has an authority of its own, which enrols its nodes. Two restores from copies of one archive give their
 * nodes the same ids and ranks, and only that tells a drill from the real one. Verifiers must follow the way to it, and
 * a cluster that still runs must not, so the way is {@linkplain KeyCertificate#marksEra marked}. A drill's authority
 * gets no endorsement, so nobody follows the way to it.
 */
public final class EraFounder {
    /** For rotations that never reached the archive. Each adds a line for every node to the revocation list. */
    private static final int KEY_EPOCHS_SKIPPED = 32;

    private final ArchivedDirectory archived;
    private final Topology old;
    private final Hash cluster;
    private final int authority;
    private final SigningKey authorityKey;
    private final RandomGenerator random;
    private final long term;
    private final int keyEpoch;
    private final boolean drill;
    private final Map<Integer, Signer> standIns = new HashMap<>();

    public EraFounder(ArchivedDirectory archived, int authority, SigningKey authorityKey, RandomGenerator random) {
        this(archived, authority, authorityKey, random, false);
    }

    public EraFounder(ArchivedDirectory archived, int authority, SigningKey authorityKey, RandomGenerator random,
            boolean drill) {
        this.drill = drill;
        this.archived = archived;
        old = archived.directory().topology();
        cluster = archived.directory().cluster();
        this.authority = authority;
        this.authorityKey = authorityKey;
        this.random = random;
        long parent = archived.catalog().era();
        term = EraChoice.nextTerm(archived.catalog().store(), parent, random);
        keyEpoch = KEY_EPOCHS_SKIPPED * (EraChoice.number(term) - EraChoice.number(parent)) + old.nodes().stream()
                .mapToInt(node -> node.removed() ? node.lastEpoch() : node.nextEpoch(0)).max().orElseThrow();
    }

    /** Ids are never used twice, so the new nodes' count on from this one. */
    public int firstNodeId() {
        return old.nodes().size() + 1;
    }

    /** Of the new nodes' keys. */
    public long keyRank() {
        return KeyRank.of(heirEpoch(), keyEpoch);
    }

    /** The epoch of the era's authority. The one before it is the mark. */
    public int heirEpoch() {
        return authority + 2;
    }

    /** The key of the era's authority. */
    public SigningKey heir() {
        return heir(authorityKey, term);
    }

    /** It follows from the key before it, so a backup from before a restore still serves for the next. */
    private static SigningKey heir(SigningKey predecessor, long term) {
        return SigningKey.fromSeed(Sha256.of(Domain.ERA_SECRET.begin().number(term), predecessor.seed()).toBytes());
    }

    /** The key of a directory's newest authority, if it is among these or follows from one. Otherwise null. */
    public static @Nullable SigningKey newestAuthority(Directory directory, List<SigningKey> held) {
        List<VerifyingKey> named = directory.topology().authorities().stream().map(AuthorityKey::key).toList();
        List<SigningKey> known = new ArrayList<>(held);
        for (Era era : directory.eras().all()) {
            known.addAll(known.stream().map(key -> heir(key, era.term()))
                    .filter(key -> named.contains(key.publicKey())).toList());
        }
        return known.stream().filter(key -> key.publicKey().equals(named.getLast())).findFirst().orElse(null);
    }

    /**
     * It writes nothing.
     *
     * @param nodes in the order of their ids, from {@link #firstNodeId}
     * @param root the TLS root of the era's authority, in DER
     * @param cuts of shards 0, 1, 2 and so on
     * @param also more changes for the order, such as where the restored cluster finds the archive
     */
    public Restored found(List<NodeSpec> nodes, IntFunction<Signer> signers, byte[] root, List<Cut> cuts,
            List<Change> also,
            String actor, long timeMillis) {
        LogPosition directoryEnd = archived.directory().position();
        Genesis layout = layout(nodes);
        List<SealedBatch> openings = new ArrayList<>();
        List<Era.Cut> named = new ArrayList<>();
        old.shards().forEach(shard -> {
            List<Integer> voters = layout.voters(shard).stream().map(id -> nodes.get(id - 1).id()).toList();
            LogPosition end = shard == Shards.DIRECTORY ? directoryEnd : cuts.get(shard).end();
            Cut.Certified base = shard == Shards.DIRECTORY ? null : cuts.get(shard).certified();
            openings.add(opening(shard, end, historyAfter(shard == Shards.DIRECTORY ? null : cuts.get(shard)),
                    base, voters, signers));
            named.add(new Era.Cut(end.index(), Id128.of(openings.getLast().end().hash()), voters));
        });
        Era era = new Era(term, KeyRank.of(authority, keyEpoch), nodes, named);
        AuthorityKey own = AuthorityKey.ofEra(cluster, authorityKey, heirEpoch(), heir().publicKey(), root);
        // All in one order, since the old cluster refuses that whole, and would take the authority by itself.
        List<Change> changes = new ArrayList<>(List.of(
                new Change.PublishAuthority(
                        AuthorityKey.ofEra(cluster, authorityKey, authority + 1, authorityKey.publicKey(), root)),
                new Change.BeginEra(era), new Change.PublishAuthority(drill ? own.forDrill() : own)));
        nodes.forEach(node -> changes.add(new Change.RetireKeys(node.id(), keyRank())));
        changes.addAll(also);
        SignedCommand order = new SignedCommand(Id128.random(random), actor, timeMillis, changes);

        List<SealedBatch> log = resealedLog();
        Entry opening = openings.getFirst().first();
        Entry ordering = entryOf(order, opening.position(), log);
        log.add(openings.getFirst());
        log.add(sealed(ordering, signers.apply(era.cut(Shards.DIRECTORY).voters().getFirst())));
        List<Delta> deltas = deltas(log);
        return new Restored(applied(deltas, order), deltas, log, cuts, openings.subList(1, openings.size()),
                new Parting(cuts.stream().map(Cut::listing).toList(), archived.ordersLeft()));
    }

    /**
     * A delta is checked against the directory before it. If a forced removal left nobody to hand over, the era's delta
     * therefore begins before that removal, and so keeps it and all that came with it.
     */
    private List<Delta> deltas(List<SealedBatch> log) {
        Directory handing = archived.whileItHadMembers();
        List<Entry> rest = log.stream().skip(handing.version()).map(SealedBatch::first).toList();
        return Stream.concat(
                archived.deltas().stream().filter(delta -> delta.entries().getLast().index() <= handing.version()),
                Stream.of(new Delta(rest, handOver(handing.topology(), rest.getLast().position())))).toList();
    }

    /** The placement that a new cluster of these nodes would get. */
    private Genesis layout(List<NodeSpec> nodes) {
        List<NodeSpec> fromOne = IntStream.range(0, nodes.size()).mapToObj(at -> nodes.get(at).withId(at + 1)).toList();
        return Genesis.create(fromOne, old.shardCount(), old.replicas(), old.setsPerNode(),
                old.authorities().getFirst(), Id128.ZERO);
    }

    /** A shard, or with null the directory, stays in the history of its cut. */
    private RecoveryRecord historyAfter(@Nullable Cut cut) {
        if (cut == null) {
            return archived.history();
        }
        RecoveryRecord history = cut.certified() == null ? RecoveryRecord.NONE : cut.certified().base().history();
        if (!cut.hasNamesake() || archived.directory().level() < Build.FOURTH_LEVEL) {
            return history;
        }
        // Cursors of the other branch bear this history's name, and must not go on from the cut.
        Id128 id = Id128.of(Sha256.of(Domain.RECOVERY.begin().number(term)));
        return history
                .fork(cut.shard(), new RecoveryRecord.Fork(id, cut.end(), cut.end().index(), false), List.of(),
                        List.of())
                .signed(cluster, authority, authorityKey);
    }

    private SealedBatch opening(int shard, LogPosition end, RecoveryRecord history,
            Cut.@Nullable Certified base,
            List<Integer> voters,
            IntFunction<Signer> signers) {
        int generation = old.placement(shard).ordered() + 1;
        // No process will have this incarnation, so the members start as after a power cut, and elect again.
        Incarnation founding = new Incarnation(random.nextLong() | 1, RecoveryStatus.UNVERIFIED);
        Ballot ballot = new Ballot(shard, term, false, voters.getFirst(), founding.incarnationId(), end,
                new Electorate(generation, generation), history);
        List<Vote> votes = voters.stream()
                .map(node -> new Vote(founding, signers.apply(node).seal(ballot.digest(cluster, founding)))).toList();
        Configuration members = new Configuration(generation, voters, generation, voters, false, voters.stream()
                .map(node -> new Configuration.Member(node, founding.incarnationId(), keyRank()))
                .toList());
        long orderedAt = archived.directory().version() + 2;
        return sealed(new Entry(cluster, shard, term, end.index() + 1, end.hash(),
                new ControlEntry(members, orderedAt, new ElectionCertificate(ballot, votes),
                        base == null ? null : base.certificate(),
                        base == null ? List.of() : ((ControlEntry) base.base().control().body()).coldStarts())),
                signers.apply(voters.getFirst()));
    }

    /** Deltas have the directory's entries without their leaders' seals, which its new members need to copy them. */
    private List<SealedBatch> resealedLog() {
        List<SealedBatch> log = new ArrayList<>();
        int leader = 0;
        for (Delta delta : archived.deltas()) {
            for (Entry entry : delta.entries()) {
                leader = entry.body() instanceof ControlEntry control && entry.index() > log.size()
                        ? control.proof().ballot().candidate()
                        : leader;
                if (entry.index() > log.size()) {
                    log.add(sealed(entry, standIn(leader)));
                }
            }
        }
        return log;
    }

    private Entry entryOf(SignedCommand order, LogPosition before, List<SealedBatch> log) {
        long version = log.stream()
                .mapToLong(each -> each.first().body() instanceof EventBatch records ? records.lastVersion() : 0).max()
                .orElse(0);
        Event record = Event.binary(Long.toHexString(term), "", order.sign(cluster, authority, authorityKey));
        EventBatch body = new EventBatch(version + 1, order.timeMillis(),
                new UnsequencedAppend(Id128.ZERO, "", "directory", Id128.random(random), List.of(record)));
        if (body.weight() + SealedBatch.OVERHEAD_WEIGHT > SealedBatch.MAX_WEIGHT) {
            throw new RestoreException("so many nodes and shards do not fit in one order; restore onto fewer nodes,"
                    + " and add the rest afterwards");
        }
        return new Entry(cluster, Shards.DIRECTORY, term, before.index() + 1, before.hash(), body);
    }

    private Checkpoint handOver(Topology from, LogPosition position) {
        CheckpointBody body = new CheckpointBody(Shards.DIRECTORY, position,
                from.placement(Shards.DIRECTORY).settled());
        return new Checkpoint(body, from.placement(Shards.DIRECTORY).current().stream()
                .filter(node -> !from.node(node).removed()).map(node -> standIn(node).seal(body.digest(cluster)))
                .toList());
    }

    private Signer standIn(int node) {
        return standIns.computeIfAbsent(node, _ -> {
            SigningKey key = SigningKey.generate(random);
            return new Signer(cluster,
                    KeyCertificate.issue(cluster, authorityKey, node, KeyRank.of(authority, keyEpoch), key.publicKey()),
                    key);
        });
    }

    private static SealedBatch sealed(Entry entry, Signer signer) {
        return new SealedBatch(List.of(entry), signer.seal(entry.hash()));
    }

    /** The directory as every new node will find it, by the rules that they will apply. */
    private Directory applied(List<Delta> deltas, SignedCommand order) {
        Directory directory = new Directory(archived.directory().genesis());
        deltas.forEach(directory::apply);
        Outcome outcome = directory.outcome(order.id());
        if (outcome == null || outcome.refusal() != null) {
            throw new RestoreException("the archived directory refuses the restore: " + (outcome == null
                    ? "authority " + authority + " is not its newest, or may give no more orders"
                    : outcome.refusal()));
        }
        return directory;
    }
}
