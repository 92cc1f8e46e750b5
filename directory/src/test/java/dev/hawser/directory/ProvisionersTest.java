package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Key;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.testkit.KnownBug;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What each node makes of a provisioner's records, whoever put them in the log. */
class ProvisionersTest {
    private final TestCluster cluster = new TestCluster(5, 5, 4);
    private final Directory directory = cluster.directory;
    private final Hash id = cluster.genesis.cluster();
    private BearerKey signup;
    private BearerKey theirs;

    @BeforeEach
    void provisionATenant() {
        raiseTo(2);
        cluster.run(cluster.tenant("theirs", 1));
        theirs = issue(Access.READ_WRITE, "theirs");
        signup = issue(Access.PROVISIONER);
        assertNull(provision(cluster.tenant("mine", 1)).refusal());
    }

    private void raiseTo(int level) {
        Id128 order = Id128.random(cluster.random);
        Change raise = new Change.RaiseLevel(level, IntStream.rangeClosed(1, 5)
                .mapToObj(node -> cluster.signer(node).seal(Change.RaiseLevel.digest(id, order, level))).toList());
        cluster.commit(cluster.sign(new SignedCommand(order, "ada", cluster.nowMillis, List.of(raise)), 0));
    }

    private BearerKey newKey() {
        byte[] secret = new byte[Key.SECRET_BYTES];
        cluster.random.nextBytes(secret);
        WireWriter publicKey = new WireWriter();
        SigningKey.fromSeed(Key.seed(secret)).publicKey().write(publicKey);
        return new BearerKey(Key.signing(secret, publicKey.toBytes()));
    }

    private static Change issuing(BearerKey key, Access access, String... tenants) {
        return new Change.IssueCredential(Credential.of(key.hash(), access, List.of(tenants), "label"));
    }

    private BearerKey issue(Access access, String... tenants) {
        BearerKey key = newKey();
        assertNull(cluster.run(issuing(key, access, tenants)));
        return key;
    }

    private SignedCommand command(BearerKey as, Change... changes) {
        return new SignedCommand(new Id128(as.hash().high(), cluster.random.nextLong()), "the boss", 7,
                List.of(changes));
    }

    /** Null if the record was ignored. */
    private Outcome provision(Change... changes) {
        SignedCommand command = command(signup, changes);
        cluster.commit(command.sign(id, signup.key()));
        return directory.outcome(command.id());
    }

    private void assertIgnored(byte[] record) {
        int orders = directory.audit().size();
        assertFalse(directory.wantsReport(record));
        cluster.commit(record);
        assertEquals(orders, directory.audit().size());
    }

    @Test
    void itsOrdersNeedADateFromTheFifthLevel() {
        raiseTo(Build.FIFTH_LEVEL);
        SignedCommand undated = command(signup, new Change.SetFrozen("mine", false)).datedAt(0);
        cluster.commit(undated.sign(id, signup.key()));
        assertEquals(Outcome.EXPIRED, directory.outcome(undated.id()).refusal());
    }

    @Test
    void itManagesItsTenantsUnderItsOwnNameAndTheLogsTime() {
        BearerKey key = newKey();
        Outcome outcome = provision(issuing(key, Access.READ, "mine"), new Change.SetQuota("mine", 9));
        assertEquals(directory.unrevoked(signup.text(0)).name() + " (label)", outcome.actor());
        assertEquals(cluster.nowMillis, outcome.timeMillis());
        assertEquals(9, directory.tenant("mine").bytesPerSecond());
        assertTrue(directory.unrevoked(key.text(0)).mayRead("mine"));
        assertFalse(directory.unrevoked(signup.text(0)).mayRead("mine"));
        provision(new Change.RevokeCredential(key.hash().high()));
        assertNull(directory.unrevoked(key.text(0)));
    }

    @Test
    void consumersAndExpiryWaitForTheFourthLevelAndAnExpiredKeyOrdersNothing() {
        BearerKey brief = newKey();
        List<Change> changes = List.of(issuing(newKey(), Access.CONSUME), new Change.IssueCredential(
                Credential.of(brief.hash(), Access.PROVISIONER, List.of(), "").expiringAt(Instant.ofEpochMilli(500))));
        raiseTo(3);
        for (Change change : changes) {
            assertIgnored(cluster.sign(
                    new SignedCommand(Id128.random(cluster.random), "ada", cluster.nowMillis, List.of(change)), 0));
        }
        raiseTo(4);
        changes.forEach(change -> assertNull(cluster.run(change)));

        SignedCommand order = command(brief, new Change.SetQuota("mine", 9));
        byte[] signed = order.sign(id, brief.key());
        assertEquals(order, directory.openOrder(signed, 499));
        assertThrows(CommandRefusedException.class, () -> directory.openOrder(signed, 500));
    }

    @Test
    void anAdminThatExpiresDoesNotReplaceTheLast() {
        raiseTo(4);
        assertNull(cluster.run(new Change.IssueCredential(Credential.of(newKey().hash(), Access.ADMIN, List.of(), "")
                .expiringAt(Instant.parse("2999-01-01T00:00:00Z")))));
        assertTrue(cluster.run(new Change.RevokeCredential(cluster.adminKey.hash().high())).contains("last admin"));
    }

    @Test
    void itCannotRaiseItsRightsOrReachFurther() {
        Stream.of(issuing(newKey(), Access.ADMIN), issuing(newKey(), Access.PROVISIONER),
                issuing(newKey(), Access.MONITOR),
                issuing(newKey(), Access.READ), issuing(newKey(), Access.ADMIN, "mine"),
                issuing(newKey(), Access.READ, "mine", "theirs"), new Change.SetQuota("theirs", 1),
                new Change.SetFrozen("theirs", true), new Change.RevokeCredential(theirs.hash().high()),
                new Change.RevokeCredential(cluster.adminKey.hash().high()), Change.RemoveNode.byForce(1),
                new Change.Remark("all is well"), cluster.nextAuthority())
                .forEach(change -> assertIgnored(
                        command(signup, cluster.tenant("new", 1), change).sign(id, signup.key())));
        BearerKey key = newKey();
        assertNotNull(provision(cluster.tenant("theirs", 1), issuing(key, Access.READ, "theirs")).refusal());
        assertNull(directory.unrevoked(key.text(0)));
    }

    @Test
    void itCannotTakeAnotherTenantsIdOrAnotherOrders() {
        Id128 taken = directory.tenant("theirs").id();
        provision(new Change.CreateTenant("twin", taken, 1, 0));
        assertNotEquals(taken, directory.tenant("twin").id());
        assertIgnored(cluster.command(List.of(cluster.tenant("new", 1))).sign(id, signup.key()));
    }

    @Test
    void noOtherKeyGivesOrdersAloneAndARevokedOneGivesNone() {
        byte[] signedInTime = command(signup, cluster.tenant("new", 1)).sign(id, signup.key());
        assertIgnored(command(signup, cluster.tenant("new", 1)).sign(Hash.ZERO, signup.key()));
        for (BearerKey key : List.of(theirs, issue(Access.MONITOR), issue(Access.ADMIN), newKey())) {
            assertIgnored(command(key, cluster.tenant("new", 1)).sign(id, key.key()));
        }
        cluster.run(new Change.RevokeCredential(signup.hash().high()));
        assertIgnored(signedInTime);
    }

    @Test
    void onlyTheAuthorityLiftsItsOwnFreeze() {
        provision(new Change.SetFrozen("mine", true));
        provision(new Change.SetFrozen("mine", false));
        assertFalse(directory.tenant("mine").frozen());
        cluster.run(new Change.SetFrozen("mine", true));
        provision(new Change.SetFrozen("mine", true), new Change.SetQuota("mine", 1));
        assertNotNull(provision(new Change.SetFrozen("mine", false)).refusal());
        assertTrue(directory.tenant("mine").frozen());
    }

    @Test
    void anAdminsNameCannotBeSwappedOrTakenOff() {
        BearerKey ada = issue(Access.ADMIN);
        BearerKey bob = issue(Access.ADMIN);
        SignedCommand command = cluster.command(List.of(cluster.tenant("new", 1)));
        byte[] honest = command.sign(id, ada.key(), 0, cluster.authorities.getFirst());
        DirectoryRecord.NamedOrder adas = (DirectoryRecord.NamedOrder) DirectoryRecord.decode(honest);
        DirectoryRecord.NamedOrder bobs = (DirectoryRecord.NamedOrder) DirectoryRecord
                .decode(command.sign(id, bob.key(), 0, SigningKey.generate(cluster.random)));
        assertIgnored(bobs.encode());
        assertIgnored(new DirectoryRecord.NamedOrder(bobs.keyName(), bobs.body(), bobs.signature(), adas.byAuthority())
                .encode());
        assertIgnored(new DirectoryRecord.NamedOrder(bobs.keyName(), adas.body(), adas.signature(), adas.byAuthority())
                .encode());
        assertIgnored(new DirectoryRecord.Ordered(0, adas.body(), adas.byAuthority().signature()).encode());
        assertEquals("authority 0", directory.audit().getLast().actor());
        cluster.commit(honest);
        assertTrue(directory.outcome(command.id()).actor().startsWith(directory.unrevoked(ada.text(0)).name()));
    }

    @Test
    void itsOrdersAreBounded() {
        Change[] quotas = new Change[100_000];
        Arrays.fill(quotas, new Change.SetQuota("mine", 1L << 40));
        int orders = 0;
        while (provision(quotas) != null) {
            assertTrue(++orders < 100);
        }
        assertTrue(orders > 40);
    }

    @Test
    void theFirstLevelHasNoRolesFreezesOrNamedOrders() {
        TestCluster first = new TestCluster(5, 5, 4);
        BearerKey admin = newKey();
        first.run(first.tenant("t", 1), issuing(admin, Access.ADMIN));
        Stream.of(issuing(newKey(), Access.MONITOR), issuing(newKey(), Access.PROVISIONER),
                new Change.SetFrozen("t", true))
                .forEach(change -> assertFalse(
                        first.directory.wantsReport(first.sign(first.command(List.of(change)), 0))));
        assertFalse(first.directory.wantsReport(first.command(List.of(first.tenant("u", 1)))
                .sign(first.genesis.cluster(), admin.key(), 0, first.authorities.getFirst())));
    }

    /** Nodes count these against their heap, and refuse provisioners at half of it. */
    @Test
    void aSignupThatIsUndoneLeavesNoAccount() {
        raiseTo(Build.FIFTH_LEVEL);
        assertNull(cluster.run(new Change.SetArchive(ArchiveLocation.folder("/archive"))));
        int before = directory.tenantCount() + directory.credentials().size();
        BearerKey key = newKey();
        assertNull(cluster.run(cluster.tenant("trial", 1), issuing(key, Access.READ_WRITE, "trial")));
        assertNull(cluster.run(new Change.RevokeCredential(key.hash().high()), new Change.DeleteTenant("trial")));
        KnownBug.shows("accounts are kept", () -> assertEquals(before,
                directory.tenantCount() + directory.credentials().size(), "accounts are kept"));
    }
}
