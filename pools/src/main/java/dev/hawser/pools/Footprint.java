package dev.hawser.pools;

import dev.hawser.api.EncodedEvents.Outline;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** About how much memory a request or a reply takes, decoded or encoded, whichever is more. */
public final class Footprint {
    /** A request's own objects, the callbacks that wait with it, and a short reply. */
    public static final int REQUEST_BYTES = 1024;
    private static final int ITEM_BYTES = 512;
    private static final int EVENT_BYTES = 256;
    private static final int USUAL_EVENT_BYTES = 2 << 10;
    private static final int FLOOR_BYTES = 32;
    private static final int HEAD_BYTES = 96;
    public static final int GAP_BYTES = 1024;
    public static final int ANCHOR_BYTES = 32;

    private Footprint() {}

    public static long of(Request request) {
        long bytes = REQUEST_BYTES + of(request.key());
        if (request instanceof Request.Append append) {
            bytes += of(append.tenant()) + of(append.stream()) + ofEvents(append.events());
        } else if (request instanceof Request.Write write) {
            bytes += of(write.tenant());
            for (StreamAppend append : write.appends()) {
                bytes += of(append);
            }
        } else if (request instanceof Request.Read read) {
            bytes += of(read.tenant()) + of(read.stream()) + of(read.token()) + of(read.id());
        } else if (request instanceof Request.Feed feed) {
            bytes += of(feed.tenant()) + of(feed.stream()) + of(feed.filter().prefix()) + of(feed.token());
        } else if (request instanceof Request.Streams streams) {
            bytes += of(streams.tenant()) + of(streams.prefix()) + of(streams.after());
        } else if (request instanceof Request.Locate locate) {
            bytes += of(locate.tenant());
        } else if (request instanceof Request.Call call) {
            bytes += of(call.operation()) + call.body().length;
        }
        return bytes;
    }

    /** One of several appends in a request. */
    public static long of(StreamAppend append) {
        return ITEM_BYTES + of(append.stream()) + ofEvents(append.events());
    }

    private static long ofEvents(List<Event> events) {
        long bytes = 0;
        for (int i = 0; i < events.size(); i++) {
            Outline event = Outline.of(events, i);
            bytes += ofEvent(event.id(), event.type(), event.size());
        }
        return bytes;
    }

    /** A guess at the page that another node will send. Nothing for a request that may wait long for its events. */
    public static long expectedReply(Request request) {
        int events = 0;
        if (request instanceof Request.Read read) {
            events = read.limit();
        } else if (request instanceof Request.Feed feed && feed.waitMillis() <= 1) {
            events = feed.limit();
        }
        return Math.min((long) events * USUAL_EVENT_BYTES, Limits.PAGE_BYTES);
    }

    /** Whether the reply may be large, but is one object for all who ask, which costs nothing until it is encoded. */
    public static boolean isShared(Reply reply) {
        return reply instanceof Reply.Routes || reply instanceof Reply.RoutesProof;
    }

    /** Only what was made for this caller. */
    public static long of(Reply reply) {
        if (reply instanceof Reply.Page page) {
            return of(page.events());
        }
        if (reply instanceof Reply.FeedPage page) {
            return of(page.events()) + (long) ANCHOR_BYTES * page.anchors().size()
                    + (long) GAP_BYTES * page.gaps().size();
        }
        if (reply instanceof Reply.Streams page) {
            return page.streams().stream().mapToLong(head -> HEAD_BYTES + of(head.name())).sum();
        }
        if (reply instanceof Reply.Confirmation confirmation) {
            return (long) FLOOR_BYTES * (confirmation.keys().size() + confirmation.generations().size());
        }
        return reply instanceof Reply.Result result ? result.body().length : 0;
    }

    public static long of(List<StoredEvent> events) {
        long bytes = 0;
        for (StoredEvent stored : events) {
            bytes += of(stored);
        }
        return bytes;
    }

    public static long of(StoredEvent stored) {
        Event event = stored.event();
        return of(stored.tenant()) + of(stored.stream()) + ofEvent(event.id(), event.type(), event.size());
    }

    private static long ofEvent(String id, String type, int size) {
        return EVENT_BYTES + of(id) + of(type) + size;
    }

    private static long of(@Nullable String text) {
        return text == null ? 0 : 2L * text.length();
    }
}
