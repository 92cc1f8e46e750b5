package dev.hawser.cli.cluster;

import dev.hawser.api.Limits;
import dev.hawser.cli.CliException;
import dev.hawser.cli.Terminal;
import dev.hawser.directory.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A CSV file with one row for each machine: {@code host}, {@code zone}, and optionally {@code nodes} and {@code port}. */
final class Inventory {
    private static final List<String> COLUMNS = List.of("host", "zone", "nodes", "port");
    private static final int MOST_NODES_PER_HOST = 1000;

    private final Path file;
    private final List<NodeSpec> nodes = new ArrayList<>();
    private final Map<String, Long> lineOfAddress = new HashMap<>();
    private List<String> header = List.of();

    private Inventory(Path file) {
        this.file = file;
    }

    /** The nodes, numbered from 1 in the order of the rows. */
    static List<NodeSpec> read(Path file) throws IOException {
        Inventory inventory = new Inventory(file);
        String text = text(file);
        CSVFormat format = CSVFormat.DEFAULT.builder().setDelimiter(separator(text)).setCommentMarker('#')
                .setIgnoreSurroundingSpaces(true).get();
        try (CSVParser csv = CSVParser.parse(text, format)) {
            for (CSVRecord row : csv) {
                inventory.add(csv.getCurrentLineNumber(), row.stream().map(Inventory::tidy).toList());
            }
        } catch (UncheckedIOException e) {
            throw CliException.failed(file + " is not valid CSV: "
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
        if (inventory.nodes.isEmpty()) {
            throw CliException.failed(file + " names no machine; it needs the header host,zone and a row for each");
        }
        return inventory.nodes;
    }

    private static String text(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw CliException.failed(file + " is a folder, not an inventory");
        }
        try {
            return Files.readString(file).replace("\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw CliException.failed(file + " is not UTF-8 text; save it as CSV in UTF-8");
        }
    }

    /** Spreadsheets separate by comma, semicolon or tab, by locale. The header shows which. */
    private static char separator(String text) {
        String header = text.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).findFirst().orElse("");
        return header.contains(";") ? ';' : header.contains("\t") ? '\t' : ',';
    }

    /** Two spellings of one zone would let a majority be placed in it. */
    private static String tidy(String field) {
        return Normalizer.normalize(field, Normalizer.Form.NFC).replace('\u00a0', ' ').strip();
    }

    private void add(long line, List<String> fields) {
        if (fields.stream().allMatch(String::isEmpty)) {
            return;
        }
        try {
            if (header.isEmpty()) {
                setHeader(fields.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList());
            } else {
                addMachine(line, fields);
            }
        } catch (IllegalArgumentException e) {
            throw CliException.failed(file + ", line " + line + ": " + e.getMessage());
        }
    }

    private void setHeader(List<String> names) {
        require(names.contains("host") && names.contains("zone"),
                "the first row must be a header with the columns host and zone, and optionally nodes and port");
        for (String name : names) {
            // Other columns are the owner's remarks, unless one looks like a column that is missing.
            for (String column : COLUMNS) {
                require(names.contains(column) || !name.contains(column.substring(0, 4)),
                        "unknown column \"" + name + "\"; did you mean " + column + "?");
            }
            require(name.isEmpty() || Collections.frequency(names, name) == 1,
                    "the column " + name + " is there twice");
        }
        header = names;
    }

    private void addMachine(long line, List<String> fields) {
        for (int i = 0; i < fields.size(); i++) {
            require(fields.get(i).isEmpty() || (i < header.size() && !header.get(i).isEmpty()),
                    "\"" + fields.get(i) + "\" is under no column of the header");
        }
        require(!fields.stream().map(field -> field.toLowerCase(Locale.ROOT)).toList().equals(header),
                "the header is here a second time");
        String host = bracketed(field(fields, "host"));
        require(!host.isEmpty(), "the host is empty");
        require(host.matches("[A-Za-z0-9._-]+|\\[[0-9A-Fa-f.]*(:[0-9A-Fa-f.]*){2,}]"), "\"" + field(fields, "host")
                + "\" is not a host name or IP address; a port goes in the port column");
        String zone = field(fields, "zone");
        String problem = Limits.nameProblem("zone", zone);
        require(problem == null, String.valueOf(problem));
        require(zone.equals(Terminal.printable(zone)), "the zone has a line break or another control character");
        nodes.stream().map(NodeSpec::zone).filter(other -> other.equalsIgnoreCase(zone) && !other.equals(zone))
                .findFirst().ifPresent(other -> require(false,
                        "the zone \"" + zone + "\" is spelled \"" + other + "\" further up; use one spelling"));
        int count = number(fields, "nodes", 1, MOST_NODES_PER_HOST);
        int port = number(fields, "port", Ports.USUAL_BASE, Ports.LAST + 1 - count * Ports.PER_NODE);
        for (int i = 0; i < count; i++) {
            NodeSpec node = Ports.node(nodes.size() + 1, zone, host, port + i * Ports.PER_NODE);
            for (String address : List.of(node.peer(), node.client(), node.http())) {
                Long earlier = lineOfAddress.putIfAbsent(address.toLowerCase(Locale.ROOT), line);
                require(earlier == null, address + " is already taken by line " + earlier);
            }
            nodes.add(node);
        }
    }

    static String bracketed(String host) {
        return host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    }

    private String field(List<String> fields, String column) {
        int at = header.indexOf(column);
        return at >= 0 && at < fields.size() ? fields.get(at) : "";
    }

    private int number(List<String> fields, String column, int absent, int most) {
        String text = field(fields, column).replaceFirst("(?<=[0-9])\\.00?$", "");
        int value = text.isEmpty() ? absent : text.matches("[0-9]{1,6}") ? Integer.parseInt(text) : 0;
        require(value >= 1 && value <= most,
                column + " must be a whole number from 1 to " + most + ", not \"" + text + "\"");
        return value;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
