package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** E is away while the shard goes on from D's copy, which is behind E's. The lost terms are used again. */
class ReturningMemberTest {
    @ParameterizedTest
    @CsvSource({"0, 1, true", "0, 30, true", "1, 1, true", "1, 30, true", "3, 1, true", "3, 30, true", "3, 1, false",
            "3, 30, false"})
    void aMemberWithWhatWasGivenUpIsCopiedAfresh(int lostTerms, int laterAppends, boolean knowsItsCommits) {
        Stage.play(Shape.plain(8, 5, 1), s -> {
            List<Machine> lost = List.of(s.a, s.b, s.c);
            List<Machine> members = s.nodes.subList(0, 5);
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(5), s.nodes.get(6), s.nodes.get(7)));
            s.recover();
            s.d.kill();
            Stage.Dam acks = s
                    .dam((_, to, message) -> !knowsItsCommits && to == s.e.node && message instanceof Message.Ack);
            for (int term = 0; term < lostTerms; term++) {
                Machine leader = s.leader(members);
                leader.boot().pause(true);
                s.leader(s.allBut(leader));
                leader.boot().pause(false);
                s.run(SECOND);
            }
            IntStream.range(0, 10).forEach(_ -> s.commit());
            s.run(2 * SECOND);

            s.endChecks();
            members.forEach(Machine::kill);
            acks.remove();
            lost.forEach(Machine::wipe);
            s.allBut(s.e).forEach(Machine::start);
            s.run(5 * SECOND);
            lost.forEach(node -> s.operator.vouch(node.boot(), true));
            s.run(SECOND);
            List.of(s.a, s.b, s.c, s.d).forEach(node -> s.operator.vouch(node.boot(), false));
            IntStream.range(0, laterAppends).forEach(_ -> s.commit());

            s.e.start();
            s.until("E has caught up", () -> s.replica(s.e) != null
                    && s.replica(s.e).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED);
            assertEquals(2 + laterAppends, s.commit().version());
            assertEquals(2 + laterAppends, s.read(s.e, null).head());
            s.endsDown();
        });
    }
}
