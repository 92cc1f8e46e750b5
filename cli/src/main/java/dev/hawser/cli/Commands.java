package dev.hawser.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The command tree. A path of two words puts the command under that noun. */
final class Commands {
    record Route(String path, Class<? extends HawserCommand> command) {
        List<String> words() {
            return List.of(path.split(" "));
        }
    }

    static final Map<String, String> NOUNS = Map.of(
            "cluster", "Run a cluster on this machine, or prepare one for real machines.",
            "node", "Run a node, or change the cluster's membership.",
            "tenant", "Manage tenants.",
            "credential", "Manage credentials.",
            "keys", "Rotate keys.",
            "shards", "Change where shards live.");

    private Commands() {}

    /** Every command, in the order that the help lists them. */
    static List<Route> all() {
        List<Route> routes = new ArrayList<>();
        // Clusters

        // Events

        // Administration

        // Proofs

        // Measurement

        // Faults
        return routes;
    }
}
