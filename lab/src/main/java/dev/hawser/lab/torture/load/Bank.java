package dev.hawser.lab.torture.load;

import dev.hawser.admin.Provisioning;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.cli.admin.Admin;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A tenant of its own, whose tellers race to move money with atomic appends. A key delimiter keeps each branch on one shard. */
final class Bank {
    static final int TELLERS = 4;

    private static final int BRANCHES = 3;
    private static final int ACCOUNTS = 3;
    private static final int MOST_SHARDS = 4;
    /** The tellers all begin at multiples of this, so that they collide. */
    private static final long ROUND_MILLIS = 200;

    private final Caller caller;
    private final Provisioning.NewTenant tenant;
    private final AtomicLong transfers = new AtomicLong();
    /** By shard, the index that the follower has reached. */
    private final Map<Integer, Long> followed = new ConcurrentHashMap<>();

    Bank(Caller caller, Admin admin) throws InterruptedException {
        this.caller = caller;
        tenant = admin.provisioning()
                .createTenants(
                        List.of(new Provisioning.TenantSpec("bank-" + Integer.toString(caller.recorder.source(), 36),
                                Math.min(MOST_SHARDS, admin.directory().topology().shardCount()), 0, "/")))
                .getFirst();
    }

    /** Waits for the next round, and makes one transfer. Some are sent again after they succeed. */
    void transfer(RandomGenerator random) throws InterruptedException {
        Thread.sleep(ROUND_MILLIS - System.currentTimeMillis() % ROUND_MILLIS);
        String branch = "branch-" + random.nextInt(BRANCHES) + "/";
        int payer = random.nextInt(ACCOUNTS);
        long amount = random.nextLong(1, 1000);
        Line.Leg debit = nextLeg(branch + payer, -amount);
        Line.Leg credit = nextLeg(branch + (payer + random.nextInt(1, ACCOUNTS)) % ACCOUNTS, amount);
        if (debit == null || credit == null) {
            return;
        }

        String id = "t" + transfers.incrementAndGet();
        Request request = new Request.Atomic(tenant.key(), tenant.tenant(),
                List.of(part(id, debit, credit), part(id, credit, debit)));
        do {
            Caller.Answer answer = caller.ask(Call.Via.CLIENT, 0, request);
            Reply.Atomic done = answer.reply() instanceof Reply.Atomic reply ? reply : null;
            caller.recorder.add(new Line.Transfer(answer.call(), tenant.tenant(), id, List.of(debit, credit),
                    done == null ? List.of() : done.versions(), answer.reply().duplicate(),
                    done == null ? null : done.token()));
        } while (random.nextInt(4) == 0);
    }

    private static StreamAppend part(String id, Line.Leg own, Line.Leg other) {
        return new StreamAppend(own.stream(), own.version() - 1, List.of(Event.binary(id, "Moved",
                (own.amount() + " " + own.balance() + " " + other.stream() + " " + other.version())
                        .getBytes(StandardCharsets.UTF_8))));
    }

    private static Line.Leg legOf(StoredEvent stored) {
        String[] words = stored.event().text().split(" ", -1);
        return new Line.Leg(stored.stream(), stored.version(), Long.parseLong(words[0]), Long.parseLong(words[1]));
    }

    /** Returns null if the account cannot be read. */
    private Line.@Nullable Leg nextLeg(String stream, long amount) throws InterruptedException {
        if (!(readNewest(stream, null).reply() instanceof Reply.Page page)) {
            return null;
        } else if (page.events().isEmpty()) {
            return new Line.Leg(stream, 1, amount, amount);
        }
        Line.Leg last = legOf(page.events().getFirst());
        String[] words = page.events().getFirst().event().text().split(" ", -1);
        Caller.Answer other = readNewest(words[2], page.token());
        if (other.reply() instanceof Reply.Page seen) {
            caller.recorder.add(new Line.Counterpart(other.call(), words[2], Long.parseLong(words[3]), seen.head()));
        }
        return new Line.Leg(stream, last.version() + 1, amount, last.balance() + amount);
    }

    private Caller.Answer readNewest(String stream, @Nullable String token) throws InterruptedException {
        return caller.ask(Call.Via.CLIENT, 0,
                new Request.Read(tenant.key(), tenant.tenant(), stream, 0, 1, true, token));
    }

    /** Reads what is new, after a pause. */
    void follow() throws InterruptedException {
        Thread.sleep(ROUND_MILLIS);
        try {
            read(caller.client, "follower", followed);
        } catch (HawserException failure) {
            if (!failure.code().isPassing()) {
                throw failure;
            }
        }
    }

    /** Once the tellers and the follower have stopped. */
    void audit(Duration patience) {
        close(caller.client.withTimeout(patience), "follower", followed);
    }

    /** Reads all the books again, from a cluster that was restored or put back after {@link #audit}. */
    void auditAgain(HawserClient restored) {
        close(restored, "after the restore", new HashMap<>());
    }

    private void close(HawserClient client, String reader, Map<Integer, Long> reached) {
        try {
            read(client, reader, reached);
            caller.recorder.add(new Line.Closed(tenant.tenant(), reader));
        } catch (HawserException failure) {
            caller.recorder.stuck("the books of " + tenant.tenant() + " cannot be read: " + failure.getMessage());
        }
    }

    private void read(HawserClient client, String reader, Map<Integer, Long> reached) {
        for (int shard : tenant.shards().shards()) {
            Reply.FeedPage page;
            do {
                // An odd limit would cut a transfer in two, if a page could.
                page = client.withKey(tenant.key()).feed(tenant.tenant(), null, shard, reached.getOrDefault(shard, 0L),
                        99, Duration.ZERO);
                page.events().stream()
                        .collect(Collectors.groupingBy(StoredEvent::index, TreeMap::new, Collectors.toList())).values()
                        .forEach(append -> caller.recorder.add(new Line.Posted(tenant.tenant(), reader,
                                append.getFirst().event().id(), append.stream().map(Bank::legOf).toList())));
                reached.put(shard, page.through());
            } while (page.more());
        }
    }
}
