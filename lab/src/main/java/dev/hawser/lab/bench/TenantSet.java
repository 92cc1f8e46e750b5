package dev.hawser.lab.bench;

import dev.hawser.admin.Provisioning;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The tenants of a load: {@code name-0}, {@code name-1} and so on. */
record TenantSet(String name, int size) {
    /** Few enough that dozens of load machines can ask one small seed node without being refused. */
    private static final int LOOKUPS_AT_ONCE = 128;
    private static final Duration GREETING = Duration.ofSeconds(4);

    TenantSet {
        if (!name.matches("[A-Za-z0-9_-]{1,64}")) {
            throw CliException.usage("a tenant set's name is 1 to 64 ASCII letters, digits, dashes and underscores");
        }
    }

    List<String> names() {
        return IntStream.range(0, size).mapToObj(tenant -> name + "-" + tenant).toList();
    }

    void create(Admin admin, int[] widths, Terminal terminal) throws InterruptedException {
        List<String> names = names();
        AtomicInteger made = new AtomicInteger();
        admin.provisioning().createTenants(
                IntStream.range(0, size).mapToObj(i -> new Provisioning.TenantSpec(names.get(i), widths[i], 0))
                        .toList(),
                batch -> terminal.progress("made " + made.addAndGet(batch.size()) + " of " + size + " tenants"));
    }

    /** Finds each tenant's shards. The client remembers them, so that no request of the run has to ask. */
    List<ShardRange> locate(HawserClient client) {
        List<String> names = names();
        // A lookup goes to a node that is connected, so without this all load machines would ask the same few.
        client.routes().nodes().stream().filter(Reply.NodeRoute::isMember)
                .map(node -> client.atNode(node.id()).withTimeout(GREETING)
                        .send(new Request.Locate(client.key(), names.getFirst())))
                .toList().forEach(CompletableFuture::join);
        int atOnce = Math.max(LOOKUPS_AT_ONCE, 2 * client.routes().nodes().size());
        List<ShardRange> found = new ArrayList<>();
        while (found.size() < size) {
            for (CompletableFuture<Reply> asked : names
                    .subList(found.size(), Math.min(size, found.size() + atOnce))
                    .stream().map(tenant -> client.send(new Request.Locate(client.key(), tenant))).toList()) {
                Reply reply = asked.join();
                if (reply instanceof Reply.Failure failure) {
                    throw CliException.of(failure.code(), "cannot find tenant " + names.get(found.size()) + ": "
                            + failure.message() + (failure.code() == ErrorCode.FORBIDDEN
                                    ? "; 'hawser bench prepare " + name + "' makes the set, given the same --tenants"
                                    : ""));
                }
                found.add(((Reply.Located) reply).shards());
            }
        }
        return found;
    }
}
