package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectoryBaseTest {
    private final TestCluster cluster = new TestCluster(5, 5, 4);
    private final List<DirectoryBase> taken = new ArrayList<>();

    @BeforeEach
    void grow() {
        Id128 order = Id128.random(cluster.random);
        Change raise = new Change.RaiseLevel(2, IntStream.rangeClosed(1, 5).mapToObj(
                node -> cluster.signer(node).seal(Change.RaiseLevel.digest(cluster.genesis.cluster(), order, 2)))
                .toList());
        cluster.commit(cluster.sign(new SignedCommand(order, "ada", 0, List.of(raise)), 0));
        while (cluster.directory.version() < 70) {
            assertNull(cluster.run(cluster.tenant("t" + cluster.directory.version(), 1),
                    new Change.SetQuota("t1", 7 + cluster.directory.version())));
            DirectoryBase base = cluster.directory.takeBase();
            if (base != null) {
                taken.add(base);
            }
        }
    }

    @Test
    void aCopyThatStartsFromOneBaseMakesTheSameNextOne() {
        assertEquals(List.of(32L, 64L), taken.stream().map(base -> base.position().index()).toList());
        Directory restarted = cluster.start(taken.getFirst().encode());
        assertEquals(38, restarted.tenant("t1").bytesPerSecond());
        cluster.log.subList(32, 64).forEach(restarted::apply);
        assertArrayEquals(taken.getLast().encode(), restarted.takeBase().encode());
    }

    @Test
    void aLongLogHasFewBases() {
        assertEquals(256, LongStream.range(1 << 20, 2 << 20).filter(at -> DirectoryBase.isDue(at - 1, at)).count());
    }

    @Test
    void aBaseThatIsDamagedOrOfAnotherHistoryIsNotUsed() {
        byte[] base = taken.getFirst().encode();
        byte[] flipped = base.clone();
        flipped[base.length / 2] ^= 1;
        assertUnused(cluster, null, flipped, "another digest");
        assertUnused(cluster, null, Arrays.copyOf(base, 9), "too short");
        assertUnused(new TestCluster(5, 5, 3), null, base, "another cluster's");
        assertUnused(cluster, new LogPosition(1, 20, cluster.genesis.cluster()), base, "another history");
    }

    private static void assertUnused(TestCluster at, LogPosition pin, byte[] base, String why) {
        List<String> said = new ArrayList<>();
        assertEquals(0, Directory.start(at.genesis, Build.CURRENT, pin, base, said::add).version());
        assertTrue(said.getFirst().contains(why), said.toString());
    }

    @Test
    void anOlderDeltaNeedsItsEntriesHashesAndAMajority() {
        Directory restarted = cluster.start(taken.getFirst().encode());
        Delta old = cluster.log.get(9);
        Checkpoint proof = old.checkpoint();
        assertTrue(restarted.isPast(old));
        assertFalse(restarted.isPast(cluster.log.get(32)));
        assertFalse(restarted.isPast(cluster.delta(restarted.position(9), List.of(new byte[]{1}))));
        assertFalse(restarted.isPast(new Delta(old.entries(), cluster.log.get(8).checkpoint())));
        assertFalse(
                restarted.isPast(new Delta(old.entries(), new Checkpoint(proof.body(), proof.seals().subList(0, 2)))));
        assertFalse(restarted.isPast(
                new Delta(old.entries(), new Checkpoint(proof.body(), cluster.log.get(8).checkpoint().seals()))));
    }

    /** Nodes of two releases must agree on a base. The digest is that of the code which kept outcomes as objects. */
    @Test
    void manyOrdersKeepTheirOutcomesAndTheBaseItsBytes() {
        TestCluster large = new TestCluster(5, 5, 128);
        large.raise(Build.THIRD_LEVEL);
        List<SignedCommand> orders = IntStream.range(0, 700).mapToObj(n -> large.command(List.of(
                new Change.CreateTenant("t" + n % 690, Id128.random(large.random), 1, 0),
                new Change.IssueCredential(
                        Credential.of(large.newKey().hash(), Access.READ_WRITE, List.of("t" + n % 690), "")))))
                .toList();
        orders.forEach(order -> large.commit(large.sign(order, 0)));
        large.run(new Change.AddNode(TestCluster.spec(6, "z1")));
        byte[] base = large.directory.base().encode();

        assertEquals("589549bbcda39857f50c94474a8137ee4358d61f5950ba85720309e63e3dcb6c",
                DirectoryBase.digest(base).toString());
        Directory restarted = large.start(base);
        assertEquals(large.directory.audit(), restarted.audit());
        assertEquals(large.directory.grants(), restarted.grants());
        for (int n = 0; n < orders.size(); n++) {
            assertEquals(orders.get(n).summary(), restarted.outcome(orders.get(n).id()).summary());
            assertEquals(n >= 690, restarted.outcome(orders.get(n).id()).refusal() != null);
        }
    }
}
