package dev.hawser.cli.admin;

import dev.hawser.directory.Build;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The same kind of cluster, as the release of format 4 stored it. */
class StoredFormat4Test extends StoredLevel3Test {
    StoredFormat4Test() {
        folder = folder.resolveSibling("format-4");
    }

    @Override
    void start() throws Exception {
        startWithMovedArchive(cluster, archive(), NODES);
    }

    /** From level 4, restarted nodes wait for the store, which is no longer where the directory has it. */
    static void startWithMovedArchive(OperatedCluster cluster, Path archive, int... nodes) throws Exception {
        String vouch = "node vouch --without-archive "
                + IntStream.of(nodes).mapToObj(String::valueOf).collect(Collectors.joining(" "));
        cluster.start(nodes);
        cluster.awaitSaying(vouch);
        cluster.ok(vouch);
        cluster.awaitAtRest();
        cluster.ok("archive set " + archive);
    }

    @Override
    int level() {
        return Build.FOURTH_LEVEL;
    }
}
