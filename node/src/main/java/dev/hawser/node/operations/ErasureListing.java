package dev.hawser.node.operations;

import dev.hawser.admin.ErasurePage;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.Engine;
import dev.hawser.engine.history.History;
import dev.hawser.engine.requests.Pages;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Lists a tenant's removals on one shard: its deletion, the furthest expiry of each prefix, and every erased stream. */
record ErasureListing(Engine engine) implements Operations.Handler {
    private static final int NAMES_A_PAGE = 2000;

    @Override
    public Reply call(Credential credential, Request.Call call) throws InterruptedException {
        WireReader in = new WireReader(call.body());
        Tenant tenant = engine.directory().tenant(in.string());
        int shard = in.smallNumber();
        String after = in.string();
        if (tenant == null || !tenant.shards().contains(shard)) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "there is no such tenant on shard " + shard);
        }
        ProofOperations.fromMajority(shard, engine.freshCommit(shard));
        return new Reply.Result(ProofOperations.await(engine.histories().read(Payer.tenant(tenant.name()),
                history -> page(history, shard, tenant.id(), after))).encode());
    }

    private static ErasurePage page(History history, int shard, Id128 tenant, String after) {
        List<ErasurePage.Item> items = new ArrayList<>();
        if (after.isEmpty()) {
            history.rulings(shard).of(tenant).stream().filter(standing -> standing.ruling() instanceof Removal)
                    .forEach(standing -> items.add(item(history, shard, standing.index())));
        }
        List<String> names = history.streams(shard, tenant, (after + "\0").getBytes(StandardCharsets.UTF_8),
                NAMES_A_PAGE);
        for (String name : names) {
            Store.Head head = history.head(shard, UnsequencedAppend.streamKey(tenant, name));
            if (head.version() == Removal.ERASED_VERSION) {
                items.add(item(history, shard, head.index()));
            }
            if (history.isSlow()) {
                return new ErasurePage(items, name);
            }
        }
        return new ErasurePage(items, names.size() < NAMES_A_PAGE ? null : names.getLast());
    }

    private static ErasurePage.Item item(History history, int shard, long index) {
        if (Pages.entry(history, shard, index).body() instanceof RulingEntry entry
                && entry.ruling() instanceof Removal removal) {
            return new ErasurePage.Item(index, entry.timeMillis(), removal);
        }
        throw new DamagedException(shard, 0);
    }
}
