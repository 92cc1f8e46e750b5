package dev.hawser.client;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps a long series of writes in one history of each shard, and of the directory: the one that it had when it was first asked. A restore or a
 * recovery begins another, which may lack the earlier writes. The later ones then get {@code lost_in_restore}, so that none
 * overtakes those that were lost. So they do once a shard has been put back to before one of them. Below level 5 it guards nothing. Applications get one with their {@link Importer}.
 */
public final class HistoryGuard {
    public static final Reply.Failure TOO_MANY_RESTARTS = Reply.Failure.of(ErrorCode.LOST_IN_RESTORE,
            "all of a shard's members have restarted " + ColdStart.MOST
                    + " times or more, and its log no longer shows whether it has kept the earlier writes; begin again");

    private static final int QUESTIONS_AT_ONCE = 16;
    private static final Reply.Failure BELOW_THE_LEVEL = Reply.Failure.of(ErrorCode.BEHIND,
            "a node is below level 5 again: it has yet to hear of the upgrade, or has been put back to before it");
    private static final Reply.Failure RESTARTED = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN,
            "all of a shard's members have restarted");

    private final BiConsumer<Request, Consumer<Reply>> sender;
    private final String key;
    private final boolean comparesMetadata;
    private final Map<Request, CompletableFuture<Reply>> underWay = new ConcurrentHashMap<>();
    private final Map<String, ShardRange> tenants = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> histories = new ConcurrentHashMap<>();
    private final Map<Integer, WrittenParts> written = new ConcurrentHashMap<>();
    private final AtomicInteger directory = new AtomicInteger(Anchor.UNKNOWN);

    /** For events whose JSON has been checked, and whose arrays nobody will change. See {@link Guard#comparesMetadata}. */
    public HistoryGuard(HawserClient client, boolean comparesMetadata) {
        this(client::sendParsed, client.key(), comparesMetadata);
    }

    /** For a server, which has its own way to the shards. */
    public HistoryGuard(BiConsumer<Request, Consumer<Reply>> sender, String key, boolean comparesMetadata) {
        this.sender = sender;
        this.key = key;
        this.comparesMetadata = comparesMetadata;
    }

    String key() {
        return key;
    }

    /** Asks those of the shards that have not answered before. The future fails with a {@link HawserException}. */
    public CompletableFuture<Void> learn(Collection<Integer> shards) {
        return inTurns(shards.stream().filter(shard -> !histories.containsKey(shard)).toList(), this::guardNow);
    }

    /** Asks every shard again that has answered before. The future fails as a write to it would. */
    public CompletableFuture<Void> confirm() {
        return inTurns(List.copyOf(histories.keySet()), this::guardNow);
    }

    /** In the order of their shards. */
    public List<Reliance> reliances() {
        return new TreeMap<>(written).entrySet().stream().flatMap(shard -> shard.getValue().parts().stream()
                .map(part -> new Reliance(shard.getKey(), histories.getOrDefault(shard.getKey(), Anchor.UNKNOWN),
                        part)))
                .toList();
    }

    /**
     * Takes over the {@link #reliances} of other guards. The future fails as a write would, if a shard has been put back to before one.
     * It passes over those of another history, which {@link #recovered} shows, and those of a shard that tells this key no length, since it cannot write there.
     */
    public CompletableFuture<Void> relyOn(List<Reliance> earlier) {
        return inTurns(earlier,
                each -> extend(each) ? CompletableFuture.completedFuture(0) : guardNow(each.shard()).thenAccept(now -> {
                    if (!now.guards()) {
                        throw HawserException.of(BELOW_THE_LEVEL);
                    } else if (now.last().through() > 0 && !extend(each)) {
                        WrittenParts.requireKept(each.shard(), each.part(), now);
                    }
                }));
    }

    private boolean extend(Reliance earlier) {
        WrittenParts parts = written.get(earlier.shard());
        return parts != null && (histories.getOrDefault(earlier.shard(), Anchor.UNKNOWN) != earlier.history()
                || parts.extend(earlier.part()));
    }

    /** The histories, by shard, of those that had already been restored or recovered when they first answered. */
    public SortedMap<Integer, Integer> recovered() {
        SortedMap<Integer, Integer> recovered = new TreeMap<>(histories);
        recovered.put(Shards.DIRECTORY, directory.get());
        recovered.values().removeAll(List.of(Anchor.UNKNOWN, Anchor.ORIGINAL));
        return recovered;
    }

    /** URL-safe text of what it has learnt, for {@link #resume}. It has about 10 characters for each shard. Take it after {@link #confirm}. */
    public String text() {
        WireWriter out = new WireWriter().number(Integer.toUnsignedLong(directory.get()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Reliance.write(reliances(), out).toBytes());
    }

    /** Goes on from another guard. Returns false if that is not the {@link #text} of one, and must then not be used. */
    public boolean resume(String text) {
        try {
            WireReader in = new WireReader(Base64.getUrlDecoder().decode(text));
            directory.set((int) in.number());
            for (Reliance each : Reliance.read(in)) {
                histories.put(each.shard(), each.history());
                written.computeIfAbsent(each.shard(), first -> new WrittenParts(each.part())).add(each.part());
            }
            return text().equals(text) && (histories.isEmpty() || directory.get() != Anchor.UNKNOWN);
        } catch (MalformedException | IllegalArgumentException e) {
            return false;
        }
    }

    private static <T> CompletableFuture<Void> inTurns(List<T> all, Function<T, CompletableFuture<?>> question) {
        CompletableFuture<?>[] queues = new CompletableFuture<?>[QUESTIONS_AT_ONCE];
        Arrays.fill(queues, CompletableFuture.completedFuture(0));
        for (int i = 0; i < all.size(); i++) {
            T each = all.get(i);
            queues[i % queues.length] = queues[i % queues.length].thenCompose(before -> question.apply(each));
        }
        return CompletableFuture.allOf(queues);
    }

    private CompletableFuture<Reply.History> guardNow(int shard) {
        return ask(new Request.History(key, shard)).thenApply(reply -> {
            Reply.History now = Reply.Failure.UNKNOWN_REQUEST.equals(reply)
                    ? new Reply.History(Anchor.UNKNOWN, Anchor.UNKNOWN, false)
                    : expect(Reply.History.class, reply);
            // A node that has yet to hear of level 5 offers no guard, and still names the history.
            int firstDirectory = directory
                    .updateAndGet(known -> known == Anchor.UNKNOWN && now.guards() ? now.directory() : known);
            int first = histories.merge(shard, now.guards() ? now.name() : Anchor.UNKNOWN,
                    (known, told) -> known == Anchor.UNKNOWN ? told : known);
            if (first != Anchor.UNKNOWN && first != now.name()) {
                throw HawserException.of(Reply.Failure.ofAnotherHistory(shard));
            } else if (first != Anchor.UNKNOWN && firstDirectory != now.directory()) {
                throw HawserException.of(Reply.Failure.ofAnotherDirectory());
            } else if (first == Anchor.UNKNOWN) {
                return now;
            } else if (!now.guards()) {
                throw HawserException.of(BELOW_THE_LEVEL);
            }
            written.computeIfAbsent(shard, unwritten -> new WrittenParts(now.last())).goOnIn(shard, now);
            return now;
        });
    }

    /** Sends appends that are each to another stream. A single one goes as a plain append, and is answered as one. */
    void send(Request.Batch batch, Consumer<Reply> onReply) {
        ShardRange known = tenants.get(batch.tenant());
        if (known == null) {
            then(ask(new Request.Locate(key, batch.tenant())).thenApply(reply -> expect(Reply.Located.class, reply)),
                    located -> {
                        tenants.put(batch.tenant(), located.shards());
                        send(batch, onReply);
                    }, onReply);
        } else if (batch.appends().size() == 1) {
            send(known.shardOf(batch.stream()), batch.item(0)::guarded, onReply);
        } else {
            Object turn = new Object();
            BatchParts.sendByShard(batch, known,
                    (part, onPart) -> send(known.shardOf(part.stream()), part::guarded, reply -> {
                        synchronized (turn) {
                            onPart.accept(reply);
                        }
                    }), onReply);
        }
    }

    private void send(int shard, Function<Guard, Request> guarded, Consumer<Reply> onReply) {
        WrittenParts parts = written.get(shard);
        if (parts != null) {
            Guard guard = new Guard(parts.guard(), directory.get(), comparesMetadata);
            sender.accept(guarded.apply(guard), reply -> take(shard, parts, guard, reply, onReply));
        } else if (histories.getOrDefault(shard, Anchor.ORIGINAL) == Anchor.UNKNOWN) {
            sender.accept(guarded.apply(Guard.NONE), onReply);
        } else {
            then(guardNow(shard), learnt -> send(shard, guarded, onReply), onReply);
        }
    }

    /** A restart of all of a shard's members ends a guard too. If it has lost nothing, the writes are sent again. */
    private void take(int shard, WrittenParts parts, Guard guard, Reply reply, Consumer<Reply> onReply) {
        List<Reply> results = reply instanceof Reply.Batch batch ? batch.results() : List.of(reply);
        results.forEach(result -> parts.note(guard, result));
        if (results.stream().noneMatch(HistoryGuard::isLoss)) {
            onReply.accept(reply);
        } else {
            then(guardNow(shard), renewed -> onReply.accept(RESTARTED),
                    failure -> onReply.accept(isLoss(failure) ? failure : RESTARTED));
        }
    }

    private static boolean isLoss(Reply reply) {
        return reply instanceof Reply.Failure failure && failure.code() == ErrorCode.LOST_IN_RESTORE;
    }

    /** Joins the same question, if that is under way. */
    private CompletableFuture<Reply> ask(Request question) {
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        CompletableFuture<Reply> earlier = underWay.putIfAbsent(question, answer);
        if (earlier != null) {
            return earlier;
        }
        try {
            sender.accept(question, reply -> {
                underWay.remove(question, answer);
                answer.complete(reply);
            });
        } catch (RuntimeException e) {
            underWay.remove(question, answer);
            answer.completeExceptionally(e);
        }
        return answer;
    }

    private static <R extends Reply> R expect(Class<R> type, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            throw HawserException.of(failure);
        }
        return type.cast(reply);
    }

    private static <T> void then(CompletableFuture<T> answer, Consumer<T> next, Consumer<Reply> onFailure) {
        var unused = answer.thenAccept(next).whenComplete((done, error) -> {
            if (error != null) {
                onFailure.accept(
                        error instanceof CompletionException && error.getCause() instanceof HawserException refusal
                                ? refusal.failure()
                                : Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, error.toString()));
            }
        });
    }
}
