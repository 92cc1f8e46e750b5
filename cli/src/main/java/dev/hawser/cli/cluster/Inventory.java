package dev.hawser.cli.cluster;

import static dev.hawser.cli.support.CsvFile.require;

import dev.hawser.api.Limits;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.CsvFile;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A CSV file with one row for each machine: {@code host}, {@code zone}, and optionally {@code nodes} and {@code port}. */
final class Inventory {
    private static final CsvFile CSV = new CsvFile("inventory", List.of("host", "zone"), List.of("nodes", "port"),
            true, CliException::failed);
    private static final int MOST_NODES_PER_HOST = 1000;

    private final List<NodeSpec> nodes = new ArrayList<>();
    private final Map<String, Long> lineOfAddress = new HashMap<>();
    private final Map<String, String> spellings = new HashMap<>();

    private Inventory() {}

    /** The nodes, numbered from 1 in the order of the rows. */
    static List<NodeSpec> read(Path file) throws IOException {
        Inventory inventory = new Inventory();
        CSV.read(file, inventory::addMachine);
        if (inventory.nodes.isEmpty()) {
            throw CliException.failed(file + " names no machine; it needs the header host,zone and a row for each");
        }
        return inventory.nodes;
    }

    private void addMachine(CsvFile.Row row) {
        String host = bracketed(row.text("host"));
        require(!host.isEmpty(), "the host is empty");
        require(host.matches("[A-Za-z0-9._-]+|\\[[0-9A-Fa-f.]*(:[0-9A-Fa-f.]*){2,}]"), "\"" + row.text("host")
                + "\" is not a host name or IP address; a port goes in the port column");
        String zone = row.text("zone");
        String problem = Limits.nameProblem("zone", zone);
        require(problem == null, String.valueOf(problem));
        require(zone.equals(Terminal.printable(zone)), "the zone has a line break or another control character");
        String first = spellings.computeIfAbsent(folded(zone), _ -> zone);
        require(zone.equals(first),
                "the zone \"" + zone + "\" is spelled \"" + first + "\" further up; use one spelling");
        int count = number(row, "nodes", 1, MOST_NODES_PER_HOST);
        int port = number(row, "port", Ports.USUAL_BASE, Ports.LAST + 1 - count * Ports.PER_NODE);
        for (int i = 0; i < count; i++) {
            NodeSpec node = Ports.node(nodes.size() + 1, zone, host, port + i * Ports.PER_NODE);
            for (String address : List.of(node.peer(), node.client(), node.http())) {
                Long earlier = lineOfAddress.putIfAbsent(address.toLowerCase(Locale.ROOT), row.line());
                require(earlier == null, address + " is already taken by line " + earlier);
            }
            nodes.add(node);
        }
    }

    /** Without what a slip of the keyboard changes: case, the width of letters, and punctuation or space at either end. */
    private static String folded(String zone) {
        return Normalizer.normalize(zone, Normalizer.Form.NFKC).toUpperCase(Locale.ROOT)
                .replaceAll("^[\\p{P}\\p{Z}]+|[\\p{P}\\p{Z}]+$", "");
    }

    /** The lines that make a node listen on another host than the one that others dial, if one is given. */
    static Map<String, String> listening(NodeSpec node, @Nullable String host) {
        if (host == null) {
            return Map.of();
        }
        NodeSpec own = Ports.node(node.id(), node.zone(), bracketed(host), Addresses.parse(node.peer()).getPort());
        return Map.of("listen-peer", own.peer(), "listen-client", own.client(), "listen-http", own.http());
    }

    private static String bracketed(String host) {
        return host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    }

    private static int number(CsvFile.Row row, String column, int absent, int most) {
        return row.text(column).isEmpty() ? absent : (int) row.number(column, 1, most);
    }
}
