package dev.hawser.directory.accounts;

import static dev.hawser.directory.records.CommandRefusedException.require;

import dev.hawser.api.Limits;
import dev.hawser.api.ShardRange;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tenants and credentials. One thread edits; any thread reads. */
public final class Accounts {
    public final KeyedTable<String, Tenant> tenants = new KeyedTable<>(Tenant::name);
    public final KeyedTable<Long, Credential> credentials = new KeyedTable<>(Credential::id);
    public final TenantTree tree = new TenantTree();
    public final NarrowTenants narrow = new NarrowTenants();
    private final int shardCount;
    /** Most tenants have one shard, and share these. */
    private final Map<Integer, ShardRange> singleShards = new HashMap<>();
    private int nextShard;

    public Accounts(Genesis genesis) {
        shardCount = genesis.shardCount();
        credentials.put(Credential.of(genesis.adminKeyHash(), Access.ADMIN, Set.of(), "admin"));
    }

    public int nextShard() {
        return nextShard;
    }

    /** Returns a writer of these as they are now, for a base. */
    public Consumer<WireWriter> capture() {
        List<Tenant> allTenants = tenants.snapshot();
        List<Credential> allCredentials = credentials.snapshot();
        int next = nextShard;
        return out -> out.list(allTenants, Tenant::write).list(allCredentials, Credential::write).number(next);
    }

    /** Only for accounts that are still as the genesis left them. */
    public void load(WireReader in) {
        for (int left = in.smallNumber(); left > 0; left--) {
            Tenant tenant = Tenant.read(in, tree.size(), this::shared);
            tree.add(tenant);
            tenants.put(tenant);
        }
        for (Credential read : in.list(Integer.MAX_VALUE, Credential::read)) {
            credentials.put(compact(read, name -> Objects.requireNonNull(tenants.get(name))));
        }
        nextShard = in.smallNumber();
    }

    private ShardRange shared(ShardRange range) {
        return range.width() == 1 && range.keyDelimiter().isEmpty()
                ? singleShards.computeIfAbsent(range.first(), _ -> range)
                : range;
    }

    /** Sorted, so that every node names the same missing tenant. The tenants' own strings are shared. */
    private static Credential compact(Credential asked, Function<String, Tenant> tenant) {
        String[] names = asked.tenants().stream().sorted().map(tenant).map(Tenant::name).toArray(String[]::new);
        return new Credential(asked.id(), asked.check(), asked.access(), Set.of(names),
                asked.label().isEmpty() ? "" : asked.label(), asked.expiresMillis(), asked.erases());
    }

    /** Whether a shard may hold that stream of that tenant. An unknown tenant may be newer than this copy. */
    public boolean belongs(int shard, Id128 tenantId, String name, String stream) {
        if (narrow.contains(shard, tenantId, name)) {
            return true;
        }
        Tenant tenant = tenants.get(name);
        if (tenant == null) {
            return true;
        }
        boolean belongs = tenant.id().equals(tenantId) && tenant.shards().shardOf(stream) == shard;
        if (belongs && tenant.shards().width() == 1) {
            narrow.add(shard, tenantId, name);
        }
        return belongs;
    }

    /** Whether a credential, revoked or not, names only tenants that provisioners made. */
    public boolean isProvisioned(Credential credential) {
        return !credential.tenants().isEmpty() && credential.tenants().stream().allMatch(this::isProvisioned);
    }

    boolean isProvisioned(String name) {
        Tenant tenant = tenants.get(name);
        return tenant != null && tenant.provisioned();
    }

    /** The changes of one order, which nobody sees until {@link #commit()}. */
    public final class Edit {
        private final Map<String, Tenant> newTenants = new LinkedHashMap<>();
        private final Map<Long, Credential> newCredentials = new LinkedHashMap<>();
        private int cursor = nextShard;
        private int count = tree.size();
        private final boolean byProvisioner;

        public Edit(boolean byProvisioner) {
            this.byProvisioner = byProvisioner;
        }

        public void create(Change.CreateTenant change) {
            String name = change.name();
            String problem = Limits.nameProblem("tenant name", name);
            if (problem != null) {
                throw new CommandRefusedException(problem);
            }
            require(find(name) == null, () -> "tenant " + name + " already exists");
            require(!change.id().equals(Id128.ZERO), () -> "a tenant's id must not be zero");
            int widest = Math.min(shardCount, Limits.TENANT_SHARDS);
            require(change.width() >= 1 && change.width() <= widest,
                    () -> "a tenant of this cluster has from 1 to " + widest + " shards, not " + change.width());
            ShardRange range = shared(new ShardRange(cursor, change.width(), shardCount, change.keyDelimiter()));
            cursor = (cursor + change.width()) % shardCount;
            // Two tenants with one id would share their streams, so a provisioner does not choose it.
            Id128 id = byProvisioner
                    ? Id128.of(Sha256.of(change.id().write(Domain.TENANT_ID.begin()).string(name)))
                    : change.id();
            newTenants.put(name,
                    new Tenant(name, id, range, change.bytesPerSecond(), count++, byProvisioner, Tenant.Freeze.NONE));
        }

        public void setQuota(String name, long bytesPerSecond) {
            newTenants.put(name, tenant(name).withQuota(bytesPerSecond));
        }

        public void setFrozen(String name, boolean frozen) {
            Tenant tenant = tenant(name);
            if (byProvisioner && tenant.freeze() == Tenant.Freeze.BY_AUTHORITY) {
                require(frozen, () -> "an operator froze tenant " + name + ", so only an operator can unfreeze it");
            } else {
                Tenant.Freeze by = byProvisioner ? Tenant.Freeze.BY_PROVISIONER : Tenant.Freeze.BY_AUTHORITY;
                newTenants.put(name, tenant.with(frozen ? by : Tenant.Freeze.NONE));
            }
        }

        public void issue(Credential asked) {
            require(credential(asked.id()) == null, () -> "credential " + asked.name() + " already exists");
            require(!asked.admin() || asked.tenants().isEmpty(), () -> "an admin credential is for all tenants");
            require(!asked.access().isRole() || asked.tenants().isEmpty(),
                    () -> "a provisioner or monitor names no tenant");
            require(!(asked.erases() && asked.access().isRole()), () -> "a provisioner or monitor cannot erase");
            newCredentials.put(asked.id(), compact(asked, this::tenant));
        }

        public void revoke(long id) {
            Credential old = credential(id);
            if (old == null) {
                throw new CommandRefusedException("there is no credential " + HexFormat.of().toHexDigits(id));
            }
            newCredentials.put(id, old.revoked());
            require(!old.admin() || hasAdmin(),
                    () -> "this is the last admin credential; create another first");
        }

        public void commit() {
            newTenants.values().stream().filter(tenant -> tenants.get(tenant.name()) == null).forEach(tree::add);
            newTenants.values().forEach(tenants::put);
            newCredentials.values().forEach(credentials::put);
            nextShard = cursor;
        }

        private boolean hasAdmin() {
            return Stream.concat(newCredentials.values().stream(),
                    credentials.values().stream().filter(each -> !newCredentials.containsKey(each.id())))
                    .anyMatch(Credential::lastingAdmin);
        }

        private @Nullable Tenant find(String name) {
            return newTenants.getOrDefault(name, tenants.get(name));
        }

        Tenant tenant(String name) {
            Tenant tenant = find(name);
            if (tenant == null) {
                throw new CommandRefusedException("there is no tenant " + name);
            }
            return tenant;
        }

        private @Nullable Credential credential(long id) {
            return newCredentials.getOrDefault(id, credentials.get(id));
        }
    }
}
