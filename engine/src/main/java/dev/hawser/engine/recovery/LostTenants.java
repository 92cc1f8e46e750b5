package dev.hawser.engine.recovery;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.directory.PastEntries;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.OverruledLogs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.engine.requests.LostTokens;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A recovery of the directory may give up a tenant's creation, and no call can then reach its events. A node may hold those without ever
 * having known the tenant. So once in each history of the directory, it searches its logs for events of no tenant, and sets them aside.
 */
public final class LostTenants implements LostTokens {
    private static final Reply.Failure TOKEN_GIVEN_UP = Reply.Failure.of(ErrorCode.LOST_IN_RESTORE,
            "this tenant was created after a recovery, and the token is not its own. If it is of an earlier tenant of this name,"
                    + " which the recovery gave up, append its events again");

    private final ShardSet shards;
    private final Loop loop;
    private final DirectorySync sync;
    /** The last history whose search has ended. */
    private RecoveryRecord searched = RecoveryRecord.NONE;
    private @Nullable Search search;
    /** How many tenants are older than every recovery. */
    private volatile long oldTenants = Long.MAX_VALUE;
    private long version;
    private long advancedAt;

    public LostTenants(ShardSet shards, DirectorySync sync) {
        this.shards = shards;
        loop = shards.loop;
        this.sync = sync;
        advancedAt = loop.now();
    }

    /** Whether the logs may hold such events that have yet to be set aside. */
    public boolean isSearchDue() {
        return !sync.hasAllDeltas() || !sync.history().equals(searched);
    }

    /**
     * The refusal for a token that is not the tenant's, or null if no recovery explains that. Only the lost tenant's id could show whose
     * it is, and that may be on no disk. From any thread.
     */
    @Override
    public Reply.@Nullable Failure lossOf(Tenant tenant, String token) {
        return mayHaveNamesake(tenant) && Token.isWellFormed(token) ? TOKEN_GIVEN_UP : null;
    }

    @Override
    public boolean mayHaveNamesake(Tenant tenant) {
        return tenant.number() >= oldTenants;
    }

    @Override
    public int directoryHistory() {
        if (!sync.hasAllDeltas()) {
            return Anchor.UNKNOWN;
        }
        int mixed = Long.hashCode(sync.history().id().high());
        return mixed == Anchor.UNKNOWN ? Anchor.ORIGINAL : mixed;
    }

    @Override
    public List<TenantSalt> directorySalts() {
        return !sync.hasAllDeltas()
                ? List.of()
                : Stream.concat(Stream.of(TenantSalt.NONE),
                        sync.history().forks().stream().map(fork -> new TenantSalt(Long.hashCode(fork.id().high()))))
                        .toList();
    }

    public void tick() {
        advancedAt = loop.directory.version() == version ? advancedAt : loop.now();
        version = loop.directory.version();
        if (search != null) {
            search.tick();
        } else if (isSearchDue() && sync.hasAllDeltas() && knowsTheTenants()) {
            search = new Search(sync.history());
            search.begin();
        }
    }

    /** A copy that is behind would take new tenants for lost ones. A peer that only claims to be ahead is not waited for. */
    private boolean knowsTheTenants() {
        boolean level = !shards.failureDetector.peers(_ -> true).isEmpty()
                && shards.failureDetector.peers(heartbeat -> heartbeat.directoryVersion() > version).isEmpty();
        return level || loop.now() - advancedAt > loop.timeouts.stragglers();
    }

    /** Takes one shard at a time. It is noted only at its end, so after a crash it begins again. */
    private final class Search {
        private final RecoveryRecord history;
        private final String name;
        private final Queue<Integer> left = new ArrayDeque<>();
        /** The high halves of the tenants' ids, which the index has for each entry. */
        private Set<Long> known = Set.of();
        private @Nullable HostedShard reading;

        Search(RecoveryRecord history) {
            this.history = history;
            name = RecoveryRecord.name(history.id());
        }

        void begin() {
            loop.offload(() -> {
                history.forks().stream().mapToLong(fork -> fork.from().index()).min()
                        .ifPresent(kept -> oldTenants = PastEntries.tenantsThrough(kept, loop.directory, sync));
                known = loop.directory.tenants().stream().map(tenant -> tenant.id().high()).collect(Collectors.toSet());
                return isNoted();
            }, noted -> {
                if (noted) {
                    end();
                } else {
                    Stream.concat(shards.all().stream(), shards.former.all().stream()).map(shard -> shard.id)
                            .filter(id -> id != Shards.DIRECTORY).forEach(left::add);
                    next();
                }
            });
        }

        void tick() {
            if (reading != null && reading.isDropped()) {
                left.add(reading.id);
                next();
            }
        }

        private void next() {
            reading = null;
            while (reading == null && !left.isEmpty()) {
                int id = left.remove();
                reading = shards.get(id) != null ? shards.get(id) : shards.former.get(id);
            }
            if (reading != null) {
                read(reading);
            } else if (loop.store.hasDamage() || loop.store.health() == Store.Health.FAILED) {
                end(); // It may have missed an entry, so the next start searches again.
            } else {
                loop.offload(this::note, _ -> end());
            }
        }

        private void read(HostedShard shard) {
            OverruledLogs logs = new OverruledLogs(shards);
            logs.write(shard, "tenants-shard-",
                    indexes -> logs.read(shard, indexes.filter(index -> mayBeLost(shard.id, index)))
                            .filter(entry -> entry.body().sections().stream().anyMatch(this::isLost)),
                    place -> {
                        if (place != null) {
                            loop.platform.log("shard " + shard.id
                                    + " has events of tenants whose creation a recovery gave up. They are in " + place);
                        }
                        next();
                    });
        }

        private boolean mayBeLost(int shard, long index) {
            try {
                Store.Slot slot = loop.store.slot(shard, index);
                return slot != null && !known.contains(slot.owner());
            } catch (DamagedException damage) {
                return true;
            }
        }

        private boolean isLost(EventBatch events) {
            Tenant tenant = loop.directory.tenant(events.unsequenced().tenant());
            return tenant == null || !tenant.id().equals(events.owner());
        }

        private boolean isNoted() {
            try {
                return loop.platform.searched().equals(name);
            } catch (IOException unreadable) {
                return false;
            }
        }

        /** If this fails, the next start searches again. */
        private boolean note() {
            try {
                loop.platform.noteSearched(name);
                return true;
            } catch (IOException unwritten) {
                return false;
            }
        }

        private void end() {
            searched = history;
            search = null;
        }
    }
}
