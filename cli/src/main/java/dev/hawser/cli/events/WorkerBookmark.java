package dev.hawser.cli.events;

import dev.hawser.api.Reply;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.Worker;
import org.jspecify.annotations.Nullable;

/** A group's worker saves for itself, between batches. */
record WorkerBookmark(Worker worker) implements Bookmark {
    @Override
    public void delivered(FeedBatch batch, int event) {
        worker.handled(event);
    }

    @Override
    public Reply.@Nullable Failure trouble() {
        return worker.trouble();
    }

    @Override
    public void finish() {
        worker.close();
    }
}
