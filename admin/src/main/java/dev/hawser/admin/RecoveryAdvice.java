package dev.hawser.admin;

import dev.hawser.directory.topology.SilentNodes;

/** What both {@code status} and a refused recovery say while too many nodes are silent. */
public final class RecoveryAdvice {
    private RecoveryAdvice() {}

    public static String of(SilentNodes silent) {
        return "there is no answer from " + Names.nodes(silent.nodes())
                + ", where a shard could be served after a move that the other nodes never saw. Start or reconnect "
                + (silent.nodes().size() == 1 ? "that node" : "at least " + silent.excess() + " of those nodes")
                + ". If a machine is gone, start its node from its bundle on another, at the same address and with an"
                + " empty data folder, or add `--gone N` to `hawser node vouch --accept-loss`";
    }
}
