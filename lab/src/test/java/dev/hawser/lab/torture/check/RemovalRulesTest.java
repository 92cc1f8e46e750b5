package dev.hawser.lab.torture.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.StreamName;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalRulesTest {
    /** Each step is its act, its code, its start and its end. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            READ ok 1 2, FOUND ok 3 9, ORDER ok 4 5, READ erased 6 7                   | ''
            ORDER outcome_unknown 1 2, READ ok 3 4, READ erased 5 6                    | ''
            HOLD ok 1 4, ORDER ok 2 5, READ erased 6 7                                 | ''
            HOLD ok 1 2, READ ok 3 4, RELEASE outcome_unknown 5 6, ORDER ok 7 8        | ''
            ORDER held 1 2, READ erased 3 4                                            | REMOVED_UNORDERED
            HOLD ok 1 2, ORDER ok 3 4, RELEASE ok 5 6                                  | HOLD_IGNORED
            ORDER outcome_unknown 1 2, HOLD ok 3 4, READ ok 5 6, READ erased 7 8       | HOLD_IGNORED
            ORDER ok 1 2, READ ok 3 4                                                  | CAME_BACK
            ORDER ok 1 2, FOUND ok 3 4                                                 | NOT_GONE
            READ empty 1 2                                                             | LOST
            """)
    void namesTheRuleThatIsBroken(String steps, String rule) {
        List<Line> lines = Stream.of(steps.split(", ")).map(step -> step.split(" "))
                .<Line>map(words -> new Line.Removal(
                        new Call(1, Long.parseLong(words[2]), Long.parseLong(words[3]), Call.Via.CLIENT, 0, words[1],
                                null),
                        new StreamName("t", "s"), Line.Removal.Act.valueOf(words[0])))
                .toList();
        assertEquals(rule, Checker.check(new History(lines), Duration.ZERO).stream().map(broken -> broken.rule().name())
                .collect(Collectors.joining(" ")));
    }
}
