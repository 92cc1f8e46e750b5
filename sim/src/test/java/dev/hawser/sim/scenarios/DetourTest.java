package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.client.Application;
import dev.hawser.sim.client.Applications;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Watcher;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A real client that cannot reach its shard's leader. */
class DetourTest {
    @Test
    void anAppendGoesRoundSoonAfterTheLeaderFallsSilentAndLaterOnesGoAtOnce() {
        Stage.play(stage -> {
            Application client = start(stage);
            append(stage, client, 2 * SECOND);
            Machine leader = stage.leader(stage.nodes);
            client.io.cutOffFrom(Set.of(leader.node));
            append(stage, client, 700 * MILLI);
            // Longer than a lease, and than the client waits for a silent connection.
            for (int i = 0; i < 60; i++) {
                append(stage, client, 100 * MILLI);
                stage.run(200 * MILLI);
            }
            assertEquals(leader, stage.leader(stage.nodes));

            client.io.cutOffFrom(Set.of());
            append(stage, client, 100 * MILLI);
            stage.run(SECOND);
            client.io.cutOffFrom(Set.of(stage.allBut(leader).getFirst().node, stage.allBut(leader).getLast().node));
            append(stage, client, 100 * MILLI);
        });
    }

    @Test
    void aClientThatHasNeverReachedTheLeaderIsServed() {
        Stage.play(stage -> {
            Application client = start(stage);
            client.io.cutOffFrom(Set.of(stage.leader(stage.nodes).node));
            append(stage, client, 3 * SECOND);
        });
    }

    @Test
    void aLeaderThatNobodyHearsCostsAFewQuestionsAndNoMemberOffersATunnel() {
        Stage.play(stage -> {
            Application client = start(stage);
            append(stage, client, 2 * SECOND);
            List<Request> asked = new ArrayList<>();
            stage.world.watch(new Watcher() {
                @Override
                public void disclosed(Identity node, Request request) {
                    if (request instanceof Request.AskTunnel) {
                        asked.add(request);
                    }
                }
            });
            Machine leader = stage.leader(stage.nodes);
            stage.isolate(leader);
            client.io.cutOffFrom(Set.of(leader.node));
            for (int i = 0; i < 50; i++) {
                client.call(stage.newAppend());
            }
            append(stage, client, 3 * SECOND);
            assertTrue(asked.size() <= 5, asked.toString());
            assertEquals(0, client.io.tunnelsDialled());
        });
    }

    @Test
    void anAppendThatWentThroughATunnelAndIsNotAcknowledgedIsUnknown() {
        Stage.play(stage -> {
            Application client = start(stage);
            Machine leader = stage.leader(stage.nodes);
            client.io.cutOffFrom(Set.of(leader.node));
            append(stage, client, 3 * SECOND);
            stage.dam((_, _, message) -> message instanceof Message.ForShard);
            Invocation call = client.call(stage.newAppend());
            stage.until(call + " ends", () -> call.reply() != null);
            Stage.assertRefused(call.reply(), ErrorCode.OUTCOME_UNKNOWN);
        });
    }

    private static Application start(Stage stage) {
        return new Applications(stage.world).start(stage.nodes.stream().map(machine -> machine.node).toList(),
                Retirements.NONE, 1);
    }

    private static void append(Stage stage, Application client, long withinNanos) {
        Invocation call = client.call(stage.newAppend());
        stage.within(withinNanos, call + " ends", () -> call.reply() != null);
        assertInstanceOf(Reply.Appended.class, call.reply(), String.valueOf(call.reply()));
    }
}
