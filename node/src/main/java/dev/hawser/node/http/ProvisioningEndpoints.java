package dev.hawser.node.http;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Enforcement;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.pools.Resource;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A provisioner's orders. This node signs each with the caller's key, and every node checks that for itself. */
final class ProvisioningEndpoints {
    private static final String TENANT = "/v1/tenants/{tenant}";
    /** The directory's map, which a wait for the nodes fetches. */
    private static final int ORDER_BYTES = 1 << 20;

    /** What a body may hold. Each request takes only some of these. */
    private static final class Fields {
        String name = "";
        String access = "read_write";
        String label = "";
        String keyDelimiter = "";
        @Nullable
        String requestId;
        @Nullable
        Duration lifetime;
        long shards = 1;
        long quota = -1;
    }

    private interface Work {
        Response run(Provisioning provisioning) throws InterruptedException;
    }

    private final Backend backend;
    private final HawserClient client;

    ProvisioningEndpoints(Backend backend, HawserClient client) {
        this.backend = backend;
        this.client = client;
    }

    void addTo(Endpoints endpoints) {
        endpoints.add("POST", "/v1/tenants", call -> run(call, provisioning -> createTenant(call, provisioning)))
                .add("POST", TENANT + "/credentials", call -> run(call, provisioning -> createKey(call, provisioning)))
                .add("PUT", TENANT + "/quota", call -> run(call, provisioning -> setQuota(call, provisioning)))
                .add("POST", TENANT + "/freeze",
                        call -> enforce(call, provisioning -> provisioning.freeze(call.tenant())))
                .add("POST", TENANT + "/unfreeze",
                        call -> enforce(call, provisioning -> provisioning.unfreeze(call.tenant())))
                .add("POST", "/v1/credentials/{credential}/revoke",
                        call -> enforce(call, provisioning -> provisioning.revoke(call.name("credential's id", 2))));
    }

    private static Response createTenant(HttpCall call, Provisioning provisioning) throws InterruptedException {
        Provisioning.NewTenant made = create(read(call, "name", "shards", "key_delimiter", "quota", "request_id"),
                provisioning);
        return Response.json(201, JsonWriting.object(256, json -> {
            json.writeStringField("tenant", made.tenant());
            json.writeFieldName("shards");
            json.writeArray(made.shards().shards().stream().mapToInt(shard -> shard).toArray(), 0,
                    made.shards().width());
            json.writeStringField("credential", HexFormat.of().toHexDigits(Provisioning.credentialId(made.key())));
            json.writeStringField("key", made.key());
        }));
    }

    private static Provisioning.NewTenant create(Fields body, Provisioning provisioning) throws InterruptedException {
        var tenant = new Provisioning.TenantSpec(body.name, Math.clamp(body.shards, 0, Integer.MAX_VALUE),
                Math.max(0, body.quota), body.keyDelimiter);
        try {
            return body.requestId == null
                    ? provisioning.createTenants(List.of(tenant)).getFirst()
                    : provisioning.createTenant(tenant, body.requestId);
        } catch (CommandRefusedException refusal) {
            // Not 409, which an earlier manual told callers to take for their own first try, and to make a key.
            throw new Problem(422, "not_created",
                    refusal.getMessage()
                            + ". A tenant of this name may be another customer's, so give this one no key to it");
        }
    }

    private static Response createKey(HttpCall call, Provisioning provisioning) throws InterruptedException {
        Fields body = read(call, "access", "label", "expires_in");
        Access access = switch (body.access) {
            case "read" -> Access.READ;
            case "write" -> Access.WRITE;
            case "read_write" -> Access.READ_WRITE;
            case "consume" -> Access.CONSUME;
            default ->
                throw Problem.badRequest(
                        "access must be read, write, read_write or consume, not " + Problem.quote(body.access));
        };
        Provisioning.NewCredential made = provisioning.createCredential(access, List.of(call.tenant()), body.label,
                body.lifetime);
        return Response.json(201, JsonWriting.object(256, json -> {
            json.writeStringField("credential", made.id());
            json.writeStringField("key", made.key());
            if (made.expires() != null) {
                json.writeStringField("expires_at", made.expires().toString());
            }
        }));
    }

    private static Response setQuota(HttpCall call, Provisioning provisioning) throws InterruptedException {
        long quota = read(call, "quota").quota;
        if (quota < 0) {
            throw Problem.badRequest("the body needs quota: bytes a second, or 0 for no limit");
        }
        provisioning.setQuota(call.tenant(), quota);
        return Response.json(200, JsonWriting.object(64, json -> json.writeNumberField("quota", quota)));
    }

    private interface Withdrawal {
        Enforcement order(Provisioning provisioning) throws InterruptedException;
    }

    /** Only an order that holds at every node is a success. */
    private CompletableFuture<Response> enforce(HttpCall call, Withdrawal withdrawal) {
        return run(call, provisioning -> {
            Enforcement reached = withdrawal.order(provisioning);
            if (!reached.isComplete()) {
                throw Problem.of(ErrorCode.OUTCOME_UNKNOWN, "It is ordered." + reached.caveat("ignore", "ignored"));
            }
            return Response.json(200, JsonWriting.object(64, json -> {
                json.writeFieldName("unconfirmed");
                json.writeArray(reached.unconfirmed().stream().mapToInt(node -> node).toArray(), 0,
                        reached.unconfirmed().size());
            }));
        });
    }

    private static Fields read(HttpCall call, String... known) {
        Fields read = new Fields();
        return call.body().length == 0 ? read : BodyReader.read(call.body(), body -> {
            BodyReader.Fields fields = body.object("the body", List.of(known));
            for (String field = fields.next(); field != null; field = fields.next()) {
                switch (field) {
                    case "name" -> read.name = body.string(field);
                    case "access" -> read.access = body.string(field);
                    case "label" -> read.label = body.string(field);
                    case "request_id" -> read.requestId = body.string(field);
                    case "expires_in" -> read.lifetime = Duration.ofSeconds(body.count(field));
                    case "shards" -> read.shards = body.count(field);
                    case "key_delimiter" -> read.keyDelimiter = delimiter(body.string(field));
                    default -> read.quota = body.count(field);
                }
            }
            return read;
        });
    }

    private static String delimiter(String given) {
        String problem = ShardRange.delimiterProblem(given);
        if (problem != null) {
            throw Problem.badRequest(problem);
        }
        return given;
    }

    /** Nothing is signed for a caller who is no provisioner. The work blocks, so it has a virtual thread. */
    private CompletableFuture<Response> run(HttpCall call, Work work) {
        String key = call.key();
        call.target().allow();
        return backend.send(new Request.Call(key, AdminClient.ACCESS, new byte[0])).thenApplyAsync(reply -> {
            if (Problem.expect(Reply.Result.class, reply).body()[0] != Access.PROVISIONER.ordinal()) {
                throw Problem.of(ErrorCode.FORBIDDEN,
                        "this takes a provisioner's key, from `hawser credential create --provisioner`");
            }
            call.reserve(Resource.BYTES, ORDER_BYTES);
            try {
                return work.run(Provisioning.of(client.withKey(key)));
            } catch (CommandRefusedException refusal) {
                throw new Problem(409, "refused", String.valueOf(refusal.getMessage()));
            } catch (InterruptedException e) {
                throw Problem.of(ErrorCode.OUTCOME_UNKNOWN, "the node is stopping");
            }
        }, Thread::startVirtualThread);
    }
}
