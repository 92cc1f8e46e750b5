package dev.hawser.client.files;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code trust.root}: a cluster's id and its retirements. It holds no secret. A profile has the same settings
 * among its own.
 */
public record TrustRootFile(String cluster, Retirements retirements) {
    public static final String NAME = "trust.root";
    public static final List<String> SETTINGS = List.of("cluster", "directory-version", "authority-floor",
            "directory-generation", "routes-version", "shard-signers", "authority-key", "directory-members",
            "key-floor");

    private static final String REMARK = "#: ";
    private static final String REMOVED = "removed";

    public static TrustRootFile load(Path path) throws IOException {
        return read(path, new SettingsFile(path, "trust root", SETTINGS));
    }

    /** Reads the {@link #remarks} in the text of another file, or returns null if it has none. */
    public static @Nullable TrustRootFile ofRemarks(Path path, String text) throws IOException {
        String settings = text.lines().map(String::strip)
                .map(line -> line.startsWith(REMARK) ? line.substring(REMARK.length()) : "")
                .collect(Collectors.joining("\n"));
        return settings.isBlank() ? null : read(path, new SettingsFile(path, settings, "trust root", SETTINGS));
    }

    /** The same settings, as lines that readers of a PEM file pass over. */
    public String remarks() {
        return Stream.concat(Stream.of("cluster = " + cluster), lines(retirements).stream())
                .map(line -> REMARK + line + "\n").collect(Collectors.joining());
    }

    public static TrustRootFile read(Path path, SettingsFile file) throws IOException {
        String cluster = file.required("cluster", value -> hex(value, "a cluster id"));
        Retirements known = new Retirements(file.optional("directory-version", value -> number(value, 18), 0L),
                file.optional("authority-floor", value -> (int) number(value, 7), 0),
                table(file, "key-floor", rank -> rank.equals(REMOVED) ? KeyRank.NONE_VALID : number(rank, 18)),
                table(file, "authority-key", key -> hex(key, "a key")), table(file, "directory-members",
                        nodes -> Stream.of(nodes.split(" +")).map(node -> (int) number(node, 9)).toList()),
                file.optional("directory-generation", value -> (int) number(value, 9), 0),
                file.optional("routes-version", value -> number(value, 18), 0L),
                file.optional("shard-signers", value -> (int) number(value, 9), 0));
        // Floors alone would let a retired authority name a successor of its own, and retired members theirs.
        if (!known.equals(Retirements.NONE)
                && !(known.authorityKeys().containsKey(known.authorityFloor())
                        && known.directoryMembers().containsKey(0))) {
            throw new IOException(path + " is incomplete: it lacks \"authority-key = " + known.authorityFloor()
                    + " ...\" or \"directory-members = 0 ...\"");
        }
        return new TrustRootFile(cluster, known);
    }

    public byte[] bytes() {
        List<String> lines = new ArrayList<>(
                List.of("# A Hawser trust root, for `hawser verify --trust`. It holds no secret.",
                        "cluster = " + cluster));
        lines.addAll(lines(retirements));
        return (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** The settings that hold these retirements. */
    public static List<String> lines(Retirements known) {
        if (known.equals(Retirements.NONE)) {
            return List.of();
        }
        List<String> lines = new ArrayList<>(
                List.of("directory-version = " + known.version(), "authority-floor = " + known.authorityFloor(),
                        "directory-generation = " + known.directoryGeneration(),
                        "routes-version = " + known.routesVersion()));
        if (known.shardSigners() > 0) {
            lines.add("shard-signers = " + known.shardSigners());
        }
        new TreeMap<>(known.keyFloors()).forEach((node, floor) -> lines
                .add("key-floor = " + node + " " + (floor == KeyRank.NONE_VALID ? REMOVED : floor.toString())));
        // Last, since they are required: a file that is cut short is refused, and does not just know less.
        new TreeMap<>(known.authorityKeys()).forEach((epoch, key) -> lines.add("authority-key = " + epoch + " " + key));
        new TreeMap<>(known.directoryMembers()).forEach((generation, nodes) -> lines.add("directory-members = "
                + generation + " " + nodes.stream().map(String::valueOf).collect(Collectors.joining(" "))));
        return lines;
    }

    /** The lines of one setting, each a number and then its value. */
    private static <T> Map<Integer, T> table(SettingsFile file, String name, Function<String, T> parse)
            throws IOException {
        Map<Integer, T> table = new HashMap<>();
        file.all(name, line -> {
            String[] parts = line.split(" +", 2);
            if (parts.length < 2) {
                throw new IllegalArgumentException("expected a number and then its value");
            }
            if (table.put((int) number(parts[0], 9), parse.apply(parts[1])) != null) {
                throw new IllegalArgumentException(parts[0] + " is given twice");
            }
            return line;
        });
        return table;
    }

    private static long number(String text, int mostDigits) {
        if (!text.matches("[0-9]{1," + mostDigits + "}")) {
            throw new IllegalArgumentException("expected a number of at most " + mostDigits + " digits");
        }
        return Long.parseLong(text);
    }

    private static String hex(String text, String what) {
        if (!text.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException(what + " is 64 lower-case hex digits");
        }
        return text;
    }
}
