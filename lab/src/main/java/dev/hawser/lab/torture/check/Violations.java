package dev.hawser.lab.torture.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts every violation, and keeps the evidence for the first few of each rule. */
public final class Violations {
    public record Broken(Rule rule, String promise, long count, List<String> examples) {}

    private static final int EXAMPLES = 5;
    private static final int EXAMPLE_CHARS = 1200;

    private final Map<Rule, Long> counts = new EnumMap<>(Rule.class);
    private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);

    void add(Rule rule, Object... evidence) {
        if (counts.merge(rule, 1L, Long::sum) <= EXAMPLES) {
            String text = Arrays.stream(evidence).map(String::valueOf).collect(Collectors.joining(" "));
            examples.computeIfAbsent(rule, _ -> new ArrayList<>())
                    .add(text.length() > EXAMPLE_CHARS ? text.substring(0, EXAMPLE_CHARS) + "..." : text);
        }
    }

    List<Broken> list() {
        return counts.entrySet().stream().map(each -> new Broken(each.getKey(), each.getKey().promise(),
                each.getValue(), examples.getOrDefault(each.getKey(), List.of()))).toList();
    }
}
