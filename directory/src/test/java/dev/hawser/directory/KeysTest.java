package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.protocol.crypto.SigningKey;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeysTest {
    private final TestCluster cluster = new TestCluster(6, 3, 12);
    private final Directory directory = cluster.directory;

    private Change issue(int node, long rank) {
        return new Change.IssueKey(new IssuedKey(cluster.signer(node, rank).keyCertificate(), List.of()));
    }

    @Test
    void anOldKeyRetiresOnlyWhenTheNewIsInUse() {
        long rank = KeyRank.of(0, 2);
        assertNull(cluster.run(issue(1, rank)));
        assertEquals(rank, directory.issuedKey(1).keyCertificate().rank());
        assertEquals(KeyRank.of(0, 1), directory.keyFloor(1));
        assertEquals("node 1 already has a key as new", cluster.run(issue(1, rank)));

        assertEquals(Set.copyOf(directory.hostedShards(1)), cluster.commit(cluster.keyInUse(1, rank)).changedShards());
        assertEquals(rank, directory.keyFloor(1));
        assertFalse(directory.wantsReport(cluster.keyInUse(1, rank)));
    }

    @Test
    void anAuthorityRetiresWithItsLastKey() {
        assertNull(cluster.run(cluster.nextAuthority()));
        IntStream.rangeClosed(1, 5).forEach(node -> cluster.commit(cluster.keyInUse(node, KeyRank.of(1, 2))));
        assertEquals(0, directory.authorityFloor());
        assertNull(cluster.run(Change.RemoveNode.byForce(6)));
        assertEquals(1, directory.authorityFloor());

        assertFalse(directory.wantsReport(cluster.sign(cluster.command(List.of(cluster.tenant("a", 1))), 0)));
        assertFalse(directory.wantsReport(cluster.keyInUse(1, KeyRank.of(0, 999))));
        assertTrue(directory.keyFloor(99) > KeyRank.of(0, 999));
        assertEquals(cluster.authorities.getLast().publicKey(), directory.successions().getFirst().key());
    }

    @Test
    void onlyTheNewestAuthorityNamesTheNext() {
        cluster.run(cluster.nextAuthority());
        SigningKey old = cluster.authorities.getFirst();
        assertEquals("only the newest authority can name the next", cluster.run(new Change.PublishAuthority(
                AuthorityKey.next(directory.cluster(), old, 2, old.publicKey(), new byte[0], new byte[0]))));
    }

    @Test
    void forcedRetirementRaisesFloorsAndNeverLowersThem() {
        assertNull(cluster.run(new Change.RetireKeys(2, KeyRank.of(0, 5)), new Change.RetireKeys(2, KeyRank.of(0, 3))));
        assertEquals(KeyRank.of(0, 5), directory.keyFloor(2));
        assertNotNull(cluster.run(new Change.RetireKeys(2, KeyRank.NONE_VALID)));
        assertNotNull(cluster.run(new Change.RetireAuthorities(1)));
        cluster.run(cluster.nextAuthority());
        assertNull(cluster.run(new Change.RetireAuthorities(1)));
        assertEquals(1, directory.authorityFloor());
        assertEquals(KeyRank.of(1, 0), directory.keyFloor(2));
    }
}
