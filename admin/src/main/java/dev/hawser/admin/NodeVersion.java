package dev.hawser.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What a node runs.
 *
 * @param release for people; at most 64 characters
 * @param newestLevel the highest level that its build knows
 * @param level the cluster's, by its copy of the directory
 */
public record NodeVersion(String release, int newestLevel, int level) {
    void write(WireWriter out) {
        out.string(release).number(newestLevel).number(level);
    }

    static NodeVersion read(WireReader in) {
        NodeVersion version = new NodeVersion(in.string(), in.smallNumber(), in.smallNumber());
        WireReader.require(version.release.matches("[\\w.+-]{1,64}"), "bad version");
        return version;
    }
}
