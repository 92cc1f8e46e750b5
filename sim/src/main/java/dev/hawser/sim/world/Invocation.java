package dev.hawser.sim.world;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One request, as whoever made it sees it. */
public class Invocation {
    public final Request request;
    public final long startedAt;
    private final Object callee;
    /** How far each shard was committed, anywhere, when the request was made. */
    private final int[] commits;
    private @Nullable Reply reply;

    public Invocation(World world, Object callee, Request request) {
        this.callee = callee;
        this.request = request;
        startedAt = world.scheduler.now();
        commits = world.history.commits();
    }

    /** A batch's appends, which the checks also see one by one. No other request has any. */
    public static List<Request.Append> itemsOf(Request request) {
        return request instanceof Request.Batch batch
                ? IntStream.range(0, batch.appends().size()).mapToObj(batch::item).toList()
                : List.of();
    }

    public static void answerItems(List<? extends Invocation> items, Reply whole) {
        for (int i = 0; i < items.size(); i++) {
            items.get(i).answer(whole instanceof Reply.Batch batch ? batch.results().get(i) : whole);
        }
    }

    public long committedBefore(int shard) {
        return commits[Shards.ordinal(shard)];
    }

    /** Null until there is one. */
    public @Nullable Reply reply() {
        return reply;
    }

    public void answer(Reply answer) {
        if (reply != null) {
            throw new Violation("one reply", this + " was answered twice");
        }
        reply = answer;
    }

    @Override
    public String toString() {
        return Words.of(request) + " at " + callee;
    }
}
