package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Whose word counts for the directory's: a majority of one of its generations. They come from the client's signed
 * routes, so the nodes that are asked have no say in who they are.
 *
 * @param generations none if no routes have been proved, and then nobody's word counts
 */
public record DirectoryQuorum(List<List<Integer>> generations) {
    public List<Integer> members() {
        return generations.stream().flatMap(List::stream).distinct().toList();
    }

    public boolean isAmong(Collection<Integer> nodes) {
        return generations.stream()
                .anyMatch(voters -> voters.stream().filter(nodes::contains).count() >= Shards.majority(voters.size()));
    }

    /** The answer that a majority gave, if there is one. */
    public <T> Optional<T> agreed(Map<Integer, T> answers) {
        return answers.keySet().stream().collect(Collectors.groupingBy(answers::get)).entrySet().stream()
                .filter(same -> isAmong(same.getValue())).map(Map.Entry::getKey).findFirst();
    }
}
