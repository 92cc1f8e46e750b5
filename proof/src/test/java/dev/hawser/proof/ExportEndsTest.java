package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.ProofException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever may read a tenant can collect honest signatures at any time, and combine them. Both verifiers judge. */
class ExportEndsTest {
    private final World world = new World(1);
    private final List<Integer> members = world.genesis.voters(0);
    private Verifiers verifiers;
    /** From when each shard had one entry, and now that shard 0 has two. */
    private ExportHead early;
    private List<byte[]> earlyPages;
    private ExportHead head;

    @BeforeEach
    void write(@TempDir Path dir) {
        verifiers = new Verifiers(dir, world.cluster);
        append(0);
        append(1);
        early = world.head();
        earlyPages = world.pages();
        append(0);
        head = world.head();
    }

    private void append(int shard) {
        world.add(shard, world.eventBatch(world.acme, "acme", "debts", 1, Event.json("debt", "", "900000")));
    }

    private ExportHead withEnds(String challenge, List<End> ofShard0, List<End> ofShard1) {
        return new ExportHead(head.evidence(), head.checkpoints(),
                new ExportHead.Completeness(challenge, List.of(ofShard0, ofShard1)));
    }

    private void assertRefused(String reason, List<End> ofShard0) throws Exception {
        verifiers.assertRefused(reason, Retirements.NONE,
                World.file(withEnds(World.CHALLENGE, ofShard0, head.ends(1)), world.pages()));
    }

    @Test
    void aShardCannotEndAtAnOldCheckpoint() throws Exception {
        verifiers.assertHolds(Retirements.NONE, World.file(head, world.pages()));
        verifiers.assertRefused("shard 0, entry 2: missing: the export ends early", Retirements.NONE,
                World.file(new ExportHead(head.evidence(), early.checkpoints(), head.completeness()), earlyPages));
    }

    @Test
    void aCheckpointsSealsAreNoEnds() throws Exception {
        Checkpoint checkpoint = head.checkpoints().getFirst();
        assertRefused("bad signature", checkpoint.seals().stream()
                .map(seal -> new End(checkpoint.body().position(), World.NOW, seal)).toList());
    }

    @Test
    void allShardsAnswerOneChallenge() throws Exception {
        assertRefused("bad signature", world.ends(0, "last year's audit", members));
        assertRefused("bad signature", head.ends(0).stream()
                .map(end -> new End(end.position(), end.timeMillis() + 1, end.seal())).toList());
    }

    @Test
    void aMajorityOfTheMembersMustAnswer() throws Exception {
        assertRefused("signed by only 0", List.of());
        assertRefused("signed by only 2",
                world.ends(0, World.CHALLENGE, List.of(members.get(0), members.get(1), members.get(1))));
        assertRefused("not a member", world.ends(0, World.CHALLENGE, List.of(members.get(0), members.get(1), 99)));
        verifiers.assertRefused("ends for 1 of 2 shards", Retirements.NONE, World.file(new ExportHead(head.evidence(),
                head.checkpoints(), new ExportHead.Completeness(World.CHALLENGE, List.of(head.ends(0)))),
                world.pages()));
    }

    @Test
    void aRetiredKeysAnswerDoesNotCount() throws Exception {
        world.keyEpoch = 2;
        List<End> old = head.ends(0);
        head = world.head();
        Retirements rotated = world.retirements(Map.of(members.getFirst(), KeyRank.of(0, 2)));
        verifiers.assertHolds(rotated, World.file(head, world.pages()));
        verifiers.assertRefused("the end of shard 0 rests on retired keys", rotated,
                World.file(withEnds(World.CHALLENGE, old, head.ends(1)), world.pages()));
    }

    @Test
    void aLongerChainOfAnotherHistoryIsRefused() throws Exception {
        List<End> answers = head.ends(0);
        world.logs.get(0).removeLast();
        world.appendNeighbour(0);
        world.appendNeighbour(0);
        head = world.head();
        assertRefused("held another entry", answers);
    }

    @Test
    void appendsAfterTheAnswersAreIncluded() throws Exception {
        verifiers.assertHolds(Retirements.NONE,
                World.file(withEnds(World.CHALLENGE, early.ends(0), early.ends(1)), world.pages()));
    }

    @Test
    void oneMembersBadAnswerIsLeftOut() {
        List<End> honest = world.ends(0, World.CHALLENGE, members.subList(0, 3));
        List<End> misdirected = world.ends(0, "another", members.subList(3, 4));
        append(0);
        List<End> inflated = world.ends(0, World.CHALLENGE, members.subList(4, 5));
        ExportHead made = ExportHead.of(head.evidence(), head.checkpoints(), World.CHALLENGE,
                List.of(Stream.of(honest, misdirected, inflated).flatMap(List::stream).toList(), head.ends(1)));
        assertEquals(honest, made.ends(0));
        made.verify(world.root);
    }

    @Test
    void anExportIsAsOldAsItsOldestAnswer() {
        int lowest = Stream.of(head.ends(0), head.ends(1)).flatMap(List::stream).mapToInt(end -> end.seal().node())
                .min()
                .orElseThrow();
        assertEquals(World.NOW + lowest, head.completeness().asOfMillis());
    }

    @Test
    void anExportWithoutEndsVerifiesAndAnswersNoChallenge() throws Exception {
        ExportHead bare = new ExportHead(early.evidence(), early.checkpoints(), null);
        verifiers.assertHolds(Retirements.NONE, World.file(bare, earlyPages));
        assertThrows(ProofException.class, () -> bare.requireChallenge(World.CHALLENGE));
        assertThrows(ProofException.class, () -> head.requireChallenge("another"));
        head.requireChallenge(World.CHALLENGE);
    }
}
