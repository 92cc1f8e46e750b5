package dev.hawser.cli.support;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows for people. */
public final class Table {
    private Table() {}

    /** A blank line, the heading and the rows, in columns as wide as their content. */
    public static List<String> of(String heading, List<List<Object>> rows) {
        List<List<Object>> all = Stream
                .concat(Stream.of(List.<Object>copyOf(List.of(heading.split(" ")))), rows.stream()).toList();
        String format = IntStream.range(0, all.getFirst().size())
                .map(column -> all.stream().mapToInt(row -> row.get(column).toString().length()).max().orElse(1))
                .mapToObj(width -> "%-" + width + "s").collect(Collectors.joining("  "));
        return Stream.concat(Stream.of(""), all.stream().map(row -> format.formatted(row.toArray()).stripTrailing()))
                .toList();
    }
}
