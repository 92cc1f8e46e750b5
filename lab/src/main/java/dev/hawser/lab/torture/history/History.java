package dev.hawser.lab.torture.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.hawser.api.ShardRange;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lines of one or more history files, each of which holds one JSON object a line. */
public record History(List<Line> lines) {
    static final ObjectMapper FORMAT = Json.MAPPER.copy().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

    static {
        Stream.of(Line.class.getPermittedSubclasses()).forEach(FORMAT::registerSubtypes);
    }

    public static History read(List<Path> files) throws IOException {
        ObjectReader parser = FORMAT.readerFor(Line.class);
        List<Line> lines = new ArrayList<>();
        for (Path file : files) {
            try (BufferedReader in = Files.newBufferedReader(file)) {
                int number = 0;
                for (String text; (text = in.readLine()) != null;) {
                    number++;
                    try {
                        if (!text.isBlank()) {
                            lines.add(parser.readValue(text.startsWith("\uFEFF") ? text.substring(1) : text));
                        }
                    } catch (JsonProcessingException e) {
                        throw CliException.failed(
                                file + ", line " + number + " is not part of a history: " + e.getOriginalMessage());
                    }
                }
            }
        }
        return new History(lines);
    }

    public <T extends Line> List<T> all(Class<T> type) {
        return lines.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Whether every load process went on to the end of its audit. */
    public boolean finished() {
        return !all(Line.End.class).isEmpty() && all(Line.Start.class).size() == all(Line.End.class).size();
    }

    public Map<String, ShardRange> tenants() {
        return all(Line.Tenant.class).stream()
                .collect(Collectors.toMap(Line.Tenant::name, Line.Tenant::shards, (one, _) -> one));
    }
}
