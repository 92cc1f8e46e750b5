package dev.hawser.lab.torture.load;

import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Positions;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import java.time.Duration;
import java.util.function.Supplier;

/** The only user of one named position: it loads it, and saves a reader's cursor at the version that it loaded. */
final class PositionKeeper {
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final Caller caller;
    private final FeedReader reader;
    private final Positions positions;
    private final String name;
    private volatile boolean stopped;

    /** The position is kept in the account's tenant. */
    PositionKeeper(Caller caller, Account home, FeedReader reader) {
        this.caller = caller;
        this.reader = reader;
        positions = Feeds.of(caller.client.withKey(home.key)).positions(home.stream.tenant());
        name = home.stream.tenant() + " " + caller.recorder.source();
    }

    void run() throws InterruptedException {
        FeedReader.Place saved = null;
        for (; !stopped; Thread.sleep(PAUSE)) {
            Line.Position loaded = load();
            FeedReader.Place place = reader.place();
            if (loaded.call().ok() && place != null
                    && record(true, new Positions.Saved(place.cursor(), loaded.version() + 1),
                            () -> positions.save(name, place.cursor(), loaded.version())).call().ok()) {
                if (saved != null && saved.events() < place.events()) {
                    rewind(saved.cursor());
                }
                saved = place;
            }
        }
    }

    /** Acts as a second reader that was paused while this one went on. */
    private void rewind(String cursor) {
        long start = caller.recorder.now();
        Reply.Failure failure = null;
        try {
            positions.save(name, cursor);
        } catch (HawserException refused) {
            failure = refused.failure();
        }
        caller.recorder.add(new Line.Rewind(caller.ended(start, Call.Via.CLIENT, 0, failure), name, cursor));
    }

    void stop() {
        stopped = true;
    }

    /** Once it has stopped, the last save must be there to load. */
    void audit() {
        Call call = load().call();
        if (!call.ok()) {
            caller.recorder.stuck("the position " + name + " cannot be loaded: " + call);
        }
    }

    private Line.Position load() {
        return record(false, new Positions.Saved(null, 0), () -> positions.load(name));
    }

    private Line.Position record(boolean saves, Positions.Saved meant, Supplier<Positions.Saved> request) {
        long start = caller.recorder.now();
        Positions.Saved result = meant;
        Reply.Failure failure = null;
        try {
            result = request.get();
        } catch (HawserException refused) {
            failure = refused.failure();
        }
        return caller.recorder.add(new Line.Position(caller.ended(start, Call.Via.CLIENT, 0, failure), name, saves,
                result.version(), result.cursor()));
    }
}
