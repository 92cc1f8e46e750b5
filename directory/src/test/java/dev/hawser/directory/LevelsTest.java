package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two builds apply one log. To the newer, a quota is a feature of level 2. */
class LevelsTest {
    private static final Build NEWER = new Build("next", 2, Map.of(Change.SetQuota.class, 2));

    private final TestCluster cluster = new TestCluster(5, 5, 4);
    private final Directory older = new Directory(cluster.genesis, new Build("before", 1, Map.of()));
    private final Directory newer = new Directory(cluster.genesis, NEWER);
    private final Id128 id = Id128.random(cluster.random);

    @Test
    void theOlderBuildStopsAtTheRiseAndAppliesNothingAfterIt() {
        Delta delta = cluster.delta(older.position(), List.of(raise(consents(id, 2, 1, 2, 3, 4, 5)),
                cluster.sign(cluster.command(List.of(cluster.tenant("later", 1))), 0)));

        assertTrue(newer.apply(delta).advanced());
        assertEquals(2, newer.level());
        assertTrue(
                assertThrows(UnknownLevelException.class, () -> older.apply(delta)).getMessage().contains("level 2"));
        assertEquals(0, older.version());
        assertNull(older.tenant("later"));
    }

    /** CockroachDB 24670: an old build could join just as an upgrade was finalised. */
    @Test
    void aNodeThatJoinsAfterTheConsentsWereGatheredKeepsTheLevelDown() {
        byte[] raise = raise(consents(id, 2, 1, 2, 3, 4, 5));
        commit(new Change.AddNode(TestCluster.spec(6, "z1")));
        assertRefused(raise, "nodes [6]");
    }

    @Test
    void aRemovedNodeNeedNotConsent() {
        commit(Change.RemoveNode.byForce(5));
        newer.apply(cluster.delta(newer.position(), List.of(raise(consents(id, 2, 1, 2, 3, 4)))));
        assertEquals(2, newer.level());
    }

    @Test
    void onlyACurrentKeysSealOnThisOrderAndLevelIsAConsent() {
        List<Seal> seals = new ArrayList<>(consents(id, 2, 1, 1, 5));
        seals.addAll(consents(Id128.ZERO, 2, 2));
        seals.addAll(consents(id, 1, 3));
        commit(new Change.RetireKeys(5, KeyRank.of(0, 2)));
        assertRefused(raise(seals), "nodes [2, 3, 4, 5]");
    }

    @Test
    void aRiseCannotShareItsOrderWithANewNode() {
        assertRefused(
                cluster.sign(new SignedCommand(id, "ada", 0, List.of(new Change.AddNode(TestCluster.spec(6, "z1")),
                        new Change.RaiseLevel(2, consents(id, 2, 1, 2, 3, 4, 5)))), 0),
                "an order of its own");
    }

    @Test
    void whatALyingLeaderCanCommitStopsNeitherBuildAndChangesNeither() {
        SignedCommand unsigned = new SignedCommand(id, "ada", 0,
                List.of(new Change.RaiseLevel(2, consents(id, 2, 1, 2, 3, 4, 5))));
        // A newer command's order, which an honest leader would have refused.
        WireWriter body = Id128.ZERO.write(new WireWriter()).string("ada").number(0).number(1).u8(200);
        byte[] unknownChange = new DirectoryRecord.Ordered(0, body.toBytes(),
                cluster.authorities.getFirst().sign(SignedCommand.digest(older.cluster(), 0, body.toBytes()))).encode();

        for (byte[] record : List.of(new byte[]{(byte) 200, 1, 2}, unknownChange,
                unsigned.sign(older.cluster(), 0, SigningKey.generate(cluster.random)))) {
            commit(record);
        }
        for (Directory copy : List.of(older, newer)) {
            assertEquals(List.of(3L, 1, List.of()), List.of(copy.version(), copy.level(), copy.audit()));
        }
    }

    @Test
    void aChangeFromAboveTheLevelIsIgnoredAsIfItDidNotDecode() {
        commit(cluster.tenant("acme", 1));
        SignedCommand quota = cluster.command(List.of(new Change.SetQuota("acme", 7)));
        newer.apply(cluster.delta(newer.position(), List.of(cluster.sign(quota, 0))));
        assertNull(newer.outcome(quota.id()));
        assertEquals(0, newer.tenant("acme").bytesPerSecond());

        newer.apply(cluster.delta(newer.position(),
                List.of(raise(consents(id, 2, 1, 2, 3, 4, 5)), cluster.sign(quota, 0))));
        assertEquals(7, newer.tenant("acme").bytesPerSecond());
    }

    /** Once a level is released, a new kind needs a new level in {@link Build#CURRENT}: see CONTRIBUTING.md. */
    @Test
    void theFirstLevelHasTheseKindsAndNoOthers() {
        assertEquals(
                "Absence AddNode Certified CreateTenant DrainNode EndOrders Endorsement IssueCredential IssueKey KeyInUse"
                        + " Ordered Place PublishAuthority RaiseLevel Remark RemoveNode RestoreNode RetireAuthorities RetireKeys"
                        + " RevokeCredential SetQuota Settled",
                Stream.of(Change.class, DirectoryRecord.class)
                        .flatMap(family -> Stream.of(family.getPermittedSubclasses()))
                        .filter(kind -> !Build.CURRENT.kindLevels().containsKey(kind)).map(Class::getSimpleName)
                        .sorted()
                        .collect(Collectors.joining(" ")));
    }

    private void assertRefused(byte[] raise, String saying) {
        commit(raise);
        for (Directory copy : List.of(older, newer)) {
            assertEquals(1, copy.level());
            assertTrue(copy.outcome(id).refusal().contains(saying), copy.outcome(id).refusal());
        }
    }

    private void commit(Change change) {
        commit(cluster.sign(cluster.command(List.of(change)), 0));
    }

    private void commit(byte[] record) {
        cluster.commit(record);
        assertTrue(older.apply(cluster.log.getLast()).advanced());
        assertTrue(newer.apply(cluster.log.getLast()).advanced());
    }

    private List<Seal> consents(Id128 order, int level, int... nodes) {
        return IntStream.of(nodes)
                .mapToObj(node -> cluster.signer(node).seal(Change.RaiseLevel.digest(older.cluster(), order, level)))
                .toList();
    }

    private byte[] raise(List<Seal> consents) {
        return cluster.sign(new SignedCommand(id, "ada", 0, List.of(new Change.RaiseLevel(2, consents))), 0);
    }
}
