package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SignedCommandTest {
    private final TestCluster cluster = new TestCluster(5, 5, 8);
    private final Directory directory = cluster.directory;

    private String issue(Access access, String... tenants) {
        BearerKey key = cluster.newKey();
        assertNull(cluster.run(new Change.IssueCredential(Credential.of(key.hash(), access, List.of(tenants), ""))));
        return key.text(directory.version());
    }

    @Test
    void tenantsTakeTheShardsInTurn() {
        assertNull(cluster.run(cluster.tenant("a", 6), cluster.tenant("会社", 1), cluster.tenant("c", 3)));
        assertEquals(List.of(6), directory.tenant("会社").shards().shards());
        assertEquals(List.of(7, 0, 1), directory.tenant("c").shards().shards());
        assertEquals("a tenant of this cluster has from 1 to 8 shards, not 9", cluster.run(cluster.tenant("d", 9)));
        assertEquals("the tenant name is empty", cluster.run(cluster.tenant("", 1)));
    }

    @Test
    void aRefusedOrderChangesNothingAndIsAudited() {
        assertEquals("tenant a already exists",
                cluster.run(cluster.tenant("a", 1), Change.RemoveNode.byForce(1), cluster.tenant("a", 1)));
        assertNull(directory.tenant("a"));
        assertSame(cluster.genesis.topology(), cluster.topology());
        assertNull(cluster.run(cluster.tenant("b", 1)));
        assertEquals(0, directory.tenant("b").shards().first());
        assertEquals(List.of("ada: create tenant a and 1 more; remove node 1 by force", "ada: create tenant b"),
                directory.audit().stream().map(line -> line.actor() + ": " + line.summary()).toList());
    }

    @Test
    void aReplayedOrderDoesNothing() {
        cluster.run(cluster.tenant("a", 1));
        byte[] first = cluster.sign(cluster.command(List.of(new Change.SetQuota("a", 10))), 0);
        cluster.commit(first);
        cluster.run(new Change.SetQuota("a", 20));
        assertFalse(directory.wantsReport(first));
        cluster.commit(first);
        assertEquals(20, directory.tenant("a").bytesPerSecond());
    }

    @Test
    void onlyThisClustersAuthorityGivesOrders() {
        SignedCommand command = cluster.command(List.of(cluster.tenant("a", 1)));
        for (byte[] forged : List.of(command.sign(directory.cluster(), 0, cluster.signer(1).key()),
                command.sign(Hash.ZERO, 0, cluster.authorities.getFirst()),
                command.sign(directory.cluster(), 7, cluster.authorities.getFirst()))) {
            assertThrows(CommandRefusedException.class, () -> directory.openOrder(forged, 0));
            cluster.commit(forged);
            assertNull(directory.outcome(command.id()));
        }
        cluster.commit(cluster.sign(command, 0));
        assertNotNull(directory.tenant("a"));
    }

    @Test
    void noDamagedRecordIsWanted() {
        cluster.run(new Change.Place(0, 0, List.of(1, 2, 3)));
        for (byte[] record : List.of(cluster.sign(cluster.command(List.of(cluster.tenant("a", 1))), 0),
                cluster.settled(0), cluster.keyInUse(1, 2))) {
            assertTrue(directory.wantsReport(record));
            for (int at = 0; at < record.length; at++) {
                byte[] flipped = record.clone();
                flipped[at] ^= (byte) (1 << cluster.random.nextInt(8));
                assertFalse(directory.wantsReport(flipped), "flip at " + at);
                assertFalse(directory.wantsReport(Arrays.copyOf(record, at)), "cut at " + at);
            }
        }
    }

    @Test
    void aCredentialReachesOnlyWhatItNames() {
        cluster.run(cluster.tenant("a", 1), cluster.tenant("b", 1), cluster.tenant("c", 1));
        Credential reader = directory.unrevoked(issue(Access.READ, "a", "b"));
        assertTrue(reader.mayRead("a") && reader.mayRead("b"));
        assertFalse(reader.mayRead("c") || reader.mayWrite("a") || reader.allTenants() || reader.admin());
        Credential writer = directory.unrevoked(issue(Access.WRITE));
        assertTrue(writer.mayWrite("c"));
        assertFalse(writer.mayRead("c") || writer.allTenants() || writer.admin());
    }

    @Test
    void aKeyCarriesItsVersionAndEndsWhenRevoked() {
        String key = issue(Access.READ_WRITE);
        assertEquals(directory.version(), Directory.notBefore(key));
        for (int at = 0; at < key.length(); at++) {
            String edited = key.substring(0, at) + (key.charAt(at) == 'A' ? 'B' : 'A') + key.substring(at + 1);
            assertNull(directory.unrevoked(edited));
            assertEquals(0, Directory.notBefore(edited));
        }
        Credential credential = directory.unrevoked(key);
        assertNull(cluster.run(new Change.RevokeCredential(credential.id())));
        assertNull(directory.unrevoked(key));
        assertNotNull(cluster.run(new Change.IssueCredential(credential)));
    }

    @Test
    void theLastAdminCredentialStays() {
        Change revoke = new Change.RevokeCredential(cluster.adminKey.hash().high());
        assertEquals("this is the last admin credential; create another first", cluster.run(revoke));
        issue(Access.ADMIN);
        assertNull(cluster.run(revoke));
        assertNull(directory.unrevoked(cluster.adminKey.text(0)));
    }

    @Test
    void anEntryBelongsOnlyOnItsTenantsShard() {
        cluster.run(cluster.tenant("a", 1));
        Function<Id128, UnsequencedAppend> unsequenced = id -> new UnsequencedAppend(id, "a", "s", Id128.ZERO,
                List.of());
        assertTrue(directory.belongs(0, unsequenced.apply(directory.tenant("a").id())));
        assertFalse(directory.belongs(1, unsequenced.apply(directory.tenant("a").id())));
        assertFalse(directory.belongs(0, unsequenced.apply(new Id128(1, 1))));
        assertFalse(directory.belongs(0, unsequenced.apply(Id128.ZERO)));
    }
}
