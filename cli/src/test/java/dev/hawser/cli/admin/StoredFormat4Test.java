package dev.hawser.cli.admin;

import dev.hawser.directory.Build;

/** The same kind of cluster, as the release of format 4 stored it. */
class StoredFormat4Test extends StoredLevel3Test {
    StoredFormat4Test() {
        folder = folder.resolveSibling("format-4");
    }

    @Override
    int level() {
        return Build.FOURTH_LEVEL;
    }
}
