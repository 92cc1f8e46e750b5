package dev.hawser.client.trust;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.client.trust.RoundsModel.Honest;
import dev.hawser.client.trust.RoundsModel.Layout;
import dev.hawser.client.trust.RoundsModel.Scenario;
import dev.hawser.client.trust.RoundsModel.Start;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches every state of {@link RoundsModel}. {@code -Dlarge=true} adds the scenarios that take minutes. */
class RoundsModelTest {
    private static final boolean LARGE = Boolean.getBoolean("large");
    /** A shard or directory of one stands for any whose majority is retired. */
    private static final Layout HONEST_SEED = new Layout(List.of(1, 2), List.of(2), List.of(2));
    private static final Layout HONEST_DIRECTORY = new Layout(List.of(2), List.of(1), List.of(2));
    private static final Layout HONEST_MEMBER = new Layout(List.of(2), List.of(2), List.of(1, 2, 3));

    static List<Scenario> scenarios() {
        List<Scenario> all = new ArrayList<>();
        for (Layout layout : List.of(HONEST_SEED, HONEST_DIRECTORY, HONEST_MEMBER)) {
            for (Start start : Start.values()) {
                for (Honest honest : Honest.values()) {
                    // Forged routes hide the members from a new client whose seeds all lie.
                    if ((start != Start.NEW || layout.equals(HONEST_SEED))
                            && fits(layout, start, honest)) {
                        // Long enough for a busy client's lease to end, and for any client's second round.
                        all.add(new Scenario(layout, start, honest, true, start == Start.BUSY ? 4 : 2));
                        all.add(new Scenario(layout, start, honest, false, start == Start.BUSY ? 4 : 2));
                    }
                }
            }
        }
        return all;
    }

    /** A late member of three has too many states for either search. */
    private static boolean fits(Layout layout, Start start, Honest honest) {
        return LARGE
                ? honest != Honest.LATE || !layout.equals(HONEST_MEMBER)
                : start == Start.NEW || (honest == Honest.PROMPT && layout.equals(HONEST_SEED));
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void oneHonestWitnessKeepsEveryRetiredKeyFromALease(Scenario scenario) {
        RoundsModel model = new RoundsModel(scenario);
        int states = model.search();
        System.out.println(states + " states, " + model.reached + ": " + scenario);
        assertTrue(model.reached.contains(scenario.honest() == Honest.LATE
                ? "misled"
                : "corrected"), model.reached.toString());
    }
}
