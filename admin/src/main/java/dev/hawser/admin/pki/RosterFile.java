package dev.hawser.admin.pki;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The {@link Roster} in the authority's folder. It is named for the cluster, so every profile there finds the same one. */
public record RosterFile(Path path) {
    public static RosterFile beside(Path secrets, Hash cluster) {
        return new RosterFile(secrets.resolveSibling("cluster-" + cluster.toString().substring(0, 8) + ".roster"));
    }

    /** Empty if there is no file. */
    public Roster load() throws IOException {
        if (Files.notExists(path)) {
            return Roster.EMPTY;
        }
        SettingsFile file = new SettingsFile(path, "roster",
                List.of("node", "admission", "departure", "given-up", "fewest-members"));
        var _ = file.required("fewest-members", Integer::valueOf);
        return new Roster(Set.copyOf(file.all("node", Integer::valueOf)),
                new NodeOrders(orders(file, "admission"), orders(file, "departure"), orders(file, "given-up")));
    }

    private static Set<Id128> orders(SettingsFile file, String name) throws IOException {
        return Set.copyOf(file.all(name, RosterFile::order));
    }

    private static Id128 order(String hex) {
        if (hex.length() != 32) {
            throw new IllegalArgumentException("it takes an order's id, of 32 hexadecimal digits");
        }
        return new Id128(HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
    }

    private static String lines(String name, Set<Id128> orders) {
        return orders.stream().map(id -> "%s = %016x%016x\n".formatted(name, id.high(), id.low())).sorted()
                .collect(Collectors.joining());
    }

    /** The required line comes last, so a copy that was cut short is refused. Its value has the release before wait for every node too. Callers take turns. */
    public Roster add(Roster entries) throws IOException {
        Roster roster = load().plus(entries);
        StringBuilder text = new StringBuilder("# A recovery needs this file. Keep it with the authority file.\n");
        new TreeSet<>(roster.nodes()).forEach(node -> text.append("node = " + node + "\n"));
        text.append(lines("admission", roster.orders().admissions()))
                .append(lines("departure", roster.orders().departures()))
                .append(lines("given-up", roster.orders().givenUp()));
        PrivateFiles.replace(path, text + "fewest-members = 1\n");
        return roster;
    }
}
