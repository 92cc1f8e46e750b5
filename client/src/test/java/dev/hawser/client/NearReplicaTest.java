package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 2 is beside the client, and the other two are far away. */
class NearReplicaTest extends ClientFixture {
    private static final ReadOptions BY_TOKEN = ReadOptions.forward().withLimit(1).withToken("token");

    private List<Integer> servers(int reads) {
        return IntStream.range(0, reads).mapToObj(i -> client.read("t", "s", BY_TOKEN).servedBy()).toList();
    }

    private void learnTheDistances() {
        cluster.distanceMillis = Map.of(1, 300L, 3, 300L);
        IntStream.rangeClosed(1, 3).forEach(node -> client.atNode(node).read("t", "s", BY_TOKEN));
    }

    /** Two replicas at random would both be far in a third of them. */
    @Test
    void tokenReadsStayNear() {
        learnTheDistances();
        List<Integer> servers = servers(60);
        assertTrue(servers.stream().filter(node -> node != 2).count() <= 3, servers.toString());
    }

    @Test
    void theyGoFarWhileTheNearReplicaIsBehind() {
        learnTheDistances();
        cluster.script = (node, request) -> node == 2 && request instanceof Request.Read ? MockCluster.SILENCE : null;
        servers(1);
        int before = cluster.got(Request.Read.class).size();
        servers(4);
        assertTrue(cluster.got(Request.Read.class).stream().skip(before).noneMatch(node -> node == 2));
    }

    @Test
    void aDistanceIsTheQuickestRecentAnswerAndIsForgottenInTime() {
        long second = TimeUnit.SECONDS.toNanos(1);
        Distance distance = new Distance(0);
        distance.answered(30, 0);
        distance.answered(90, second);
        distance.answered(70, 6 * second);
        assertEquals(30, distance.nanos(6 * second));
        distance.answered(80, 12 * second);
        assertEquals(70, distance.nanos(12 * second));
        assertEquals(0, distance.nanos(80 * second));
    }
}
