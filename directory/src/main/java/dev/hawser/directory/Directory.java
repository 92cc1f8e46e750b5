package dev.hawser.directory;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.directory.accounts.Authenticator;
import dev.hawser.directory.accounts.Grant;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Eras;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.Overlay;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.protocol.trust.MembershipProof;
import dev.hawser.wire.MalformedException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of the directory: nodes, keys, tenants, credentials and placement. One thread applies deltas; any
 * thread reads. An entry's effects are published before its index, so nothing read is older than {@link #version()}.
 */
public final class Directory implements Membership {
    /**
     * What a delta did.
     *
     * @param rejection why it was refused, or null. One that starts past the next entry is not refused, only unused.
     * @param changedShards those with a new ordered or settled generation, or a member whose key floor rose
     */
    public record Applied(@Nullable Rejection rejection, boolean advanced, Set<Integer> changedShards) {}

    private final Genesis genesis;
    private final Build build;
    private final DirectoryStateMachine stateMachine;
    private final Proofs proofs;
    private final DeltaApplier applier;
    private final Prover prover;
    private final AppliedEntries applied;
    private volatile Reply.@Nullable Routes routes;

    public Directory(Genesis genesis) {
        this(genesis, Build.CURRENT);
    }

    public Directory(Genesis genesis, Build build) {
        this.build = build;
        this.genesis = genesis;
        stateMachine = new DirectoryStateMachine(genesis, build, entry -> hasApplied(Shards.DIRECTORY, entry));
        proofs = new Proofs(this);
        applier = new DeltaApplier(genesis, stateMachine, proofs);
        applied = applier.applied;
        prover = new Prover(this, stateMachine);
    }

    /**
     * The copy for a node whose bundle has this pin and this base. It starts from the genesis if there is no base, or if the
     * base is unsound or of another history.
     *
     * @param unused hears why a base was not used
     */
    public static Directory start(Genesis genesis, Build build, @Nullable LogPosition pin, byte @Nullable [] base,
            Consumer<String> unused) {
        Directory directory = new Directory(genesis, build);
        if (pin != null) {
            directory.pin(pin);
        }
        try {
            if (base != null) {
                directory.applier.load(DirectoryBase.open(base));
            }
            return directory;
        } catch (MalformedException e) {
            unused.accept("the directory's base is not used, since " + e.getMessage());
            return start(genesis, build, pin, null, unused);
        }
    }

    /** The base of this copy, if the delta just applied ended where every node takes one. For the applying thread. */
    public @Nullable DirectoryBase takeBase() {
        return applier.takeBase();
    }

    DirectoryBase base() {
        return applier.base();
    }

    /**
     * Whether a delta is one that led to this copy: its entries by their hashes, and its checkpoint by a majority of the
     * members that it names. Their keys may have been retired since.
     */
    public boolean isPast(Delta delta) {
        return applier.isPast(delta);
    }

    /** Whether the delta's entries are consecutive, and have all been applied. */
    public boolean holds(Delta delta) {
        return applied.holds(delta.entries());
    }

    /**
     * Verifies the delta against the directory before it, and applies the entries that are new.
     *
     * @throws UnknownLevelException after which this copy must not be used
     */
    public Applied apply(Delta delta) {
        return applier.apply(delta);
    }

    /** Whether the delta follows this copy exactly, and its proof holds. */
    public boolean isNext(Delta delta) {
        return applier.check(delta.entries(), delta.checkpoint()) == null;
    }

    /** Whether the record is valid and would change the directory. The directory's leader appends only those. */
    public boolean wantsReport(byte[] record) {
        DirectoryRecord decoded = DirectoryRecord.decode(record);
        return decoded != null && stateMachine.wants(decoded, proofs, version());
    }

    /** Whether a member has reported that the shard has had a leader. None does below the fifth level. */
    public boolean isFounded(int shard) {
        return stateMachine.founded.has(shard);
    }

    /** Whether the shard must take no event until it {@link #isFounded}. */
    public boolean awaitsFounding(int shard) {
        return stateMachine.founded.awaits(shard);
    }

    /** The nodes that one has reported away, and not since back. */
    public List<Integer> reportedAwayBy(int reporter) {
        return stateMachine.absences.reportedBy(reporter);
    }

    /**
     * Decodes a record from {@link SignedCommand#sign}, or throws {@link CommandRefusedException} if it would be
     * ignored, or if the credential that signed it has expired.
     */
    public SignedCommand openOrder(byte[] record, long nowMillis) {
        OpenedOrder order = stateMachine.open(DirectoryRecord.decode(record));
        Credential signer = order.credential();
        if (signer != null && signer.hasExpired(nowMillis) && outcome(order.command().id()) == null) {
            throw new CommandRefusedException("the credential that signed the order expired at " + signer.expires());
        }
        return order.command();
    }

    public Genesis genesis() {
        return genesis;
    }

    /** The build whose rules this copy applies. */
    public Build build() {
        return build;
    }

    @Override
    public boolean namesColdStarts(int shard) {
        return shard != Shards.DIRECTORY && level() >= Build.FIFTH_LEVEL;
    }

    public int level() {
        return stateMachine.level();
    }

    /** Null until an order has named one. */
    public @Nullable ArchiveLocation archive() {
        return stateMachine.archive();
    }

    public boolean isArchiveMoving() {
        return formerArchive() != null;
    }

    /** The id of the order that last named the archive's place, or null. */
    public @Nullable Id128 archiveOrder() {
        return stateMachine.archivePlace().orderIn(audit());
    }

    /** The place that the archive has left, while it {@linkplain #isArchiveMoving is moving}. */
    public @Nullable ArchiveLocation formerArchive() {
        return stateMachine.archivePlace().left();
    }

    /** Names the archive's present stay at its location, for a purge's records. Zero if there is none. */
    public Hash archivePlace() {
        ArchiveLocation location = archive();
        return location == null ? Hash.ZERO : stateMachine.archivePlace().name(location);
    }

    public LeaderZones leaderZones() {
        return stateMachine.leaderZones();
    }

    public Eras eras() {
        return stateMachine.eras();
    }

    @Override
    public boolean opensEra(int shard, LogPosition position) {
        return eras().opens(shard, position);
    }

    @Override
    public boolean hasApplied(int shard, LogPosition entry) {
        return shard == Shards.DIRECTORY && entry.equals(position(entry.index()));
    }

    @Override
    public int shardCount() {
        return genesis.shardCount();
    }

    /** Of the last entry applied. */
    public LogPosition position() {
        return applied.last();
    }

    /** Of an entry that has been applied, or null. Equal versions do not make two copies the same; equal positions do. */
    public @Nullable LogPosition position(long index) {
        return applied.at(index);
    }

    /**
     * Names a position that is known to be true: one that this copy has had, or before any is applied, one that it has yet
     * to reach. Keys that were retired by then can prove anything to a copy that is short of it.
     */
    public void pin(LogPosition known) {
        applied.pin(known);
    }

    /** At first the origin. */
    public LogPosition pinned() {
        return applied.pinned();
    }

    public boolean hasReachedPin() {
        return applied.hasReachedPin();
    }

    public Topology topology() {
        return stateMachine.topology();
    }

    public @Nullable Tenant tenant(String name) {
        return stateMachine.accounts.tenants.get(name);
    }

    /** Oldest first. */
    public List<Tenant> tenants() {
        return stateMachine.accounts.tenants.values();
    }

    public RuleBook rules() {
        return stateMachine.rules;
    }

    public int tenantCount() {
        return stateMachine.accounts.tenants.size();
    }

    /** Oldest first, revoked ones included. */
    public List<Credential> credentials() {
        return stateMachine.accounts.credentials.values();
    }

    /** Whether the credential is one that a provisioner may see and revoke. */
    public boolean isProvisioned(Credential credential) {
        return stateMachine.accounts.isProvisioned(credential);
    }

    /** Returns null if the key or pass is malformed, unknown, revoked or expired. It does not look at whom a pass is for. */
    public @Nullable Credential authenticate(String key, long nowMillis) {
        return unlessExpired(unrevoked(key), nowMillis);
    }

    /** The key's credential even if that has expired, so this must let nobody in. */
    public @Nullable Credential unrevoked(String key) {
        return stateMachine.authenticator.authenticate(key);
    }

    /** The credential with this key's name, or null unless it is in force and made the signature. */
    public @Nullable Credential signer(byte[] keyName, Hash digest, byte[] signature, long nowMillis) {
        return unlessExpired(stateMachine.authenticator.signer(keyName, digest, signature), nowMillis);
    }

    private static @Nullable Credential unlessExpired(@Nullable Credential credential, long nowMillis) {
        return credential == null || credential.hasExpired(nowMillis) ? null : credential;
    }

    /** The version below which a node cannot know this key or pass yet; 0 if it is malformed. */
    public static long notBefore(String key) {
        return Authenticator.notBefore(key);
    }

    /** Null until the order has been applied or refused here. */
    public @Nullable Outcome outcome(Id128 order) {
        return stateMachine.outcomes.get(order);
    }

    /** Every order so far, oldest first. */
    public List<Outcome> audit() {
        return stateMachine.outcomes.all();
    }

    /** Every node and credential that an order has added, oldest first. */
    public List<Grant> grants() {
        return stateMachine.grants.all();
    }

    /** The shards, the directory's included, in whose settled or later generations the node has a seat. */
    public List<Integer> hostedShards(int node) {
        return topology().hostedShards(node);
    }

    /** The peer address of each node that this one keeps a link to. Symmetric among the nodes that are known. */
    public Map<Integer, String> peersOf(int node) {
        return Overlay.peersOf(topology(), node);
    }

    /** The newest key ordered for the node, which it should take up if it is newer than the one in use. */
    public @Nullable IssuedKey issuedKey(int node) {
        Topology now = topology();
        return now.hasNode(node) ? now.node(node).issued() : null;
    }

    /** Each authority's signature on the next, for epochs 1, 2 and so on. */
    public List<KeyCertificate> successions() {
        return topology().authorities().stream().flatMap(each -> Stream.ofNullable(each.succession())).toList();
    }

    /** The proof of who a generation of the directory's members are, or null if this copy does not show it. */
    public @Nullable List<MembershipProof> handoversTo(int generation) {
        return applier.membershipProofs.leadingTo(generation);
    }

    /** A generation of the directory whose handover this copy must show and cannot, or 0. */
    public int missingHandover() {
        return applier.membershipProofs.gapBefore(settledGeneration(Shards.DIRECTORY));
    }

    /** Takes any handover that a peer's delta shows, where the one that was applied here was cut otherwise. */
    public void learnHandovers(Delta past) {
        if (past.entries().stream().anyMatch(entry -> entry.body() instanceof ControlEntry) && isPast(past)) {
            applier.membershipProofs.addFrom(past);
        }
    }

    /** What this copy can prove or confirm to a client. */
    public Prover prover() {
        return prover;
    }

    /** The head that the directory's members should seal next, or null if the present state has its certificate. */
    public @Nullable DirectoryHead newestPendingHead() {
        return stateMachine.heads.newestPending();
    }

    @Nullable
    DirectoryHead pendingHead(long version) {
        return stateMachine.heads.pendingAt(version);
    }

    public Reply.Routes routes() {
        long version = version();
        Reply.Routes cached = routes;
        if (cached == null || cached.version() != version) {
            cached = topology().routes(version);
            routes = cached;
        }
        return cached;
    }

    /** The directory index that ordered a generation: 0 for the genesis, -1 if the generation is not known. */
    public long orderedAt(int shard, int generation) {
        return generation >= 0 && generation <= orderedGeneration(shard)
                ? topology().placement(shard).generations().get(generation).orderedAt()
                : -1;
    }

    @Override
    public Hash cluster() {
        return genesis.cluster();
    }

    @Override
    public long version() {
        return applied.last().index();
    }

    @Override
    public @Nullable List<Integer> voters(int shard, int generation) {
        return generation >= 0 && generation <= orderedGeneration(shard)
                ? topology().placement(shard).generations().get(generation).voters()
                : null;
    }

    @Override
    public long changedAt(int shard) {
        return applier.changedAt(shard);
    }

    @Override
    public int orderedGeneration(int shard) {
        Topology now = topology();
        return now.hasShard(shard) ? now.placement(shard).ordered() : -1;
    }

    @Override
    public int settledGeneration(int shard) {
        Topology now = topology();
        return now.hasShard(shard) ? now.placement(shard).settled() : -1;
    }

    @Override
    public boolean hasNode(int node) {
        return topology().hasNode(node);
    }

    @Override
    public boolean hosts(int shard, int node) {
        Topology now = topology();
        return now.hasShard(shard) && now.placement(shard).hosts(node);
    }

    @Override
    public long keyFloor(int node) {
        Topology now = topology();
        // A retired authority must not be able to invent a node, nor one that a restore forgot to come back.
        return now.hasNode(node)
                ? now.node(node).keyFloor()
                : Math.max(KeyRank.of(now.authorityFloor(), 0), eras().keyFloor());
    }

    @Override
    public @Nullable VerifyingKey authority(int epoch) {
        List<AuthorityKey> authorities = topology().authorities();
        return epoch >= 0 && epoch < authorities.size() ? authorities.get(epoch).key() : null;
    }

    @Override
    public int authorityFloor() {
        return topology().authorityFloor();
    }

    @Override
    public boolean belongs(int shard, Id128 tenantId, String name, String stream) {
        if (shard == Shards.DIRECTORY || tenantId.equals(Id128.ZERO)) {
            return shard == Shards.DIRECTORY && tenantId.equals(Id128.ZERO);
        }
        return stateMachine.accounts.belongs(shard, tenantId, name, stream);
    }

    @Override
    public BitSet knownToBelong(Block block) {
        return stateMachine.accounts.narrow.findAll(block);
    }
}
