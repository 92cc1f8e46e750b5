package dev.hawser.cli.admin;

import dev.hawser.admin.Enforcement;
import dev.hawser.directory.records.Change;
import picocli.CommandLine.Option;

/** A command whose order takes a right away, and so is done only when every node has it or has stopped serving. */
abstract class EnforcedCommand extends AdminCommand {
    @Option(names = "--no-wait", description = "Do not wait for nodes that do not answer; name them.")
    private boolean noWait;

    final Enforcement enforce(Admin admin, Change change) throws InterruptedException {
        Enforcement reached = admin.provisioning().enforce(change, !noWait, terminal()::progress);
        if (!reached.isComplete()) {
            fallShort();
        }
        return reached;
    }

    /** The order does not hold everywhere. */
    final void fallShort() {
        if (!noWait) {
            exitFailed();
        }
    }
}
