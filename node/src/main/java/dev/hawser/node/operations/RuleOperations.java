package dev.hawser.node.operations;

import dev.hawser.admin.RuleCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.Engine;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.concurrent.ExecutionException;

/** Answers {@link RuleCalls} about one tenant. */
final class RuleOperations {
    private record Asked(Tenant tenant, int shard, long voidThrough) {}

    private final Engine engine;

    private RuleOperations(Engine engine) {
        this.engine = engine;
    }

    static void register(Operations operations, Engine engine) {
        RuleOperations rules = new RuleOperations(engine);
        operations.registerForAdmins(RuleCalls.OF_TENANT,
                operations.onceCurrent((_, call) -> rules.ordered(call.body())));
        operations.registerForAdmins(RuleCalls.IN_FORCE,
                operations.onceCurrent((_, call) -> rules.inForce(call.body())));
        operations.registerForAdmins(RuleCalls.OLDER_THAN, (_, call) -> rules.olderThan(new WireReader(call.body())));
    }

    private Reply ordered(byte[] request) {
        Tenant tenant = WireReader.whole(request, this::readTenant);
        WireWriter out = new WireWriter();
        new RuleCalls.Ordered(tenant.shards(), engine.directory().rules().of(tenant.name()),
                engine.directory().rules().isExpiryPaused()).write(out);
        return new Reply.Result(out.toBytes());
    }

    private Reply inForce(byte[] request) throws InterruptedException, ExecutionException {
        Asked asked = WireReader.whole(request,
                in -> new Asked(readTenant(in), in.smallNumber(), in.hasMore() ? in.number() : 0));
        if (!asked.tenant.shards().contains(asked.shard)) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "that shard is not one of the tenant's");
        }
        try {
            return new Reply.Result(
                    engine.rulesInForce(asked.shard, asked.tenant, asked.voidThrough).get().write(new WireWriter())
                            .toBytes());
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof RequestRefusedException refused) {
                throw refused;
            }
            throw failure;
        }
    }

    private Reply olderThan(WireReader in) throws InterruptedException {
        int shard = in.smallNumber();
        ProofOperations.fromMajority(shard, engine.freshCommit(shard));
        return new Reply.Result(new WireWriter()
                .number(ProofOperations.fromMajority(shard, engine.olderThan(shard, in.number()))).toBytes());
    }

    private Tenant readTenant(WireReader in) {
        Tenant tenant = engine.directory().tenant(in.string());
        if (tenant == null) {
            throw ProofOperations.refusal(ErrorCode.BAD_REQUEST, "there is no such tenant; see `hawser tenant list`");
        }
        return tenant;
    }
}
