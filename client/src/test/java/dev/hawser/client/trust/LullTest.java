package dev.hawser.client.trust;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.Reply;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.transport.Identity;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** How long, and for which shards, a thread may go on without asking the rounds again. */
class LullTest {
    private static final List<Integer> MEMBERS = List.of(1, 2, 3);

    private record Routes(long version, ClusterMap map) implements SignedRoutes<Routes> {
        @Override
        public Routes follow(Routes later) {
            return later;
        }
    }

    private final Rounds<Routes> rounds = new Rounds<>(new Rounds.Timing(4000, 1000, 50), List.of(), 0);

    LullTest() {
        rounds.learn(new Routes(1,
                new ClusterMap(1, MEMBERS.stream().map(node -> new Reply.NodeRoute(node, "at " + node, 0)).toList(),
                        Collections.nCopies(3, new ClusterMap.Seating(0, List.of(MEMBERS))))));
    }

    private static Identity key(int node) {
        return new Identity("", Identity.Role.NODE, node, 0);
    }

    private void startRound(long time) {
        rounds.advanceTo(time);
        rounds.renew(0, node -> 0);
    }

    private void confirm(Reply.Floor... generations) {
        rounds.questions().forEach(question -> rounds.confirmed(question, key(question.node()),
                new Reply.Confirmation(1, List.of(), List.of(generations))));
    }

    private Rounds.@Nullable Lull lull(int shard) {
        return rounds.lull(shard, key(1), node -> 0);
    }

    @Test
    void itLastsUntilTheNextRoundAndThenNeverOutlastsTheLease() {
        startRound(0);
        assertNull(lull(0));
        confirm();
        assertEquals(new Rounds.Lull(2000, true), lull(0));
        startRound(2000);
        assertEquals(new Rounds.Lull(2050, true), lull(0));
        rounds.advanceTo(3990);
        assertEquals(new Rounds.Lull(4000, true), lull(0));
        rounds.advanceTo(4000);
        assertNull(lull(0));
    }

    @Test
    void itIsForOneShardAloneOnceAnotherMayHaveMoved() {
        startRound(0);
        confirm();
        startRound(2000);
        confirm(new Reply.Floor(Shards.ordinal(1), 1));
        assertEquals(new Rounds.Lull(4000, false), lull(0));
        assertNull(lull(1));
    }
}
