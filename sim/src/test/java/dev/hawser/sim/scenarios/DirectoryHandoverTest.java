package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a delta that the directory's old members have signed shows a new client who the new ones are. */
class DirectoryHandoverTest {
    /** Orders the move, and holds the handover's deltas on their way to some. */
    private static Stage.Dam moveDirectory(Stage s, List<Integer> voters, IntPredicate kept) {
        Stage.Dam dam = s.dam((_, to, message) -> kept.test(to) && message instanceof Message.Deltas deltas
                && deltas.deltas().stream().flatMap(delta -> delta.entries().stream()).anyMatch(
                        entry -> entry.body() instanceof ControlEntry control
                                && control.configuration().target() == 1));
        s.operator.move(DIRECTORY, voters);
        return dam;
    }

    private static List<Integer> members(Stage s) {
        return s.world.history.directory().topology().placement(DIRECTORY).current();
    }

    /** The second member comes first, and an outsider takes the last one's seat. */
    private static List<Integer> nextSet(Stage s) {
        List<Integer> now = members(s);
        s.assume(s.world.machine(now.getFirst()).boot().leads(DIRECTORY));
        int outsider = s.nodes.stream().map(node -> node.node).filter(node -> !now.contains(node)).findFirst()
                .orElseThrow();
        return List.of(now.get(1), now.get(0), now.get(2), now.get(3), outsider);
    }

    private static void untilAllCanProveIt(Stage s) {
        s.until("every node holds the handover",
                () -> s.nodes.stream().allMatch(node -> node.boot().engine().directory().handoversTo(1) != null));
    }

    /** In the longer wait it gives up, and publishes a delta that shows no handover. */
    @ParameterizedTest
    @ValueSource(longs = {200 * MILLI, 8 * SECOND})
    void aNewLeaderWhoseCopyIsBehindFetchesTheHandover(long withheld) {
        Stage.play(6, 1, s -> {
            List<Integer> voters = nextSet(s);
            Machine heir = s.world.machine(voters.getFirst());
            Stage.Dam dam = moveDirectory(s, voters, node -> node == heir.node);
            s.until("the directory has moved", () -> s.world.history.configuration(DIRECTORY).generation() == 1);
            s.run(50 * MILLI);
            Machine former = s.world.machine(voters.get(1));
            former.kill();
            s.within(5 * SECOND, "another leads",
                    () -> s.allBut(former).stream().anyMatch(node -> node.boot().leads(DIRECTORY)));
            s.assume(heir.boot().leads(DIRECTORY));
            s.run(withheld);
            dam.remove();
            former.start();
            untilAllCanProveIt(s);
        });
    }

    @Test
    void theDirectoryDoesNotMoveWhileOnlyItsLeaderHoldsTheHandover() {
        Stage.play(6, 1, s -> {
            // A newcomer would wait for the delta by itself, so the set only shrinks.
            Stage.Dam dam = moveDirectory(s, nextSet(s).subList(0, 3), _ -> true);
            s.never(3 * SECOND, "it moves", () -> s.world.history.configuration(DIRECTORY).generation() == 1);
            dam.remove();
            untilAllCanProveIt(s);
        });
    }
}
