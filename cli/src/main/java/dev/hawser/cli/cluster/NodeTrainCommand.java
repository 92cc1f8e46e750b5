package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import java.util.Map;
import picocli.CommandLine.Command;

/** The launcher does the training, since the JVM takes its cache only at the start. This says how that went. */
@Command(description = "Make this machine's start-up cache under load, so that a node here warms up sooner. It takes a minute or two.")
public final class NodeTrainCommand extends HawserCommand {
    @Override
    protected void run() {
        String cache = System.getProperty("hawser.cache");
        if (cache == null) {
            throw CliException.failed("no start-up cache was made; unset HAWSER_NO_CACHE, or see the log in the folder"
                    + " 'cache' beside 'bin', or in ~/.cache/hawser");
        }
        print(Map.of("cache", cache), "Trained " + cache + ". Nodes use it from their next start.");
    }
}
