package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.testkit.KnownBug;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever kept retired keys can sign anything with them. Both verifiers judge each case. */
class RetiredKeysTest {
    private static final List<Integer> NEWCOMERS = List.of(11, 12, 13);
    private static final List<Integer> INVENTED = List.of(21, 22, 23);

    private final World world = new World(1);
    private final Entry entry = world.append("account", 1, Event.json("inv-1", "Invoiced", "120"));
    private final List<Integer> members = world.genesis.voters(entry.shard());
    private final List<Integer> founders = world.directoryMembers;
    private Verifiers verifiers;

    @BeforeEach
    void start(@TempDir Path dir) {
        verifiers = new Verifiers(dir, world.cluster);
    }

    /** A receipt that says the shard is on {@code seats}, all of which sign it, as does all of the directory. */
    private byte[] receipt(List<Integer> seats) {
        return ReceiptJson.encode(Receipt.of(entry, 0, 1, world.checkpoint(entry, 0, seats),
                world.evidence(List.of(new Attestation.Seats(entry.shard(), 0, seats)), world.directoryMembers)));
    }

    private void assertOnlyAnOldRootBelieves(String reason, Retirements current, byte[] file) throws Exception {
        verifiers.assertHolds(Retirements.NONE, file);
        verifiers.assertRefused(reason, current, file);
    }

    @Test
    void aReceiptOutlivesAnyMinorityOfItsSigners() throws Exception {
        byte[] receipt = receipt(members);
        verifiers.assertHolds(world.removing(members.subList(0, 2)), receipt);
        verifiers.assertHolds(world.removing(founders.subList(3, 5)), receipt);
        verifiers.assertRefused("rests on retired keys", world.removing(members.subList(0, 3)), receipt);
    }

    @Test
    void removedDirectoryMembersCannotAttest() throws Exception {
        assertOnlyAnOldRootBelieves("statement about the tenant rests on retired keys",
                world.removing(founders.subList(0, 3)), receipt(INVENTED));
    }

    @Test
    void removedMembersOfAShardCannotSignUnderAnHonestAttestation() throws Exception {
        assertOnlyAnOldRootBelieves("entry 1 rests on retired keys of nodes [11, 12]", world.removing(List.of(11, 12)),
                receipt(NEWCOMERS));
    }

    @Test
    void rotatedKeysCountForNothingAndTheirSuccessorsDo() throws Exception {
        Retirements rotated = world.retirements(
                IntStream.rangeClosed(1, 8).boxed().collect(Collectors.toMap(node -> node, _ -> KeyRank.of(0, 2))));
        assertOnlyAnOldRootBelieves("rests on retired keys", rotated, receipt(members));
        world.keyEpoch = 2;
        verifiers.assertHolds(rotated, receipt(members));
    }

    @Test
    void aRetiredAuthorityCanEnrolNobody() throws Exception {
        world.keyEpoch = KeyRank.MAX_EPOCH;
        byte[] forged = receipt(INVENTED);
        world.rotateAuthority();
        assertOnlyAnOldRootBelieves("rests on retired keys", world.retirements(Map.of()), forged);
        verifiers.assertHolds(world.retirements(Map.of()), receipt(members));
    }

    @Test
    void aRetiredAuthorityCannotNameASuccessorOfItsOwn() throws Exception {
        world.rotateAuthority();
        Retirements current = world.retirements(Map.of());
        world.authorities.removeLast();
        world.successions.clear();
        for (int epoch = 1; epoch <= 2; epoch++) {
            world.rotateAuthority();
            assertOnlyAnOldRootBelieves("authority 1 is not the one that the trust root names", current,
                    receipt(members));
        }
    }

    @Test
    void removedDirectoryMembersCannotNameSuccessorsOfTheirOwn() throws Exception {
        List<Integer> removed = founders.subList(0, 3);
        Retirements beforeTheMove = world.removing(removed);
        world.moveDirectory(NEWCOMERS, removed);
        Retirements current = world.removing(removed);
        verifiers.assertHolds(current, receipt(NEWCOMERS));

        world.membershipProofs.clear();
        world.directoryGeneration = 0;
        world.directoryMembers = founders;
        world.moveDirectory(INVENTED, removed);
        assertOnlyAnOldRootBelieves("and the trust root says [11, 12, 13]", current, receipt(INVENTED));
        verifiers.assertRefused("handover to directory generation 1 rests on retired keys", beforeTheMove,
                receipt(INVENTED));
    }

    @Test
    void aRootFollowsRotationsAndMovesThatAreNewerThanItself() throws Exception {
        Retirements earlier = world.removing(founders.subList(0, 1));
        world.rotateAuthority();
        world.moveDirectory(NEWCOMERS, founders.subList(1, 4));
        verifiers.assertHolds(earlier, receipt(NEWCOMERS));
    }

    @Test
    void aNodeThatOnceHeldTheDirectoryAloneProvesNothingOnceItHasGrown() throws Exception {
        List<Integer> alone = List.of(11);
        world.moveDirectory(alone, founders);
        byte[] forged = receipt(alone);
        verifiers.assertHolds(world.retirements(Map.of()), forged);
        world.moveDirectory(NEWCOMERS, alone);
        Retirements grown = world.retirements(Map.of());
        verifiers.assertHolds(grown, receipt(members));
        verifiers.assertRefused("statement about the tenant is by fewer nodes", grown, forged);
    }

    @Test
    void aRootFromWhileTheDirectoryWasGrowingTakesWhatItsHoldersSignLater() throws Exception {
        List<Integer> alone = List.of(11);
        world.moveDirectory(alone, founders);
        Retirements known = world.retirements(Map.of());
        Retirements growing = new Retirements(known.version(), 0, Map.of(), known.authorityKeys(),
                Map.of(0, founders, 1, alone, 2, NEWCOMERS), 1);
        verifiers.assertHolds(growing, receipt(members));

        // The growth is called off before it begins.
        world.moveDirectory(3, List.of(12), alone);
        verifiers.assertHolds(growing, receipt(members));
    }

    @Test
    void aNodeThatOnceHeldAShardAloneProvesNothingUnderTheOldAttestationOnceShardsHaveGrown() throws Exception {
        List<Integer> alone = List.of(11);
        Topology founded = world.genesis.topology();
        Placement moved = new Placement(List.of(new Placement.Generation(alone, 0)), 0).withGeneration(members, 1);
        for (int settled = 0; settled <= 1; settled++) {
            List<Placement> placements = new ArrayList<>(founded.placements());
            placements.set(Shards.ordinal(entry.shard()), new Placement(moved.generations(), settled));
            Retirements root = new Topology(founded.replicas(), founded.setsPerNode(), founded.nodes(),
                    founded.authorities(), 0, placements).retirements(100);
            verifiers.assertHolds(root, receipt(members));
            if (settled == 0) {
                verifiers.assertHolds(root, receipt(alone));
            } else {
                verifiers.assertRefused("by fewer nodes than shards have needed", root, receipt(alone));
            }
        }
    }

    /** K7 in the journal: these are the bytes that they could have signed before the move. */
    @Test
    void formerMembersCannotSignForAShardThatHasMoved() throws Exception {
        Topology founded = world.genesis.topology();
        List<Placement> placements = new ArrayList<>(founded.placements());
        placements.set(Shards.ordinal(entry.shard()), new Placement(
                founded.placement(entry.shard()).withGeneration(List.of(11, 12, 13, 14, 15), 1).generations(), 1));
        Retirements moved = new Topology(founded.replicas(), founded.setsPerNode(), founded.nodes(),
                founded.authorities(), 0, placements).retirements(100);
        List<String> verdicts = verifiers.judge(moved, List.of(receipt(members)));
        KnownBug.shows("the former members are believed",
                () -> assertNotEquals(List.of(Verifiers.HOLDS), verdicts, "the former members are believed"));
    }

    @Test
    void aRootFromWhenShardsWereLargerTakesOnlyTheSmallerGenerationsThatWereOrderedAfterIt() throws Exception {
        List<Integer> alone = List.of(11);
        Retirements known = world.retirements(Map.of());
        Retirements grown = new Retirements(known.version(), 0, Map.of(), known.authorityKeys(),
                known.directoryMembers(), 0, 0, 3);
        IntFunction<byte[]> orderedAt = version -> ReceiptJson
                .encode(Receipt.of(entry, 0, 1, world.checkpoint(entry, 2, alone),
                        world.evidence(
                                List.of(new Attestation.Seats(entry.shard(), 2, alone),
                                        new Attestation.Seats(entry.shard(), version, List.of())),
                                world.directoryMembers)));
        verifiers.assertHolds(grown, orderedAt.apply((int) grown.version() + 1));
        verifiers.assertRefused("by fewer nodes than shards have needed", grown,
                orderedAt.apply((int) grown.version()));
    }

    private Delta nextDelta(List<Integer> signers) {
        Entry order = world.add(Shards.DIRECTORY, world.eventBatch(Id128.ZERO, "", "", 1, Event.json("o", "", "1")));
        return new Delta(List.of(order), world.checkpoint(order, 0, signers));
    }

    @Test
    void aFoldersDirectoryMustEndUnderKeysInForce() {
        DirectoryAudit audit = new DirectoryAudit(new Directory(world.genesis),
                new Signers(world.removing(founders.subList(0, 1))));
        audit.accept(nextDelta(founders.subList(0, 3)));
        assertThrows(ProofException.class, audit::finish);

        Delta honest = nextDelta(founders.subList(1, 4));
        audit.accept(honest);
        audit.finish();

        audit.accept(nextDelta(founders.subList(0, 3)));
        audit.accept(honest);
        assertEquals("the directory, entry 3: " + FolderAudit.UNCONFIRMED,
                assertThrows(ProofException.class, audit::finish).getMessage());
    }
}
