package dev.hawser.engine.requests;

import dev.hawser.api.Cursor;
import dev.hawser.directory.Directory;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/**
 * Asks, for one survey, about the shards of a feed that this node cannot or may not search. A question has no stream and no filter, since
 * a node may learn no name from a shard that it does not hold. It waits for the answers.
 */
public final class DistantLags {
    public static final String CALL = "oldest-unread";
    public static final Duration PATIENCE = Duration.ofSeconds(3);
    /** In an answer, for a place that the node could not look at. */
    static final long UNKNOWN = -1;
    private static final int MOST_PLACES = 4096;
    private static final int TRIES = 3;

    /** A place in the feed of the question's tenant, or in that of all tenants. */
    record Place(int shard, boolean ofAll, Cursor.Place place) {}

    /** Its answer has, for each place, when the first event after it was appended. */
    record Question(String tenant, List<Place> places) {
        byte[] encode() {
            return new WireWriter().string(tenant)
                    .list(places, (each, to) -> each.place.write(to.number(each.shard).bool(each.ofAll))).toBytes();
        }

        static Question decode(byte[] body) {
            return WireReader.whole(body, in -> new Question(in.string(),
                    in.list(MOST_PLACES, from -> new Place(from.smallNumber(), from.bool(), Cursor.Place.read(from)))));
        }
    }

    private record Sent(int node, Question question, CompletableFuture<byte[]> reply) {}

    private final Directory directory;
    private final RandomGenerator random;
    private final BiFunction<Integer, byte[], CompletableFuture<byte[]>> call;
    private final Set<Integer> silent = new HashSet<>();

    DistantLags(Directory directory, RandomGenerator random,
            BiFunction<Integer, byte[], CompletableFuture<byte[]>> call) {
        this.directory = directory;
        this.random = random;
        this.call = call;
    }

    static byte[] encode(List<Long> answer) {
        return new WireWriter().list(answer, (millis, to) -> to.i64(millis)).toBytes();
    }

    private List<Integer> members(int shard) {
        return directory.topology().placement(shard).current();
    }

    /** Leaves out the places for which no answer came. */
    Map<Place, Long> ask(String tenant, Collection<Place> places) {
        List<Place> open = new ArrayList<>(places);
        // A node may run out of turns before a question's end.
        Collections.shuffle(open, random);
        Map<Place, Long> found = new HashMap<>();
        for (int turn = 0; turn < TRIES && !open.isEmpty(); turn++) {
            // All are sent before the first is waited for.
            questions(tenant, open, turn).entrySet().stream()
                    .map(each -> new Sent(each.getKey(), each.getValue(),
                            call.apply(each.getKey(), each.getValue().encode())))
                    .toList()
                    .forEach(sent -> take(sent, found));
            open.removeIf(found::containsKey);
        }
        return found;
    }

    private Map<Integer, Question> questions(String tenant, List<Place> open, int turn) {
        Map<Integer, Question> byNode = new HashMap<>();
        for (Place place : open) {
            List<Integer> members = members(place.shard).stream().filter(node -> !silent.contains(node)).sorted()
                    .toList();
            if (!members.isEmpty()) {
                List<Place> asked = byNode.computeIfAbsent(members.get(turn % members.size()),
                        _ -> new Question(tenant, new ArrayList<>())).places;
                if (asked.size() < MOST_PLACES) {
                    asked.add(place);
                }
            }
        }
        return byNode;
    }

    private void take(Sent sent, Map<Place, Long> found) {
        Question question = sent.question;
        try {
            List<Long> answer = sent.reply.thenApply(body -> WireReader.whole(body,
                    in -> in.list(question.places.size(), WireReader::i64))).join();
            for (int at = 0; at < answer.size(); at++) {
                if (answer.get(at) >= 0) {
                    found.put(question.places.get(at), answer.get(at));
                }
            }
        } catch (CompletionException downOrOld) {
            silent.add(sent.node);
        }
    }
}
