package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.directory.RollCallTree;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollCallTreeTest {
    private static final int NODES = 20;

    private static RollCallTree treeOf(Machine machine) {
        return machine.boot().engine().rollCalls();
    }

    @Test
    void everyNodeThatIsUpAnswersOnce() {
        Stage.play(NODES, 4, s -> {
            s.b.kill();
            s.run(2 * SECOND);
            List<Machine> up = s.nodes.stream().filter(node -> !node.equals(s.b)).toList();
            up.forEach(node -> treeOf(node).answerWith((_, back) -> back.accept(new byte[]{(byte) node.node})));
            List<Integer> answered = new ArrayList<>();
            treeOf(s.a).call(new byte[0], answer -> answered.add((int) answer[0]));
            s.run(SECOND);
            assertEquals(up.stream().map(node -> node.node).sorted().toList(), answered.stream().sorted().toList());
            s.b.start();
        });
    }

    @Test
    void aMemberCanCauseFewRollCallsAndFewBytesOfAnswers() {
        Stage.play(5, 1, s -> {
            List<byte[]> questions = new ArrayList<>();
            treeOf(s.a).answerWith((question, _) -> questions.add(question));
            for (int call = 0; call < 1000; call++) {
                s.deliver(s.b, s.a, new Message.RollCall(new Id128(1, call), new byte[0]));
            }
            s.run(SECOND);
            assertEquals(10, questions.size());

            treeOf(s.b).answerWith((_, back) -> {
                for (int answer = 0; answer < 40; answer++) {
                    back.accept(new byte[256 << 10]);
                }
            });
            long[] bytes = {0};
            treeOf(s.b).call(new byte[0], answer -> bytes[0] += answer.length);
            s.run(SECOND);
            assertTrue(bytes[0] > 0 && bytes[0] <= RollCallTree.MOST_ANSWER_BYTES);
        });
    }
}
