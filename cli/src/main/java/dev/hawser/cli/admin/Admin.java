package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Calls;
import dev.hawser.admin.Clocks;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Evidence;
import dev.hawser.admin.Provisioning;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityChain;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Key;
import dev.hawser.api.Retirements;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.ClientOptions.Detour;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** An operator's session with a cluster: it reads the status, and signs and submits orders. Not thread-safe. */
public final class Admin implements AutoCloseable {
    private interface Step<T, E extends Exception> {
        T run() throws E;
    }

    private static final Duration LEVEL_PATIENCE = Duration.ofSeconds(10);
    private static final Duration RECORD_PATIENCE = Duration.ofSeconds(5);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Profile profile;
    private final AuthoritySecrets secrets;
    private final TlsKey certificate;
    private final HawserClient client;
    private final AdminClient calls;
    private final Evidence evidence;
    private final boolean takesOldKeys;
    private boolean clockIsChecked;

    private Admin(Path file, List<Detour> detours, boolean takesOldKeys) throws IOException {
        this.takesOldKeys = takesOldKeys;
        profile = Profile.load(file);
        secrets = new AuthoritySecrets(file);
        Profile session = secrets.forSession(takesOldKeys ? withoutRotations(profile) : profile);
        certificate = session.certificate();
        client = HawserClient.connect(session.withSeeds(ProfileFile.seedsAfter(profile.seeds(), detours)),
                ClientOptions.defaults().withDetours(detours)
                        .withNearNode(detours.isEmpty() ? 0 : detours.getFirst().node()));
        calls = new AdminClient(client);
        evidence = new Evidence(calls);
    }

    public static Admin connect(Path profile) throws IOException {
        return connect(profile, false);
    }

    /** @param takesOldKeys whether this session believes the retired keys of nodes that the profile does not know as removed */
    static Admin connect(Path profile, boolean takesOldKeys) throws IOException {
        return new Admin(profile, PendingMove.load(profile).stream().map(PendingMove::detour).toList(), takesOldKeys);
    }

    /** It asks the first detour's node first, because no other may be where the directory says. */
    static Admin connect(Path profile, List<Detour> detours) throws IOException {
        return new Admin(profile, detours, false);
    }

    /** Another such session, by the profile as it is now. */
    Admin reconnect() throws IOException {
        return connect(secrets.profile(), takesOldKeys);
    }

    private static Profile withoutRotations(Profile profile) {
        Retirements known = profile.retirements();
        return profile.withRetirements(new Retirements(known.version(), known.authorityFloor(),
                known.removedNodes().stream().collect(Collectors.toMap(node -> node, known::keyFloor)),
                known.authorityKeys(), known.directoryMembers(), known.directoryGeneration(), known.routesVersion(),
                known.shardSigners()));
    }

    /** Asks every node of the {@linkplain #directory() directory} for its report. */
    public ClusterStatus status() {
        return permitted(await(calls.statusAt(directory())));
    }

    /** The same, even if no majority confirms the directory: for looking at a broken cluster, and mending it. */
    public ClusterStatus survey() {
        return permitted(await(calls.statusAt(bestDirectory()).thenCompose(calls::lookAgain)));
    }

    /** A provisioner is given the directory and no report, which must not read as if every node were down. */
    private ClusterStatus permitted(ClusterStatus status) {
        if (status.reports().isEmpty() && asCommand(calls::isProvisioner)) {
            throw CliException.of(ErrorCode.FORBIDDEN,
                    "this needs an admin or monitor credential, not a provisioner's");
        }
        return status;
    }

    /** The directory as a majority of its members give it. They need not have a leader. */
    public DirectoryView directory() {
        return asCommand(evidence::directory);
    }

    /** The same, or without a majority the newest word. */
    DirectoryView bestDirectory() {
        return asCommand(evidence::bestDirectory);
    }

    Evidence evidence() {
        return evidence;
    }

    /** Tenants and credentials, under the authority or as a provisioner. */
    public Provisioning provisioning() {
        return new Provisioning(client, evidence, this::carryOut);
    }

    /** Signs the changes, sends them until their outcome is known, and returns the order's directory index. */
    public long order(List<? extends Change> changes) throws InterruptedException {
        return carryOut(changes).index();
    }

    private Outcome carryOut(List<? extends Change> changes) throws InterruptedException {
        return asCommand(calls::isProvisioner)
                ? applied(() -> Provisioning.asProvisioner(client, evidence).give(changes))
                : carryOut(draft(changes));
    }

    Outcome carryOut(SignedCommand command) throws InterruptedException {
        return applied(() -> submit(command));
    }

    /** The same, but a refusal by the directory is an outcome like any other. */
    Outcome submit(SignedCommand command) throws InterruptedException {
        return submit(command, each -> each);
    }

    /** {@code complete} fills in what depends on the order's id, which changes if it has to be dated again. */
    Outcome submit(SignedCommand command, UnaryOperator<SignedCommand> complete) throws InterruptedException {
        return asCommand(() -> {
            evidence.requireConfirmed();
            return evidence.submit(command, each -> sign(complete.apply(each), LEVEL_PATIENCE));
        });
    }

    private static Outcome applied(Step<Outcome, InterruptedException> order) throws InterruptedException {
        return applied(asCommand(order));
    }

    static Outcome applied(Outcome outcome) {
        if (outcome.refusal() != null) {
            throw CliException.failed(outcome.refusal());
        }
        return outcome;
    }

    /** Tries briefly to tell the directory, which may still be down, what was done without it. */
    boolean record(Change change) throws InterruptedException {
        return record(draft(List.of(change)));
    }

    boolean record(SignedCommand first) throws InterruptedException {
        try {
            return Evidence.untilInTime(first, command -> {
                new AdminClient(client.withTimeout(RECORD_PATIENCE)).order(sign(command, RECORD_PATIENCE));
                return evidence.outcome(command.id());
            }).filter(outcome -> outcome.refusal() == null).isPresent();
        } catch (HawserException unconfirmed) {
            return false;
        }
    }

    static SignedCommand draft(List<? extends Change> changes) {
        return draft(newOrderId(), changes);
    }

    static Id128 newOrderId() {
        return Id128.random(RANDOM);
    }

    static SignedCommand draft(Id128 id, List<? extends Change> changes) {
        return new SignedCommand(id, actor(), System.currentTimeMillis(), List.copyOf(changes));
    }

    /** In the name of the profile's credential, if the cluster's level has such orders. */
    private byte[] sign(SignedCommand command, Duration patience) {
        Authority authority = authority();
        secrets.addToRoster(cluster(), RosterEntries.of(command));
        for (Change change : command.changes()) {
            if (change instanceof Change.SetArchive(ArchiveLocation place)) {
                secrets.noteArchive(cluster(), place);
            }
        }
        Key key = Key.parse(profile.key());
        return key != null && evidence.isPastFirstLevel(patience)
                ? command.sign(cluster(), key, authority.epoch(), authority.signingKey())
                : command.sign(cluster(), authority.epoch(), authority.signingKey());
    }

    /** Waits briefly until every node that answers has applied an order, and returns those that have not. */
    public Set<Integer> awaitSpread(long index) throws InterruptedException {
        return awaitSpread(index, Set.of());
    }

    /** The same for an order that cuts some nodes off, so that they will never hear of it. */
    Set<Integer> awaitSpread(long index, Set<Integer> cutOff) throws InterruptedException {
        Set<Integer> behind = new TreeSet<>(
                evidence.bestDirectory().topology().members().stream().map(NodeEntry::id).toList());
        behind.removeAll(cutOff);
        Deadline deadline = new Deadline(Duration.ofSeconds(3));
        Map<Integer, Long> versions;
        do {
            versions = await(calls.versions(behind)).given();
            versions.forEach((node, version) -> behind.removeIf(each -> each.equals(node) && version >= index));
        } while (!Collections.disjoint(behind, versions.keySet()) && deadline.pause());
        return behind;
    }

    /** Call this before dating a node's certificate, an authority's or a revocation list. It needs no quorum. */
    void requireClustersTime() {
        if (!clockIsChecked) {
            String objection = await(asCommand(() -> Clocks.askDirectory(calls))).objectionToIssuing();
            if (objection != null) {
                throw CliException.failed(objection);
            }
            clockIsChecked = true;
        }
    }

    /** The newest authority of the cluster whose secrets are at hand. */
    public Authority authority() {
        List<Authority> held = secrets.read();
        Topology topology = evidence.lastSeen();
        return held.reversed().stream()
                .filter(each -> each.epoch() >= topology.authorityFloor() && isPublished(each, topology)).findFirst()
                .orElseThrow(() -> CliException.failed("the authority in " + secrets.location()
                        + " has been retired; use the file that `hawser keys rotate --authority` rewrote"));
    }

    /** That epoch's authority if its secrets are at hand, or else the newest. */
    Authority authority(int epoch) {
        return secrets.read().stream()
                .filter(held -> held.epoch() == epoch && isPublished(held, evidence.lastSeen())).findFirst()
                .orElseGet(this::authority);
    }

    /** Returns the genesis, having traced a node's word for the authorities from it to the one at hand. */
    Genesis requireGenuine(Topology topology) {
        Genesis genesis = calls.genesis();
        if (!genesis.cluster().equals(cluster())
                || !AuthorityChain.holds(genesis, topology.authorities(), authority())) {
            throw CliException.failed("a node gave a genesis or an authority that cannot be traced to this cluster;"
                    + " one of its nodes may be compromised");
        }
        return genesis;
    }

    private static boolean isPublished(Authority authority, Topology topology) {
        return authority.epoch() < topology.authorities().size()
                && topology.authorities().get(authority.epoch()).key().equals(authority.signingKey().publicKey());
    }

    Hash cluster() {
        return Hash.parse(profile.cluster());
    }

    public AuthoritySecrets secrets() {
        return secrets;
    }

    Profile profile() {
        return profile;
    }

    /** The one that this session shows, which must not go into a profile. */
    TlsKey certificate() {
        return certificate;
    }

    /** A client under the profile's own credential. */
    public HawserClient client() {
        return client;
    }

    public AdminClient calls() {
        return calls;
    }

    static <T> T await(CompletableFuture<T> future) {
        return asCommand(() -> Calls.await(future));
    }

    private static <T, E extends Exception> T asCommand(Step<T, E> step) throws E {
        try {
            return step.run();
        } catch (HawserException failure) {
            throw CliException.of(failure.code(), failure.failure().message());
        }
    }

    static String actor() {
        return Objects.requireNonNullElse(System.getenv("HAWSER_ACTOR"), System.getProperty("user.name", "unknown"));
    }

    @Override
    public void close() {
        client.close();
    }
}
