package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders that arrive after the cluster that they were meant for has changed, or long after they were signed. */
class RacingOrdersTest {
    private static final String OVERTAKEN = "another order changed the nodes, keys or shards meanwhile; run the command again";

    private final TestCluster cluster = new TestCluster(3, 3, 4);

    private Change look() {
        return new Change.Premise(cluster.topology().asOrdered());
    }

    private Change issue(int node, int epoch) {
        return new Change.IssueKey(
                new IssuedKey(cluster.signer(node, KeyRank.of(0, epoch)).keyCertificate(), List.of()));
    }

    @Test
    void eachOrderAboutNodesKeysOrShardsEndsAnEarlierLook() {
        cluster.raise(Build.THIRD_LEVEL);
        for (Change first : List.of(new Change.DrainNode(3), new Change.RestoreNode(3),
                new Change.Place(0, 1, List.of(1, 2, 3)), issue(1, 2), new Change.RetireKeys(2, KeyRank.of(0, 2)),
                new Change.AddNode(TestCluster.spec(4, "z1")),
                new Change.SetAddresses(List.of(TestCluster.spec(9, "z1").withId(4))), Change.RemoveNode.byForce(4),
                cluster.nextAuthority())) {
            Change look = look();
            SignedCommand command = cluster.command(List.of(first));
            cluster.commit(cluster.sign(command, 0));
            assertNull(cluster.directory.outcome(command.id()).refusal());
            assertEquals(OVERTAKEN, cluster.run(look, new Change.Remark("late")), first.summary());
        }
    }

    @Test
    void carryingOrdersOutEndsNoLook() {
        cluster.raise(Build.THIRD_LEVEL);
        assertNull(cluster.run(new Change.DrainNode(3), issue(1, 2)));
        Change look = look();
        cluster.settleAll();
        cluster.commit(cluster.keyInUse(1, KeyRank.of(0, 2)));
        assertNull(cluster.run(cluster.tenant("acme", 1)));
        assertNull(cluster.run(look, new Change.RestoreNode(3)));
        assertEquals("restore node 3", cluster.directory.audit().getLast().summary());
    }

    @Test
    void aRemovalMustLeaveEachOpenGenerationAMajority() {
        cluster.raise(Build.THIRD_LEVEL);
        assertNull(cluster.run(new Change.DrainNode(3)));
        assertEquals("a shard is moving to members that need node 1 for a majority; drain it first",
                cluster.run(look(), new Change.RemoveNode(1, cluster.directory.version())));
        assertNull(cluster.run(look(), new Change.RemoveNode(3, cluster.directory.version())));
    }

    @Test
    void aJudgedOrderTakesSeatsOnlyFromNodesThatLeave() {
        cluster.raise(Build.THIRD_LEVEL);
        Change shrink = new Change.Place(0, 0, List.of(1, 2));
        assertEquals("shard 0 would lose a member and get no other", cluster.run(look(), shrink));
        assertNull(cluster.run(look(), shrink, new Change.DrainNode(3)));
    }

    @Test
    void anOrderThatIsHeldBackExpires() {
        cluster.raise(Build.THIRD_LEVEL);
        SignedCommand prompt = cluster.command(List.of(cluster.tenant("prompt", 1)));
        SignedCommand held = cluster.command(List.of(cluster.tenant("held", 1)));
        cluster.nowMillis += SignedCommand.GOOD_FOR.toMillis();
        cluster.commit(cluster.sign(prompt, 0));
        cluster.nowMillis++;
        cluster.commit(cluster.sign(held, 0));

        assertNotNull(cluster.directory.tenant("prompt"));
        assertNull(cluster.directory.tenant("held"));
        assertEquals(Outcome.EXPIRED, cluster.directory.outcome(held.id()).refusal());
        assertFalse(cluster.directory.wantsReport(cluster.sign(held, 0)));
    }

    @Test
    void theFoundersOrdersKeepUntilTheFirstStart() {
        List<byte[]> orders = List.of(cluster.raising(Build.THIRD_LEVEL),
                cluster.sign(cluster.command(List.of(cluster.tenant("first", 1))), 0));
        cluster.nowMillis += Duration.ofDays(30).toMillis();
        cluster.directory.apply(cluster.deltaOfOneEntry(orders));
        assertEquals(Build.THIRD_LEVEL, cluster.directory.level());
        assertNotNull(cluster.directory.tenant("first"));
    }

    @Test
    void recordsOfTheSecondLevelKeepTheirEffect() {
        cluster.raise(Build.SECOND_LEVEL);
        assertFalse(cluster.directory.wantsReport(cluster.sign(cluster.command(List.of(look())), 0)));
        assertNull(cluster.run(new Change.DrainNode(3)));
        cluster.commit(cluster.sign(new SignedCommand(Id128.random(cluster.random), "ada", 1,
                List.of(new Change.RemoveNode(1, cluster.directory.version()))), 0));
        KnownBug.shows("is removed beside a drain",
                () -> assertFalse(cluster.topology().node(1).removed(), "node 1 is removed beside a drain"));
    }
}
