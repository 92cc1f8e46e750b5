package dev.hawser.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Where a data folder keeps the events that recoveries gave up. */
public final class SetAsideFolder {
    private static final Pattern NAME = Pattern.compile("shard-([0-9]{1,9})-");

    private SetAsideFolder() {}

    public static Path in(Path data) {
        return data.resolve("set-aside");
    }

    /** A file of each shard that has any. One that a crash left unfinished counts. */
    public static Map<Integer, Path> byShard(Path data) throws IOException {
        Map<Integer, Path> found = new TreeMap<>();
        try (Stream<Path> files = Files.list(in(data))) {
            files.sorted().forEach(file -> {
                Matcher name = NAME.matcher(file.getFileName().toString());
                if (name.find()) {
                    found.putIfAbsent(Integer.parseInt(name.group(1)), file);
                }
            });
        } catch (NoSuchFileException none) {
            // Nothing was ever set aside.
        }
        return found;
    }
}
