package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.ShardRange;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates tenants, and manages their keys, quotas and freezes. It is cheap to make, and for one thread at a time.
 *
 * <p>Each method returns once a majority of the directory has applied its order. It throws
 * {@link CommandRefusedException} if the directory refused that, as for a name that is taken, and otherwise fails as a
 * {@link HawserClient} does.
 */
public final class Provisioning {
    /**
     * A tenant to create, with how many shards it has and its quota in bytes a second, or 0 for none.
     *
     * @param keyDelimiter as {@link ShardRange#keyDelimiter()}
     */
    public record TenantSpec(String name, int width, long bytesPerSecond, String keyDelimiter) {
        public TenantSpec(String name, int width, long bytesPerSecond) {
            this(name, width, bytesPerSecond, "");
        }
    }

    /** A tenant that now exists, with a key that reads and writes it. */
    public record NewTenant(String tenant, ShardRange shards, String key) {}

    /** A new credential: its name in listings, and its key, which is stored nowhere else. */
    public record NewCredential(String id, String key, @Nullable Instant expires) {}

    /** Signs changes as one order, and submits it. */
    public interface Orders {
        Outcome give(List<? extends Change> changes) throws InterruptedException;
    }

    private static final long LARGEST_QUOTA = 1L << 40;
    /** With the longest names, this many tenants and their credentials take half of one entry's limit. */
    private static final int TENANTS_PER_ORDER = 1000;
    private static final int SHORTEST_REQUEST_ID = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final HawserClient client;
    private final Evidence evidence;
    private final Orders orders;

    /** For an operator's session, which has its own way to sign. */
    public Provisioning(HawserClient client, Evidence evidence, Orders orders) {
        this.client = client;
        this.evidence = evidence;
        this.orders = orders;
    }

    /** For a client that has a provisioner's key. */
    public static Provisioning of(HawserClient client) {
        Evidence evidence = new Evidence(new AdminClient(client));
        return new Provisioning(client, evidence, asProvisioner(client, evidence));
    }

    /** Orders that only the client's key signs. */
    public static Orders asProvisioner(HawserClient client, Evidence evidence) {
        return changes -> order(client, evidence, RANDOM.nextLong(), changes);
    }

    /** The directory applies one order of each {@code number}, and gives every later one the outcome of that. */
    private static Outcome order(HawserClient client, Evidence evidence, long number, List<? extends Change> changes)
            throws InterruptedException {
        BearerKey key = keyOf(client);
        SignedCommand command = new SignedCommand(new Id128(key.hash().high(), number), "", System.currentTimeMillis(),
                List.copyOf(changes));
        return evidence.submit(command, each -> each.sign(Hash.parse(client.cluster()), key.key()));
    }

    private static BearerKey keyOf(HawserClient client) {
        BearerKey key = BearerKey.parse(client.key());
        if (key == null) {
            throw Calls.failure(ErrorCode.UNAUTHENTICATED, "the key is damaged");
        }
        return key;
    }

    /** Why a new tenant should not have this name, or null. It cannot be deleted or renamed. */
    public static @Nullable String nameProblem(String name) {
        return name.equals(name.strip())
                ? Limits.newNameProblem("tenant name", name)
                : "the tenant name begins or ends with a blank or a line break";
    }

    /** On one shard, with no quota. A second try cannot tell whether a name that is taken was taken by the first. */
    public NewTenant createTenant(String name) throws InterruptedException {
        return createTenants(List.of(new TenantSpec(name, 1, 0))).getFirst();
    }

    /**
     * A creation that is safe to repeat, for a provisioner. If a call with the same key, tenant and {@code requestId} made
     * the tenant, this gives another key to it. So a name that is refused as taken is not this signup's.
     *
     * @param requestId random for each signup, such as a UUID, and at least 16 characters
     */
    public NewTenant createTenant(TenantSpec tenant, String requestId) throws InterruptedException {
        check(tenant);
        requireSound(requestId.length() < SHORTEST_REQUEST_ID
                ? "a request id has at least " + SHORTEST_REQUEST_ID + " characters; draw a UUID for each signup"
                : Limits.nameProblem("request id", requestId));
        // The secret keeps whoever chooses names and ids from finding two that have the same number.
        byte[] secret = keyOf(client).key().seed();
        long number = Id128.of(Sha256.of(Domain.SIGNUP.begin().bytes(secret).string(requestId).string(tenant.name())
                .number(tenant.width()).number(tenant.bytesPerSecond()),
                tenant.keyDelimiter().getBytes(StandardCharsets.UTF_8))).high();
        BearerKey key = new BearerKey(Passes.newKey(RANDOM));
        List<Change> changes = creation(tenant, key);
        Outcome outcome = accepted(order(client, evidence, number, changes));
        // The outcome may be of an earlier call's order, which had another key.
        NewTenant made = new NewTenant(tenant.name(), shards(outcome.firstShard(), tenant),
                outcome.summary().endsWith(changes.getLast().summary())
                        ? key.text(outcome.index())
                        : createCredential(Access.READ_WRITE, List.of(tenant.name()), "").key());
        awaitProof(made);
        return made;
    }

    public List<NewTenant> createTenants(List<TenantSpec> tenants) throws InterruptedException {
        List<NewTenant> created = new ArrayList<>();
        createTenants(tenants, created::addAll);
        return created;
    }

    /** Creates tenants, a thousand to an order. {@code created} gets each thousand once it has committed. */
    public void createTenants(List<TenantSpec> tenants, Consumer<List<NewTenant>> created) throws InterruptedException {
        tenants.forEach(Provisioning::check);
        for (int from = 0; from < tenants.size(); from += TENANTS_PER_ORDER) {
            created.accept(createAtOnce(tenants.subList(from, Math.min(tenants.size(), from + TENANTS_PER_ORDER))));
        }
    }

    private static void check(TenantSpec tenant) {
        requireSound(nameProblem(tenant.name()));
        requireSound(tenant.keyDelimiter().isEmpty() ? null : ShardRange.delimiterProblem(tenant.keyDelimiter()));
        requireSound(quotaProblem(tenant.bytesPerSecond()));
        requireSound(tenant.width() >= 1 && tenant.width() <= Limits.TENANT_SHARDS
                ? null
                : "a tenant has from 1 to " + Limits.TENANT_SHARDS + " shards");
    }

    private List<NewTenant> createAtOnce(List<TenantSpec> batch) throws InterruptedException {
        List<BearerKey> keys = batch.stream().map(_ -> new BearerKey(Passes.newKey(RANDOM))).toList();
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            changes.addAll(creation(batch.get(i), keys.get(i)));
        }
        Outcome outcome = carryOut(changes);
        int first = outcome.firstShard();
        List<NewTenant> made = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            made.add(
                    new NewTenant(batch.get(i).name(), shards(first, batch.get(i)), keys.get(i).text(outcome.index())));
            first += batch.get(i).width();
        }
        awaitProof(made.getLast());
        return made;
    }

    /**
     * A client uses a tenant only once the directory has signed a state that holds it, which follows the order. Without this
     * wait, an outage that began after the creation had returned could keep clients from it.
     */
    private void awaitProof(NewTenant made) {
        try {
            client.withKey(made.key()).locate(made.tenant());
        } catch (HawserException outage) {
            // The tenant exists, and its key is stored nowhere else.
        }
    }

    private static List<Change> creation(TenantSpec tenant, BearerKey key) {
        return List.of(
                new Change.CreateTenant(tenant.name(), Id128.random(RANDOM), tenant.width(), tenant.bytesPerSecond(),
                        tenant.keyDelimiter()),
                new Change.IssueCredential(Credential.of(key.hash(), Access.READ_WRITE, List.of(tenant.name()), "")));
    }

    private ShardRange shards(int first, TenantSpec tenant) {
        // A majority of the members that it names has just answered.
        int shardCount = Objects.requireNonNull(client.provenMap()).shardCount();
        return new ShardRange(first % shardCount, tenant.width(), shardCount, tenant.keyDelimiter());
    }

    /** With no {@code tenants}, the credential is for all of them. A node that knows it knows every earlier tenant. */
    public NewCredential createCredential(Access access, List<String> tenants, String label)
            throws InterruptedException {
        return createCredential(access, tenants, label, null);
    }

    /** The credential expires {@code lifetime} from now, by the cluster's clocks, or never if that is null. */
    public NewCredential createCredential(Access access, List<String> tenants, String label,
            @Nullable Duration lifetime) throws InterruptedException {
        return createCredential(access, tenants, label, lifetime, false);
    }

    /** With {@code erases}, it may also erase its tenants' streams. Only the authority grants that. */
    public NewCredential createCredential(Access access, List<String> tenants, String label,
            @Nullable Duration lifetime, boolean erases) throws InterruptedException {
        requireSound(label.isEmpty() ? null : Limits.nameProblem("label", label));
        requireSound(lifetime == null ? null : lifetimeProblem(lifetime));
        BearerKey key = new BearerKey(Passes.newKey(RANDOM));
        Credential credential = Credential.of(key.hash(), access, tenants, label);
        if (lifetime != null) {
            credential = credential.expiringAt(evidence.now().plus(lifetime));
        }
        if (erases) {
            credential = credential.erasing();
        }
        return new NewCredential(credential.name(),
                key.text(carryOut(List.of(new Change.IssueCredential(credential))).index()), credential.expires());
    }

    /** Returns why a credential cannot last that long, or null. */
    public static @Nullable String lifetimeProblem(Duration lifetime) {
        return lifetime.toSeconds() < 1 || lifetime.toDays() > 3653
                ? "a credential can expire after 1s to ten years"
                : null;
    }

    /** In bytes a second; 0 lifts the limit. */
    public void setQuota(String tenant, long bytesPerSecond) throws InterruptedException {
        requireSound(quotaProblem(bytesPerSecond));
        carryOut(List.of(new Change.SetQuota(tenant, bytesPerSecond)));
    }

    /** Takes a credential's id, or its key. It waits for {@link Enforcement#isComplete()} if that can be had. */
    public Enforcement revoke(String credential) throws InterruptedException {
        return enforce(new Change.RevokeCredential(credentialId(credential)), true, _ -> {});
    }

    /** It waits as {@link #revoke} does. */
    public Enforcement freeze(String tenant) throws InterruptedException {
        return enforce(new Change.SetFrozen(tenant, true), true, _ -> {});
    }

    /** It waits as {@link #revoke} does. */
    public Enforcement unfreeze(String tenant) throws InterruptedException {
        return enforce(new Change.SetFrozen(tenant, false), true, _ -> {});
    }

    /** Orders a change, and with {@code patient} waits until no node can ignore it. {@code onWait} hears of a long wait. */
    public Enforcement enforce(Change change, boolean patient, Consumer<String> onWait) throws InterruptedException {
        long index = carryOut(List.of(change)).index();
        try {
            return Enforcement.await(evidence, index, patient, onWait);
        } catch (HawserException failure) {
            throw Calls.failure(ErrorCode.OUTCOME_UNKNOWN,
                    "it is ordered, and may not hold yet; do this again. Cause: " + failure.getMessage());
        }
    }

    public static long credentialId(String idOrKey) {
        BearerKey key = BearerKey.parse(idOrKey);
        requireSound(key != null || idOrKey.matches("[0-9a-f]{16}")
                ? null
                : "that is neither a key nor an id of 16 hex digits; `hawser credential list` shows the ids");
        return key == null ? HexFormat.fromHexDigitsToLong(idOrKey) : key.hash().high();
    }

    public static @Nullable String quotaProblem(long bytesPerSecond) {
        return bytesPerSecond >= 0 && bytesPerSecond <= LARGEST_QUOTA
                ? null
                : "a quota is from 0 (no limit) to " + LARGEST_QUOTA + " bytes a second";
    }

    private Outcome carryOut(List<? extends Change> changes) throws InterruptedException {
        return accepted(orders.give(changes));
    }

    private static Outcome accepted(Outcome outcome) {
        if (outcome.refusal() != null) {
            throw new CommandRefusedException(outcome.refusal());
        }
        return outcome;
    }

    private static void requireSound(@Nullable String problem) {
        if (problem != null) {
            throw Calls.failure(ErrorCode.BAD_REQUEST, problem);
        }
    }
}
