package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client whose nodes are not where, or not who, it last knew them to be. */
class FindingTheClusterTest extends ClientFixture {
    @Test
    void aNewClientWaitsForAClusterThatIsStarting() throws IOException {
        cluster.node(2).kill();
        CompletableFuture<Reply.Appended> append = client.appendAsync("t", "s", event("a"));
        assertFails(ErrorCode.UNAVAILABLE, () -> client.call(0, "status", new byte[0]));
        assertFalse(append.isDone());
        cluster.node(2).listenAt(cluster.node(2).address);
        assertEquals(1, append.join().version());
    }

    @Test
    void anIdleClientFindsNewNodesAtTheOldAddresses() throws IOException {
        try (MockCluster six = new MockCluster(6);
                HawserClient idle = HawserClient.connect(six.profile(1, 2, 3), PATIENT)) {
            six.listedNodes = 3;
            idle.append("t", "s", event("a"));
            for (int old = 1; old <= 3; old++) {
                six.node(old).kill();
                six.node(old + 3).kill();
                six.node(old + 3).listenAt(six.node(old).address);
            }
            six.listedNodes = 6;
            six.members = List.of(4, 5, 6);
            six.leader = 4;
            six.routesVersion = 2;
            assertEquals(2, idle.append("t", "s", event("b")).version());
        }
    }

    @Test
    void aShardIsFoundAtItsNewMembersBeforeItsMoveIsRecorded() throws IOException {
        try (MockCluster six = new MockCluster(6); HawserClient fresh = HawserClient.connect(six.profile(4), PATIENT)) {
            six.successors = List.of(4, 5, 6);
            six.leader = 5;
            // One former member has restarted, and has no hint to give.
            six.script = (node,
                    request) -> node == 3 && (request instanceof Request.Append || request instanceof Request.Read)
                            ? refusal(ErrorCode.MISROUTED)
                            : null;
            six.node(1).kill();
            six.node(2).kill();
            assertEquals(1, fresh.append("t", "s", event("a")).version());
            six.node(3).kill();
            assertEquals(1, fresh.read("t", "s", ReadOptions.forward()).head());
        }
    }
}
