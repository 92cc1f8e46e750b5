package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.pki.Revocations;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A key counts once it is signed, so a revocation must reach every one that the directory may not have heard of. */
@ExtendWith(ShortWaits.class)
class UnrecordedKeysTest {
    @TempDir
    Path dir;

    private final AtomicLong claimed = new AtomicLong();
    private final AtomicBoolean holding = new AtomicBoolean();
    /** The ranks of node 3's keys in orders that were held back. */
    private final List<Long> signed = new CopyOnWriteArrayList<>();
    private OperatedCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new OperatedCluster(dir, 3, 1, Map.of());
        cluster.misreport(3, AdminClient.STATUS, status -> claimed.get() == 0 ? status : claiming(status));
        for (int node = 1; node <= 3; node++) {
            cluster.replace(node, AdminClient.ORDER, honest -> (credential, call) -> {
                if (!holding.get()) {
                    return honest.call(credential, call);
                }
                for (Change change : directory().openOrder(call.body(), 0).changes()) {
                    if (change instanceof Change.IssueKey issue && issue.key().keyCertificate().node() == 3) {
                        signed.add(issue.key().rank());
                    }
                }
                return Reply.Failure.of(ErrorCode.FORBIDDEN, "held back");
            });
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneUnderAnAuthorityThatNoNodeUsesYet() throws Exception {
        AuthorityChange.begin(cluster.profile);
        holding.set(true);
        cluster.refused("keys rotate --authority", "held back");
        assertFalse(signed.isEmpty());
        assertRevoked();

        cluster.start(3);
        cluster.ok("keys enrol --node 3");
        cluster.ok("keys rotate --authority");
    }

    @Test
    void oneForANodeThatClaimsToBeFarAhead() {
        claimed.set(KeyRank.of(0, 500));
        holding.set(true);
        assertEquals(1, cluster.run("keys rotate --node 3 --timeout 1").exit());
        assertEquals(1, cluster.run("keys enrol --node 3").exit());
        assertRevoked();
    }

    @Test
    void theLastThatAnEnrolmentGives() {
        holding.set(true);
        claimed.set(KeyRank.of(0, 1 + Revocations.UNRECORDED_KEYS));
        cluster.refused("keys enrol --node 3", "the directory has not recorded");
        claimed.decrementAndGet();
        cluster.replace(3, "install-keys", _ -> (_, call) -> {
            signed.add(IssuedKey.decode(call.body()).rank());
            return new Reply.Result(new byte[0]);
        });
        cluster.ok("keys enrol --node 3");
        assertEquals(List.of(KeyRank.of(0, 1 + Revocations.UNRECORDED_KEYS)), signed);
        assertRevoked();
    }

    /** The node no longer answers, so it owns up to nothing. */
    private void assertRevoked() {
        holding.set(false);
        cluster.stop(3);
        cluster.ok("keys revoke --node 3");
        long floor = directory().keyFloor(3);
        assertTrue(signed.stream().allMatch(rank -> rank < floor), () -> signed + " outrank " + floor);
    }

    private byte[] claiming(byte[] status) {
        NodeStatus honest = WireReader.leading(status, NodeStatus::read);
        LongFunction<WireWriter> start = rank -> new WireWriter().number(3).i64(honest.boot()).number(rank);
        int replaced = start.apply(honest.keyRank()).toBytes().length;
        return start.apply(claimed.get()).raw(Arrays.copyOfRange(status, replaced, status.length)).toBytes();
    }

    private Directory directory() {
        return cluster.running(1).engine().directory();
    }
}
