package dev.hawser.lab.torture.load;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Call.Via;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ProofException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What honest users do: append, repeat, race each other, and read in every way. */
final class Jobs {
    private static final int MOST_HOPS = 3;

    private final Caller caller;
    private final AtomicLong serial = new AtomicLong();
    /** The node that last acknowledged for each shard. It keeps getting appends after it is deposed. */
    private final Map<Integer, Integer> leaders = new ConcurrentHashMap<>();

    Jobs(Caller caller) {
        this.caller = caller;
    }

    void run(Account account, SplittableRandom random) throws InterruptedException {
        int roll = random.nextInt(100);
        long expected = roll < 75 ? Request.Append.ANY_VERSION : account.version();
        write(account, account.append(expected, events(random)), random);
        int follow = random.nextInt(100);
        if (follow < 30) {
            read(account, account.read(0, 2, true, account.token()), random);
        } else if (follow < 65) {
            read(account, account.read(0, 2, true, null), random);
        } else if (follow < 70) {
            read(account, account.read(random.nextLong(account.version() + 3), 1 + random.nextInt(12),
                    random.nextBoolean(), random.nextBoolean() ? account.firstToken() : null), random);
        } else if (follow < 85) {
            // On a busy stream the last append is often still in flight.
            Request.Append earlier = follow < 80 ? account.lastSent() : account.firstSaved();
            if (earlier != null) {
                write(account, switch (random.nextInt(6)) {
                    case 0 -> withOtherContent(earlier);
                    case 1, 2 -> regrouped(earlier, random);
                    case 3 -> withOtherMetadata(earlier, random);
                    default -> earlier;
                }, random);
            }
        } else if (follow < 86) {
            receipt(account, random);
        }
    }

    List<Event> events(SplittableRandom random) {
        return events("", random);
    }

    List<Event> events(String idPrefix, SplittableRandom random) {
        List<Event> events = new ArrayList<>();
        for (int count = random.nextInt(8) == 0 ? 2 + random.nextInt(3) : 1; count > 0; count--) {
            String id = idPrefix + Integer.toString(caller.recorder.source(), 36) + "-" + serial.incrementAndGet();
            if (random.nextBoolean()) {
                events.add(Event.json(id, "Counted", Long.toString(random.nextLong())).withMetadata(metadata(random)));
            } else {
                byte[] data = new byte[random.nextInt(random.nextInt(500) == 0 ? 100_000 : 1000)];
                random.nextBytes(data);
                events.add(Event.binary(id, "Stored", data).withMetadata(metadata(random)));
            }
        }
        return events;
    }

    /** It has no spacing, so that a JSON tree keeps it byte for byte. */
    private static @Nullable String metadata(SplittableRandom random) {
        return random.nextBoolean() ? null : "{\"trace\":\"é" + random.nextLong() + "\"}";
    }

    private static Request.Append withOtherMetadata(Request.Append append, SplittableRandom random) {
        return new Request.Append(append.key(), append.tenant(), append.stream(), append.expectedVersion(),
                append.events().stream().map(event -> event.withMetadata(metadata(random))).toList());
    }

    /** Some of the same events, as a restarted outbox sends them: often with new ones after, and rarely out of order. */
    private Request.Append regrouped(Request.Append append, SplittableRandom random) {
        int size = append.events().size();
        int from = random.nextInt(4) == 0 ? random.nextInt(size) : 0;
        List<Event> events = new ArrayList<>(append.events().subList(from, random.nextInt(from, size) + 1));
        if (random.nextBoolean()) {
            events.addAll(events(random));
        }
        long expected = append.expectedVersion();
        return new Request.Append(append.key(), append.tenant(), append.stream(),
                expected == Request.Append.ANY_VERSION ? expected : expected + from,
                random.nextInt(10) == 0 ? events.reversed() : events);
    }

    private static Request.Append withOtherContent(Request.Append append) {
        return new Request.Append(append.key(), append.tenant(), append.stream(), Request.Append.ANY_VERSION,
                append.events().stream().map(event -> Event.json(event.id(), "Changed", "0")).toList());
    }

    private void write(Account account, Request.Append append, SplittableRandom random) throws InterruptedException {
        Via via = via(random);
        int node = caller.anyNode(random);
        if (via == Via.DIRECT && random.nextBoolean()) {
            node = leaders.getOrDefault(account.shard, node);
        }
        Caller.Answer answer = caller.append(via, node, append);
        for (int hop = 1; hop < MOST_HOPS && hint(answer) != 0; hop++) {
            answer = caller.append(via, hint(answer), append);
        }
        if (via == Via.DIRECT && answer.call().ok()) {
            leaders.put(account.shard, answer.call().node());
        }
        // The rest are abandoned, so that a refusal has to stay true and an unknown outcome stays open.
        if (via != Via.CLIENT && answer.call().failedWith(ErrorCode.OUTCOME_UNKNOWN) && random.nextBoolean()) {
            answer = caller.append(Via.CLIENT, 0, append);
        }
        account.learn(append, answer.reply());
    }

    private void read(Account account, Request.Read read, SplittableRandom random) throws InterruptedException {
        Via via = via(random);
        Caller.Answer answer = caller.read(via, caller.anyNode(random), read);
        if (hint(answer) != 0) {
            answer = caller.read(via, hint(answer), read);
        }
        account.learn(read, answer.reply());
    }

    private int hint(Caller.Answer answer) {
        return answer.call().via() == Via.DIRECT && answer.reply() instanceof Reply.Failure failure
                && failure.code() == ErrorCode.MISROUTED && caller.knows(failure.tryNode()) ? failure.tryNode() : 0;
    }

    static Via via(SplittableRandom random) {
        int roll = random.nextInt(100);
        return roll < 50 ? Via.CLIENT : roll < 94 ? Via.DIRECT : Via.HTTP;
    }

    /** Asks for a receipt for any event, old or new. One that is refused proves nothing, and is not recorded. */
    private void receipt(Account account, SplittableRandom random) {
        if (account.version() > 0 && random.nextBoolean()) {
            receipt(account, 1 + random.nextLong(account.version()), TrustRoot.of(Hash.parse(caller.client.cluster())));
        }
    }

    /** Records the receipt, and whether it verifies. Returns why the cluster refused, or null. */
    @Nullable
    String receipt(Account account, long version, TrustRoot root) {
        long start = caller.recorder.now();
        String text;
        try {
            text = caller.client.withKey(account.key).receipt(account.stream.tenant(), account.stream.name(), version);
        } catch (HawserException refused) {
            return String.valueOf(refused.getMessage());
        }
        Call call = caller.ended(start, Via.CLIENT, 0, null);
        Receipt receipt = ReceiptJson.decode(text.getBytes(StandardCharsets.UTF_8));
        String problem = null;
        try {
            receipt.verify(root);
        } catch (ProofException e) {
            problem = e.getMessage();
        }
        caller.recorder.add(new Line.Receipt(call, account.stream, Seen.of(new StoredEvent(receipt.tenant(),
                receipt.stream(), receipt.version(), receipt.body().position().index(), 0, receipt.event()),
                account.stream), problem));
        return null;
    }
}
