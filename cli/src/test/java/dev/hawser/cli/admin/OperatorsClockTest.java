package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Present;
import dev.hawser.directory.Build;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's machine and the nodes disagree about the time. */
class OperatorsClockTest {
    private static final Duration OPERATOR_IS_FAST_BY = Duration.ofHours(20);

    @TempDir
    Path dir;

    @Test
    void keysAndOrdersAreDatedByTheClustersTime() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            cluster.stop(1);
            cluster.start(1, () -> System.currentTimeMillis() - OPERATOR_IS_FAST_BY.toMillis());
            cluster.awaitAtRest();
            List<Long> dates = new CopyOnWriteArrayList<>();
            cluster.replace(1, AdminClient.ORDER, honest -> (credential, call) -> {
                dates.add(cluster.running(1).engine().directory().openOrder(call.body(), 0).timeMillis());
                return honest.call(credential, call);
            });
            Instant soon = Instant.now().minus(OPERATOR_IS_FAST_BY).plus(Duration.ofHours(1));
            String expires = cluster.ok("credential create --all-tenants --expires 5s --json").json().get("expires_at")
                    .asText();
            assertTrue(Instant.parse(expires).isBefore(soon), expires);
            assertTrue(dates.getFirst() < soon.toEpochMilli(), dates.toString());
        }
    }

    @Test
    void anUpgradeThatMustBeDatedAgainGathersItsConsentsAgain() throws Exception {
        Build earlier = new Build("earlier", Build.FOURTH_LEVEL, Build.CURRENT.kindLevels());
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of(), earlier)) {
            cluster.stop(1);
            cluster.start(1);
            cluster.awaitAtRest();
            // As if only the leader's clock were wrong.
            cluster.misreport(1, Present.CALL,
                    _ -> Present.answer(cluster.running(1).engine().directory(),
                            System.currentTimeMillis() - Duration.ofHours(1).toMillis()));
            assertEquals(Build.CURRENT.newestLevel(), cluster.ok("cluster upgrade --json").json().get("level").asInt());
        }
    }
}
