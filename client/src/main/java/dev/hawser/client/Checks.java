package dev.hawser.client;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.client.text.JsonText;
import dev.hawser.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses, before it is sent, a request that no node would take. One bad request must not cost a shared connection. */
final class Checks {
    private static final int TEXT_CHARS = 1024;
    private static final int CALL_BYTES = 3 << 20;
    /** Roughly what the objects around a request, or around one event, take. */
    private static final int OVERHEAD_BYTES = 256;

    private Checks() {}

    /** {@code parsed} says that the sender has itself parsed the events' JSON, as a node has that forwards HTTP. */
    static Reply.@Nullable Failure refusal(Request request, boolean parsed) {
        if (request.key().length() > TEXT_CHARS) {
            return Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "the key is too long to be a Hawser key");
        }
        String problem = null;
        if (request instanceof Request.Append append) {
            problem = name("tenant name", append.tenant());
            if (problem == null) {
                return refusal(append, Limits.check(append), parsed);
            }
        } else if (request instanceof Request.Batch batch) {
            problem = name("tenant name", batch.tenant());
            if (problem == null) {
                return Limits.check(batch);
            }
        } else if (request instanceof Request.Atomic atomic) {
            Reply.Failure refusal = Limits.check(atomic);
            if (refusal != null) {
                return refusal;
            }
            problem = name("tenant name", atomic.tenant());
            for (int i = 0; i < atomic.appends().size() && problem == null && !parsed; i++) {
                problem = jsonProblem(atomic.appends().get(i).events());
            }
        } else if (request instanceof Request.Erase erase) {
            problem = either(name("tenant name", erase.tenant()), name("stream name", erase.stream()));
        } else if (request instanceof Request.Read read) {
            if (read.token() != null && read.token().length() > TEXT_CHARS) {
                return Reply.Failure.of(ErrorCode.BAD_TOKEN, "the token is too long to be a commit token");
            }
            problem = either(either(name("tenant name", read.tenant()), name("stream name", read.stream())),
                    either(number("first version", read.from()), number("limit", read.limit())));
            problem = either(problem, name("event id", read.id()));
        } else if (request instanceof Request.Feed feed) {
            problem = either(either(name("tenant name", feed.tenant()), name("stream name", feed.stream())),
                    either(either(number("shard", feed.shard()), number("position", feed.after())),
                            either(number("limit", feed.limit()), number("wait", feed.waitMillis()))));
            problem = either(problem, either(feed.filter().problem(),
                    either(name("token", feed.token()), number("size", feed.mostBytes()))));
        } else if (request instanceof Request.Streams streams) {
            problem = either(either(name("tenant name", streams.tenant()), number("shard", streams.shard())),
                    Limits.listingProblem(streams.prefix(), streams.after(), streams.limit()));
        } else if (request instanceof Request.Usage usage) {
            problem = either(name("tenant name", usage.tenant()), number("shard", usage.shard()));
        } else if (request instanceof Request.History history) {
            problem = number("shard", history.shard());
        } else if (request instanceof Request.Locate locate) {
            problem = name("tenant name", locate.tenant());
        } else if (request instanceof Request.Call call) {
            if (call.body().length > CALL_BYTES) {
                return Reply.Failure.of(ErrorCode.TOO_LARGE,
                        "an operation takes at most " + CALL_BYTES + " bytes, and this one has " + call.body().length);
            }
            problem = name("operation", call.operation());
        }
        return problem == null ? null : Reply.Failure.of(ErrorCode.BAD_REQUEST, problem);
    }

    static Reply.@Nullable Failure refusalInBatch(Request.Append item, boolean parsed) {
        return refusal(item, Limits.checkInBatch(item), parsed);
    }

    private static Reply.@Nullable Failure refusal(Request.Append append, Reply.@Nullable Failure pastLimits,
            boolean parsed) {
        if (pastLimits != null) {
            return pastLimits;
        }
        String problem = either(append.expectedVersion() == Request.Append.ANY_VERSION
                ? null
                : number("expected version", append.expectedVersion()), parsed ? null : jsonProblem(append.events()));
        return problem == null ? null : Reply.Failure.of(ErrorCode.BAD_REQUEST, problem);
    }

    /** Checked here, as HTTP and the command do, because a node does not parse what comes to its client port. */
    static @Nullable String jsonProblem(List<Event> events) {
        for (Event event : events) {
            String problem = event.json() ? JsonText.problem(event.data()) : null;
            if (problem != null) {
                return "the event '" + event.id() + "' is not valid JSON: " + problem;
            }
            problem = event.hasMetadata() ? JsonText.objectProblem(event.metadata()) : null;
            if (problem != null) {
                return "the metadata of the event '" + event.id() + "' must be a JSON object: " + problem;
            }
        }
        return null;
    }

    /** The memory that a request which passed {@link #refusal} holds until it is answered. */
    static int bytes(Request request) {
        int bytes = 2 * OVERHEAD_BYTES;
        if (request instanceof Request.Append append) {
            bytes += bytes(append.events());
        } else if (request instanceof Request.Write write) {
            for (StreamAppend append : write.appends()) {
                bytes += OVERHEAD_BYTES + bytes(append.events());
            }
        } else if (request instanceof Request.Call call) {
            bytes += call.body().length;
        }
        return bytes;
    }

    private static int bytes(List<Event> events) {
        int bytes = 0;
        for (int i = 0; i < events.size(); i++) {
            bytes += OVERHEAD_BYTES + events.get(i).size();
        }
        return bytes;
    }

    private static @Nullable String name(String what, @Nullable String name) {
        return name == null ? null : Limits.nameProblem(what, name);
    }

    private static @Nullable String number(String what, long value) {
        return value >= 0 && value < WireReader.MAX_NUMBER ? null : "the " + what + " cannot be " + value;
    }

    private static @Nullable String either(@Nullable String first, @Nullable String second) {
        return first != null ? first : second;
    }
}
