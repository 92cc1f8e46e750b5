package dev.hawser.engine.archive;

import dev.hawser.engine.replicas.ShardSet;
import java.util.stream.Stream;

/** Each kind of work on the archive has a lane of its own, so that none waits for another. A job that holds a volume runs alone. */
final class Lanes {
    /** A member that waits for its base counts in no majority. */
    final Lane offers;
    /** Publishing the directory, and reading it back for a flush. */
    final Lane directory;
    /** Reads only this node's log, so that the lag is known while the store hangs. */
    final Lane lags;
    final Lane cuts;
    final Lane checks;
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
        trims = new Lane(set, Math.clamp((int) set.loop.settings.cores() / 2, 2, 4));
        readBacks = new Lane(set, 4);
        rebuilds = new Lane(set, 1, set.histories.underWay);
        scrubs = new Lane(set, 1);
        reserve = new Lane(set, 1);
        firstSearches = new Lane(set, 32);
        searches = new Lane(set, 8);
        leadersSearches = new Lane(set, 2);
    }

    void eachSecond() {
        Stream.of(offers, directory, lags, cuts, checks, trims, readBacks, rebuilds, scrubs, reserve, firstSearches,
                searches, leadersSearches)
                .forEach(Lane::tick);
    }
}
