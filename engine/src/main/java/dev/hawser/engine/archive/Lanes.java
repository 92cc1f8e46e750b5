package dev.hawser.engine.archive;

import dev.hawser.archive.volume.Volume;
import dev.hawser.engine.loop.Settings;
import dev.hawser.engine.replicas.ShardSet;
import java.util.stream.Stream;

/** Each kind of work on the archive has a lane of its own, so that none waits for another. A job that holds a large volume runs alone. */
final class Lanes {
    private static final long SMALL_VOLUME_BYTES = 2 << 20;
    /** What a job on a small volume may hold while it merges tables. */
    private static final long SMALL_JOB_BYTES = 12 << 20;

    /** A member that waits for its base counts in no majority. */
    final Lane offers;
    /** Publishing the directory, and reading it back for a flush. */
    final Lane directory;
    /** Reads only this node's log, so that the lag is known while the store hangs. */
    final Lane lags;
    final Lane cuts;
    final Lane checks;
    /** These hold a small volume or none, and mostly wait for the store. An erasure waits for them. */
    final Lane smallCuts;
    final Lane smallChecks;
    final Lane trims;
    /** These may read days of log, which no trim must wait for. */
    final Lane readBacks;
    final Lane rebuilds;
    final Lane scrubs;
    final Lane reserve;
    /** Elections after a restart wait for these: first those of the shards that this node is to lead. */
    final Lane firstSearches;
    final Lane searches;
    final Lane leadersSearches;

    Lanes(ShardSet set) {
        offers = new Lane(set, 4);
        directory = new Lane(set, 2);
        lags = new Lane(set, 1);
        cuts = new Lane(set, 1, set.histories.underWay);
        checks = new Lane(set, 1);
        int width = Math.clamp(set.loop.settings.tailBytes() / SMALL_JOB_BYTES, 4, 16);
        smallCuts = cuts.beside(set, width);
        smallChecks = checks.beside(set, width);
        trims = new Lane(set, Math.clamp((int) set.loop.settings.cores() / 2, 2, 4));
        readBacks = new Lane(set, 4);
        rebuilds = new Lane(set, 1, set.histories.underWay);
        scrubs = new Lane(set, 1);
        reserve = new Lane(set, 1);
        firstSearches = new Lane(set, 32);
        searches = new Lane(set, 8);
        leadersSearches = new Lane(set, 2);
    }

    /** A node holds one volume that it cuts and one that it checks. */
    static long volumeBytes(Settings settings) {
        return Math.min(Volume.FULL_BYTES, settings.tailBytes() / 8);
    }

    static long smallVolumeBytes(Settings settings) {
        return Math.min(volumeBytes(settings), SMALL_VOLUME_BYTES);
    }

    void eachSecond() {
        Stream.of(offers, directory, lags, cuts, checks, smallCuts, smallChecks, trims, readBacks, rebuilds, scrubs,
                reserve, firstSearches,
                searches, leadersSearches)
                .forEach(Lane::tick);
    }
}
