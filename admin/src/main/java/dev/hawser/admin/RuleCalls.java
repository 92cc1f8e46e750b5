package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.ShardRange;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.RulesInForce;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks nodes about tenants' deletions, retentions and holds. */
public record RuleCalls(HawserClient client) {
    public static final String ALL = "rules";
    public static final String OF_TENANT = "rules-of-tenant";
    public static final String IN_FORCE = "rules-in-force";
    public static final String OLDER_THAN = "rules-older-than";

    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** What the directory has for one tenant. */
    public record Ordered(ShardRange shards, TenantRules rules, boolean expiryIsPaused) {
        public void write(WireWriter out) {
            shards.write(out);
            rules.write(out).bool(expiryIsPaused);
        }
    }

    public Ordered ordered(int node, String tenant) {
        return WireReader.leading(client.call(node, OF_TENANT, new WireWriter().string(tenant).toBytes()),
                in -> new Ordered(ShardRange.read(in), TenantRules.read(in), in.hasMore() && in.bool()));
    }

    /** Of each tenant that has had any. */
    public List<TenantRules> all(int node) {
        try {
            return Listings.fetch(request -> client.call(node, ALL, request), TenantRules::read);
        } catch (HawserException refused) {
            // A node of the release before has no such operation, and its cluster no rules.
            if (refused.code() != ErrorCode.BAD_REQUEST) {
                throw refused;
            }
            return List.of();
        }
    }

    /** The last index that any of a majority would let a retention of that age remove. Empty if so many do not answer. */
    public OptionalLong olderThan(Topology topology, int shard, Duration age) {
        List<Integer> members = topology.placement(shard).current();
        int majority = Shards.majority(members.size());
        byte[] body = new WireWriter().number(shard).number(age.toMillis()).toBytes();
        Collection<Long> given = Calls.await(Answers.until(members,
                node -> client.withTimeout(PATIENCE).callAsync(node, OLDER_THAN, body)
                        .thenApply(bytes -> WireReader.whole(bytes, WireReader::number))
                        .exceptionallyCompose(failure -> isOfEarlierRelease(failure.getCause())
                                ? CompletableFuture.completedFuture(0L)
                                : CompletableFuture.failedFuture(failure)),
                answers -> answers.size() >= majority, Duration.ZERO)).given().values();
        return given.size() < majority ? OptionalLong.empty() : given.stream().mapToLong(index -> index).max();
    }

    /** Such a node lacks the operation, and its shard has no stopwatch. */
    private static boolean isOfEarlierRelease(@Nullable Throwable failure) {
        return failure instanceof HawserException refused && refused.code() == ErrorCode.BAD_REQUEST;
    }

    /**
     * The answers of a majority of a shard's members, or none if so many do not answer.
     *
     * @param voidThrough 0, or a {@link RulesInForce#control()} that the shard's leader is to follow with another
     */
    public CompletableFuture<List<RulesInForce>> inForce(Topology topology, String tenant, int shard,
            long voidThrough) {
        List<Integer> members = topology.placement(shard).current();
        int majority = Shards.majority(members.size());
        WireWriter asked = new WireWriter().string(tenant).number(shard);
        byte[] body = (voidThrough == 0 ? asked : asked.number(voidThrough)).toBytes();
        return Answers.until(members,
                node -> client.withTimeout(PATIENCE).callAsync(node, IN_FORCE, body)
                        .thenApply(bytes -> WireReader.leading(bytes, RulesInForce::read)),
                given -> given.size() >= majority, Duration.ZERO)
                .thenApply(answers -> answers.given().size() >= majority
                        ? List.copyOf(answers.given().values())
                        : List.of());
    }
}
