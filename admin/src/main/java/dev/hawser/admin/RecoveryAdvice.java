package dev.hawser.admin;

import java.util.List;

/** What both {@code status} and a refused recovery say while nodes are silent. */
public final class RecoveryAdvice {
    private RecoveryAdvice() {}

    static String forRunning(List<Integer> nodes) {
        return "peers hear " + Names.nodes(nodes)
                + ", so mend the way from here, with `hawser node address` if need be";
    }

    /** For while the directory is down. */
    public static String of(List<Integer> silent) {
        return "there is no answer from " + Names.nodes(silent)
                + ", where a shard could be served after a move that the other nodes never saw. Start or reconnect "
                + (silent.size() == 1 ? "that node" : "those nodes")
                + ". If a machine is gone, start its node from its bundle on another, at the same address and with an"
                + " empty data folder, or add `--gone N` to `hawser node vouch --accept-loss`";
    }
}
