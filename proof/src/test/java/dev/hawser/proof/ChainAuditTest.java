package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.directory.Directory;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.trust.ProofException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChainAuditTest {
    private final World world = new World(1);
    private final Directory directory = new Directory(world.genesis);
    private final ChainAudit audit = new ChainAudit(directory, new Proofs(directory), new Signers(Retirements.NONE), 0);
    private final List<Integer> members = world.genesis.voters(0);
    private final int leader = members.getFirst();

    private SealedBatch sealed(int node, Entry... entries) {
        return new SealedBatch(List.of(entries), world.seal(node, entries[entries.length - 1].hash()));
    }

    private SealedBatch opening(Configuration configuration, List<Integer> voters) {
        return sealed(leader, world.add(0, world.controlEntry(0, configuration, leader, voters)));
    }

    private void open() {
        audit.accept(opening(Configuration.founding(members), members.subList(0, 3)));
    }

    private void assertRefused(String message, SealedBatch batch) {
        assertEquals(message, assertThrows(ProofException.class, () -> audit.accept(batch)).getMessage());
    }

    @Test
    void acceptsAnElectedLeadersChain() {
        open();
        audit.accept(sealed(leader, world.appendNeighbour(0), world.appendNeighbour(0)));
        assertEquals(world.end(0), audit.last());
    }

    @Test
    void refusesALeaderWithoutAMajority() {
        assertRefused("shard 0, entry 1: no majority elected its leader",
                opening(Configuration.founding(members), members.subList(0, 2)));
    }

    @Test
    void refusesMembersThatWereNeverOrdered() {
        assertRefused("shard 0, entry 1: its members are not ones that this folder's directory ordered",
                opening(Configuration.founding(List.of(leader)), members));
    }

    @Test
    void refusesAnEntryOfATermThatNeverOpened() {
        assertRefused("shard 0, entry 1: its term was never opened", sealed(leader, world.appendNeighbour(0)));
    }

    @Test
    void refusesASealByAFollower() {
        open();
        assertRefused("shard 0, entry 2: its seal is by node " + members.get(1) + ", and node " + leader
                + " led that term", sealed(members.get(1), world.appendNeighbour(0)));
    }

    @Test
    void refusesAnAlteredEntryUnderItsOldSeal() {
        open();
        Seal seal = sealed(leader, world.appendNeighbour(0)).seal();
        world.logs.get(0).removeLast();
        assertRefused("shard 0, entry 2: its seal does not verify, so something was altered",
                new SealedBatch(List.of(world.appendNeighbour(0)), seal));
    }

    @Test
    void refusesAGap() {
        open();
        world.appendNeighbour(0);
        assertRefused("shard 0, entry 2: it does not link to the entry before it",
                sealed(leader, world.appendNeighbour(0)));
    }

    @Test
    void aChainMustEndUnderAKeyThatTheRootHasNotRetired() {
        ChainAudit current = new ChainAudit(directory, new Proofs(directory),
                new Signers(world.retirements(Map.of(leader, KeyRank.of(0, 2)))), 0);
        current.accept(opening(Configuration.founding(members), members));
        assertEquals("shard 0, entry 1: " + FolderAudit.UNCONFIRMED,
                assertThrows(ProofException.class, current::finish).getMessage());

        world.keyEpoch = 2;
        current.accept(sealed(leader, world.appendNeighbour(0)));
        current.finish();

        world.keyEpoch = 1;
        current.accept(sealed(leader, world.appendNeighbour(0)));
        assertEquals("shard 0, entry 3: " + FolderAudit.UNCONFIRMED,
                assertThrows(ProofException.class, current::finish).getMessage());
    }

    @Test
    void honoursAKeyOnlyUntilItsRetirement() {
        audit.accept(opening(Configuration.founding(members).withMembers(
                members.stream().map(node -> new Configuration.Member(node, 0, KeyRank.of(0, 2))).toList()), members));
        assertRefused("shard 0, entry 2: its seal is by a key that was retired before it",
                sealed(leader, world.appendNeighbour(0)));
    }
}
