package dev.hawser.engine.requests;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamHead;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.pools.Footprint;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds one shard's page of a tenant's streams from the index alone. It may wait for the disk. */
final class StreamLists {
    private static final byte[] RESERVED = utf8(Limits.RESERVED_PREFIX);
    /** As many as the store is asked for at once. */
    private static final int HEADS_TOGETHER = 128;

    private StreamLists() {}

    /** Returns what is wrong with the request, or null. */
    static @Nullable String problem(Request.Streams request, Tenant tenant) {
        return tenant.shards().contains(request.shard())
                ? Limits.listingProblem(request.prefix(), request.after(), request.limit())
                : "that shard is not one of the tenant's";
    }

    static Reply page(History store, Request.Streams request, Tenant tenant, PendingRead pending) {
        if (store.rulings(request.shard()).isDeleted(tenant.id())) {
            return Removed.TENANT_DELETED;
        }
        List<String> names = names(store, request, tenant.id());
        List<StreamHead> heads = heads(store, request.shard(), tenant.id(),
                names.subList(0, Math.min(names.size(), request.limit())));
        if (heads.stream().anyMatch(head -> head.version() == 0)) {
            // A name is indexed after its head, so the replica has been dropped or the index is wrong.
            throw new DamagedException(request.shard(), 0);
        }
        Reply page = new Reply.Streams(heads.stream()
                .map(head -> head.version() == Removal.ERASED_VERSION ? new StreamHead(head.name(), 0) : head).toList(),
                names.size() > heads.size());
        return pending.mayKeep(Footprint.of(page)) ? page : pending.outOfMemory();
    }

    /** Of all the names, or of the first ones if the archive is slow. */
    private static List<StreamHead> heads(History store, int shard, Id128 tenantId, List<String> names) {
        List<Id128> keys = names.stream().map(name -> UnsequencedAppend.streamKey(tenantId, name)).toList();
        List<StreamHead> heads = new ArrayList<>();
        while (heads.size() < names.size() && (heads.isEmpty() || !store.isSlow())) {
            List<Id128> some = keys.subList(heads.size(), Math.min(keys.size(), heads.size() + HEADS_TOGETHER));
            store.heads(shard, some)
                    .forEach(head -> heads.add(new StreamHead(names.get(heads.size()), head.version())));
        }
        return heads;
    }

    /** One more than the limit, if there are so many. Reserved names are only for a prefix that asks for them. */
    private static List<String> names(History store, Request.Streams request, Id128 tenantId) {
        int wanted = request.limit() + 1;
        // No name lies between one and itself with a zero added.
        byte[] from = later(utf8(request.prefix()), utf8(request.after() + "\0"));
        List<String> names = new ArrayList<>(store.streams(request.shard(), tenantId, from, wanted));
        int shown = (int) names.stream().takeWhile(name -> !name.startsWith(Limits.RESERVED_PREFIX)).count();
        if (shown < names.size() && !request.prefix().startsWith(Limits.RESERVED_PREFIX)) {
            byte[] pastReserved = RESERVED.clone();
            pastReserved[RESERVED.length - 1]++;
            names.subList(shown, names.size()).clear();
            names.addAll(store.streams(request.shard(), tenantId, pastReserved, wanted - shown));
        }
        return names.stream().takeWhile(name -> name.startsWith(request.prefix())).toList();
    }

    private static byte[] later(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other) >= 0 ? one : other;
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
