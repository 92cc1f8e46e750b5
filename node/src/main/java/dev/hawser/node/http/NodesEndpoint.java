package dev.hawser.node.http;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.pools.Resource;
import dev.hawser.protocol.trust.ClusterMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Lists the nodes, for any valid key. The key is also checked through the node's own client, which answers only under a
 * lease. Its routes are then as new as any that the directory's members could prove, and this node's copy must be too.
 */
final class NodesEndpoint implements Endpoints.Endpoint {
    private static final int BYTES_PER_NODE = 128;

    private final NodeContext node;
    private final Backend backend;
    private final BiConsumer<Request, Consumer<Reply>> underLease;

    NodesEndpoint(NodeContext node, Backend backend, BiConsumer<Request, Consumer<Reply>> underLease) {
        this.node = node;
        this.backend = backend;
        this.underLease = underLease;
    }

    @Override
    public CompletableFuture<Response> serve(HttpCall call) {
        Request check = new Request.Call(call.key(), AdminClient.ACCESS, new byte[0]);
        call.target().allow();
        return backend.send(check).thenCompose(here -> {
            Problem.expect(Reply.Result.class, here);
            CompletableFuture<Reply> leased = new CompletableFuture<>();
            underLease.accept(check, leased::complete);
            return leased;
        }).thenApplyAsync(leased -> {
            Problem.expect(Reply.Result.class, leased);
            return list(call);
        }, call.loop());
    }

    private Response list(HttpCall call) {
        Directory directory = node.engine().directory();
        long version = directory.version();
        ClusterMap proven = node.client().provenMap();
        if (!node.engine().isCurrent() || proven == null || proven.version() > version) {
            throw Problem.of(ErrorCode.BEHIND, "this node's list of nodes may be out of date; call another node");
        }
        List<NodeEntry> members = directory.topology().members();
        int bytes = BYTES_PER_NODE * members.size();
        call.reserve(Resource.BYTES, (long) HttpLimits.COPIES * bytes);
        return Response.json(200, JsonWriting.object(bytes, json -> {
            json.writeArrayFieldStart("nodes");
            for (NodeEntry member : members) {
                json.writeStartObject();
                json.writeNumberField("id", member.id());
                json.writeStringField("http", "https://" + member.spec().http());
                json.writeStringField("zone", member.spec().zone());
                json.writeStringField("state", member.state().name().toLowerCase(Locale.ROOT));
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeNumberField("directory_version", version);
        }));
    }
}
