package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TenantRulesTest {
    private static final Id128 HOLD = new Id128(1, 1);

    private final TestCluster cluster = new TestCluster(5, 5, 4);

    @BeforeEach
    void found() {
        cluster.raise(Build.THIRD_LEVEL);
        assertNull(cluster.run(cluster.tenant("a", 1), cluster.tenant("b", 1),
                new Change.SetArchive(ArchiveLocation.folder("/archive"))));
    }

    @Test
    void allOfItNeedsTheFourthLevel() {
        for (Change change : List.of(new Change.DeleteTenant("a"), new Change.SetRetention("a", "", 1),
                new Change.ClearRetention("a", ""), new Change.PlaceHold("a", HOLD, ""),
                new Change.ReleaseHold("a", HOLD),
                new Change.ResumeExpiry(), new Change.IssueCredential(
                        Credential.of(cluster.newKey().hash(), Access.WRITE, List.of("a"), "").erasing()))) {
            byte[] order = cluster.sign(cluster.command(List.of(change)), 0);
            assertTrue(assertThrows(CommandRefusedException.class, () -> cluster.directory.openOrder(order, 0))
                    .getMessage().contains("needs level 4"));
        }
    }

    @Test
    void aRefusedOrderReleasesNothingAndAReleasedHoldNeverReturns() {
        cluster.raise(Build.FOURTH_LEVEL);
        assertNull(cluster.run(new Change.PlaceHold("a", HOLD, "x")));
        assertNotNull(cluster.run(new Change.ReleaseHold("a", HOLD), new Change.DeleteTenant("nobody")));
        assertNotNull(cluster.run(new Change.PlaceHold("a", HOLD, "narrower")));
        assertEquals(RuleBook.held("a"), cluster.run(new Change.DeleteTenant("a")));
        assertNull(cluster.run(new Change.ReleaseHold("a", HOLD)));
        assertNotNull(cluster.run(new Change.PlaceHold("a", HOLD, "x")));
        assertNull(cluster.run(new Change.DeleteTenant("a")));
    }

    @Test
    void noRetentionUndercutsANarrowerOne() {
        cluster.raise(Build.FOURTH_LEVEL);
        assertNull(cluster.run(new Change.SetRetention("a", "invoice-", 100)));
        assertNotNull(cluster.run(new Change.SetRetention("a", "", 99)));
        assertNotNull(cluster.run(new Change.SetRetention("a", "invoice-eu-", 101)));
        assertNull(cluster.run(new Change.SetRetention("a", "", 100), new Change.SetRetention("a", "log-", 1)));
    }

    /** Sets a hundred retentions with long prefixes, and clears them. */
    private String setAndClear(int round) {
        String stem = "p".repeat(190) + round + "-";
        return cluster.run(IntStream.range(0, 100).boxed().<Change>flatMap(number -> Stream.of(
                new Change.SetRetention("a", stem + number, 1), new Change.ClearRetention("a", stem + number)))
                .toList());
    }

    @Test
    void aFullShardStillTakesHoldsAndTheRetentionsThatItOnceHad() {
        cluster.raise(Build.FIFTH_LEVEL);
        assertTrue(IntStream.range(0, 100).anyMatch(round -> setAndClear(round) != null));
        assertNull(setAndClear(0));
        assertNull(cluster.run(IntStream.range(0, 200)
                .mapToObj(number -> new Change.PlaceHold("a", new Id128(3, number), "p".repeat(190) + number))
                .toList()));
        assertNull(cluster.run(new Change.ReleaseHold("a", new Id128(3, 0))));
    }

    @Test
    void aShardsRulesAreBoundedAndABaseKeepsThem() {
        cluster.raise(Build.FOURTH_LEVEL);
        int rounds = 0;
        String refusal = null;
        for (; refusal == null && rounds < 100; rounds++) {
            refusal = setAndClear(rounds);
        }
        assertEquals("shard 0 has no room for more deletions, retentions and holds", refusal);
        assertNull(cluster.run(new Change.PlaceHold("b", HOLD, "x"), new Change.SetRetention("b", "y", 5),
                new Change.ReleaseHold("b", new Id128(2, 2))));
        cluster.directory.rules().pauseExpiry(false);
        byte[] base = cluster.directory.base().encode();
        Directory restarted = cluster.start(base);
        assertEquals(cluster.directory.rules().all(), restarted.rules().all());
        assertTrue(restarted.rules().isExpiryPaused());
        assertArrayEquals(base, restarted.base().encode());
    }
}
