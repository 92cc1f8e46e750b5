package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityChain;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.ShardRange;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** An operator's session with a cluster: it reads the status, and signs and submits orders. Not thread-safe. */
public final class Admin implements AutoCloseable {
    /** A tenant to create, with how many shards it has and its quota in bytes a second, or 0 for none. */
    public record TenantSpec(String name, int width, long bytesPerSecond) {}

    /** A tenant that now exists, with a key that reads and writes it. */
    public record NewTenant(String tenant, ShardRange shards, String key) {}

    /** A new credential: its name in listings, and its key, which is stored nowhere else. */
    public record NewCredential(String id, String key) {}

    /** With the longest names, this many tenants and their credentials take half of one entry's limit. */
    private static final int TENANTS_PER_ORDER = 1000;
    static final Duration ORDER_PATIENCE = Duration.ofSeconds(20);
    private static final Duration RECORD_PATIENCE = Duration.ofSeconds(5);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Profile profile;
    private final AuthoritySecrets secrets;
    private final HawserClient client;
    private final AdminClient calls;
    private final Evidence evidence;

    private Admin(Path file) throws IOException {
        profile = Profile.load(file);
        secrets = new AuthoritySecrets(file);
        client = HawserClient.connect(profile);
        calls = new AdminClient(client);
        evidence = new Evidence(calls);
    }

    public static Admin connect(Path profile) throws IOException {
        return new Admin(profile);
    }

    /** Asks every node of the {@linkplain #directory() directory} for its report. */
    public ClusterStatus status() {
        return await(calls.statusAt(directory()));
    }

    /** The same, even if no majority confirms the directory: for looking at a broken cluster, and mending it. */
    public ClusterStatus survey() {
        return await(calls.statusAt(evidence.bestDirectory()).thenCompose(calls::lookAgain));
    }

    /** The directory as a majority of its members give it. They need not have a leader. */
    public DirectoryView directory() {
        return evidence.directory();
    }

    Evidence evidence() {
        return evidence;
    }

    /** Creates tenants, a thousand to an order. {@code created} gets each thousand once it has committed. */
    public void createTenants(List<TenantSpec> tenants, Consumer<List<NewTenant>> created) throws InterruptedException {
        for (int from = 0; from < tenants.size(); from += TENANTS_PER_ORDER) {
            List<TenantSpec> batch = tenants.subList(from, Math.min(tenants.size(), from + TENANTS_PER_ORDER));
            List<BearerKey> keys = batch.stream().map(_ -> new BearerKey(Passes.newKey(RANDOM))).toList();
            List<Change> changes = new ArrayList<>();
            for (int i = 0; i < batch.size(); i++) {
                TenantSpec tenant = batch.get(i);
                changes.add(new Change.CreateTenant(tenant.name(), Id128.random(RANDOM), tenant.width(),
                        tenant.bytesPerSecond()));
                changes.add(new Change.IssueCredential(
                        Credential.of(keys.get(i).hash(), Access.READ_WRITE, List.of(tenant.name()), "")));
            }
            Outcome outcome = carryOut(changes);
            int shardCount = evidence.lastSeen().shardCount();
            int first = outcome.firstShard();
            List<NewTenant> made = new ArrayList<>();
            for (int i = 0; i < batch.size(); i++) {
                ShardRange shards = new ShardRange(first, batch.get(i).width(), shardCount);
                made.add(new NewTenant(batch.get(i).name(), shards, keys.get(i).text(outcome.index())));
                first = (first + shards.width()) % shardCount;
            }
            created.accept(made);
        }
    }

    public List<NewTenant> createTenants(List<TenantSpec> tenants) throws InterruptedException {
        List<NewTenant> created = new ArrayList<>();
        createTenants(tenants, created::addAll);
        return created;
    }

    /** With no {@code tenants}, the credential is for all of them. A node that knows it knows every earlier tenant. */
    public NewCredential createCredential(Access access, List<String> tenants, String label)
            throws InterruptedException {
        BearerKey key = new BearerKey(Passes.newKey(RANDOM));
        Credential credential = Credential.of(key.hash(), access, tenants, label);
        return new NewCredential(credential.name(), key.text(order(List.of(new Change.IssueCredential(credential)))));
    }

    /** Signs the changes, sends them until their outcome is known, and returns the order's directory index. */
    public long order(List<? extends Change> changes) throws InterruptedException {
        return carryOut(changes).index();
    }

    private Outcome carryOut(List<? extends Change> changes) throws InterruptedException {
        return carryOut(draft(changes));
    }

    Outcome carryOut(SignedCommand command) throws InterruptedException {
        evidence.requireConfirmed();
        Outcome outcome = submit(command.id(), sign(command));
        if (outcome.refusal() != null) {
            throw CliException.failed(outcome.refusal());
        }
        return outcome;
    }

    /** Tries briefly to tell the directory, which may still be down, what was done without it. */
    boolean record(Change change) {
        try {
            new AdminClient(client.withTimeout(RECORD_PATIENCE)).order(sign(draft(List.of(change))));
            return true;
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

    private byte[] sign(SignedCommand command) {
        Authority authority = authority();
        return command.sign(cluster(), authority.epoch(), authority.signingKey());
    }

    private Outcome submit(Id128 id, byte[] record) throws InterruptedException {
        Deadline deadline = new Deadline(ORDER_PATIENCE);
        try {
            calls.order(record);
        } catch (HawserException failure) {
            // A refusal is one node's word, and that node now holds a signed order.
            if (failure.code() != ErrorCode.OUTCOME_UNKNOWN && !await(calls.offer(calls.quorum().members(), record))) {
                throw CliException.of(failure.code(), failure.code() == ErrorCode.FORBIDDEN
                        ? failure.failure().message()
                        : "the directory took no order, and `hawser status` says why: " + failure.getMessage());
            }
        }
        do {
            Optional<Outcome> outcome = evidence.outcome(id);
            if (outcome.isPresent()) {
                return outcome.get();
            }
            // The node that took the order may have died, or dropped it.
            await(calls.offer(calls.quorum().members(), record));
        } while (deadline.pause());
        throw CliException.unknown("the order may or may not have been committed; `hawser audit` will show which");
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

    /** A client under the profile's own credential. */
    public HawserClient client() {
        return client;
    }

    public AdminClient calls() {
        return calls;
    }

    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof HawserException failure) {
                throw failedRead(failure);
            }
            throw e;
        }
    }

    /** A read that fails has changed nothing, so its outcome is known. */
    static CliException failedRead(HawserException failure) {
        return CliException.of(failure.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : failure.code(),
                failure.failure().message());
    }

    static String actor() {
        return Objects.requireNonNullElse(System.getenv("HAWSER_ACTOR"), System.getProperty("user.name", "unknown"));
    }

    @Override
    public void close() {
        client.close();
    }
}
