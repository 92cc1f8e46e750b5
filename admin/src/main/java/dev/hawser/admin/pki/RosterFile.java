package dev.hawser.admin.pki;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.directory.topology.Roster;
import dev.hawser.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
        SettingsFile file = new SettingsFile(path, "roster", List.of("node", "departure", "fewest-members"));
        return new Roster(Set.copyOf(file.all("node", Integer::valueOf)),
                file.all("departure", RosterFile::departure).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)),
                file.required("fewest-members", Integer::valueOf));
    }

    private static Map.Entry<Integer, Long> departure(String value) {
        String[] words = value.split(" +", -1);
        if (words.length != 2) {
            throw new IllegalArgumentException("it takes a node and a directory version");
        }
        return Map.entry(Integer.valueOf(words[0]), Long.valueOf(words[1]));
    }

    /** The required line comes last, so a copy that was cut short is refused. Callers take turns. */
    public Roster add(Roster entries) throws IOException {
        Roster roster = load().plus(entries);
        StringBuilder text = new StringBuilder("# A recovery needs this file. Keep it with the authority file.\n");
        new TreeSet<>(roster.nodes()).forEach(node -> text.append("node = " + node + "\n"));
        new TreeMap<>(roster.departures())
                .forEach((node, since) -> text.append("departure = " + node + " " + since + "\n"));
        PrivateFiles.replace(path, text + "fewest-members = " + roster.fewestMembers() + "\n");
        return roster;
    }
}
