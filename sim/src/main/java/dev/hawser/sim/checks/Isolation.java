package dev.hawser.sim.checks;

import static dev.hawser.protocol.Shards.DIRECTORY;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Token;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** P7: a credential reaches only its own tenants, a token only its own, and a revoked credential none. */
final class Isolation extends Check {
    private static final Set<ErrorCode> TELL_NOTHING = EnumSet.of(ErrorCode.UNAUTHENTICATED, ErrorCode.FORBIDDEN,
            ErrorCode.UNAVAILABLE, ErrorCode.BEHIND, ErrorCode.OVERLOADED);

    /** Keys whose revocation every node has synced. No old disk may bring one back. */
    private final Set<String> revokedEverywhere = new HashSet<>();
    private final Set<Call> mustRefuse = new HashSet<>();

    Isolation(World world) {
        super(world, "P7 isolation");
    }

    @Override
    public void asked(Call call) {
        if (call.request instanceof Request.Keyless) {
            return;
        }
        String key = call.request.key();
        if (history.directory().unrevoked(key) == null && world.machines().stream().allMatch(this::isUpToDate)) {
            revokedEverywhere.add(key);
        }
        boolean retired = history.directory().keyFloor(call.boot.node()) > call.boot.machine.signer().keyCertificate()
                .rank();
        if ((revokedEverywhere.contains(key) && !retired) || isRevokedAt(call.boot, key)) {
            mustRefuse.add(call);
        }
    }

    private boolean isUpToDate(Machine machine) {
        Boot boot = machine.boot();
        return (history.directory().keyFloor(machine.node) == KeyRank.NONE_VALID) || (boot != null
                && boot.engine().directory().version() == history.directory().version() && boot.store().isIdle());
    }

    private static boolean isRevokedAt(Boot boot, String key) {
        Directory directory = boot.engine().directory();
        return directory.version() >= Directory.notBefore(key) && directory.unrevoked(key) == null;
    }

    @Override
    public void answered(Call call, Reply reply) {
        String tenant = switch (call.request) {
            case Request.Write write -> write.tenant();
            case Request.Read read -> read.tenant();
            case Request.Feed feed -> feed.tenant();
            case Request.OfShard ofShard -> ofShard.tenant();
            case Request.Locate locate -> locate.tenant();
            default -> null;
        };
        boolean refused = reply instanceof Reply.Failure failure && TELL_NOTHING.contains(failure.code());
        Credential credential = history.directory().unrevoked(call.request.key());
        if (mustRefuse.remove(call)) {
            require(refused, () -> call + " has a revoked credential, and gives " + Words.of(reply));
            world.reach(Landmark.REVOKED_CREDENTIAL_REFUSED, call.boot);
        } else if (credential != null && !(call.request instanceof Request.Routes) && !credential.tenants().isEmpty()
                && (tenant == null || !credential.tenants().contains(tenant))) {
            require(refused, () -> call + " has another tenant's credential, and gives " + Words.of(reply));
            world.reach(Landmark.INTRUDER_REFUSED, call.boot);
        }
        switch (reply) {
            case Reply.Page page -> checkPage(call, page);
            case Reply.FeedPage page -> checkOwner(call, tenant, page.events());
            case Reply.Failure failure -> require(
                    history.directory().tenants().stream().noneMatch(each -> failure.message().contains(each.name())),
                    () -> call + " names a tenant: " + failure.message());
            default -> {
            }
        }
    }

    private void checkPage(Call call, Reply.Page page) {
        Request.Read read = (Request.Read) call.request;
        checkOwner(call, read.tenant(), page.events());
        if (read.token() != null) {
            Tenant tenant = tenant(read.tenant());
            Token token = Token.decode(read.token(), world.cluster(), tenant.id());
            History.Fact named = entryOf(read.token(), read.tenant());
            require(token != null && (token.shard() != tenant.shards().shardOf(read.stream())
                    || token.position().index() == 0
                    || (named != null && named.entry.body().owner().equals(tenant.id()))),
                    () -> call + " is served with a token that is not its tenant's");
        }
    }

    private void checkOwner(Call call, @Nullable String tenant, List<StoredEvent> events) {
        require(tenant == null || events.stream().allMatch(event -> event.tenant().equals(tenant)),
                () -> call + " shows another tenant's events");
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        if (fact.entry.shard() == DIRECTORY) {
            return;
        }
        for (EventBatch eventBatch : fact.entry.body().sections()) {
            Tenant tenant = tenant(eventBatch.unsequenced().tenant());
            require(tenant.id().equals(eventBatch.owner())
                    && tenant.shards().shardOf(eventBatch.unsequenced().stream()) == fact.entry.shard(),
                    () -> fact + " is in the wrong shard");
        }
    }
}
