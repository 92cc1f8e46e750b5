package dev.hawser.lab.torture.load;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.lab.torture.history.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stream of the workload, with what its writers remember of it. */
final class Account {
    final StreamName stream;
    final String key;
    final int shard;

    private long version;
    private @Nullable String token;
    private @Nullable String firstToken;
    private Request.@Nullable Append firstSaved;
    private Request.@Nullable Append lastSent;

    Account(StreamName stream, String key, int shard) {
        this.stream = stream;
        this.key = key;
        this.shard = shard;
    }

    /** An append that is then remembered as the last one sent. */
    synchronized Request.Append append(long expectedVersion, List<Event> events) {
        lastSent = new Request.Append(key, stream.tenant(), stream.name(), expectedVersion, events);
        return lastSent;
    }

    Request.Read read(long from, int limit, boolean backward, @Nullable String withToken) {
        return new Request.Read(key, stream.tenant(), stream.name(), from, limit, backward, withToken);
    }

    synchronized void learn(Request request, Reply reply) {
        if (reply instanceof Reply.Appended done) {
            if (firstSaved == null) {
                firstSaved = (Request.Append) request;
                firstToken = done.token();
            }
            learn(done.version(), done.token());
        } else if (reply instanceof Reply.Page page) {
            learn(page.head(), page.token());
        }
    }

    private void learn(long seenVersion, String seenToken) {
        if (seenVersion >= version) {
            version = seenVersion;
            token = seenToken;
        }
    }

    synchronized long version() {
        return version;
    }

    synchronized @Nullable String token() {
        return token;
    }

    synchronized @Nullable String firstToken() {
        return firstToken;
    }

    synchronized Request.@Nullable Append firstSaved() {
        return firstSaved;
    }

    synchronized Request.@Nullable Append lastSent() {
        return lastSent;
    }
}
