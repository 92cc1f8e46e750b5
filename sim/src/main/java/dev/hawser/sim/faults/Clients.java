package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Batches;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Transfers;
import dev.hawser.sim.world.Watcher;
import dev.hawser.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tenants that append, retry, read and follow feeds at any node, and now and then try what they may not. */
public final class Clients implements Watcher {
    private static final List<String> STREAMS = List.of("cart", "ledger", "audit");
    private static final int MAX_ATTEMPTS = 4;
    private static final int VOLLEY_STREAMS = 12;

    private static final class Account {
        final String tenant;
        final List<String> tokens = new ArrayList<>();
        final List<Request.Append> appends = new ArrayList<>();
        final List<Request.Atomic> transfers = new ArrayList<>();
        final Map<String, Long> versions = new HashMap<>();
        String key;

        Account(String tenant, String key) {
            this.tenant = tenant;
            this.key = key;
        }
    }

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Account> revoked = new ArrayList<>();
    private final Batches batches;
    private final int largestEvent;
    private final Transfers transfers;
    private int tenants;
    private int events;
    private boolean stopped;

    public Clients(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
        batches = new Batches(world, "b");
        transfers = new Transfers(world, "t");
        // Large events are slow to simulate, and the only way to make a catch-up take several messages.
        largestEvent = dice.oneIn(40) ? 250_000 : 2000;
        world.watch(this);
    }

    public void addTenant() {
        String name = "tenant-" + ++tenants;
        operator.createKeyedTenant(name, 1 + dice.nextInt(world.shape.shards()),
                key -> accounts.add(new Account(name, key)));
    }

    /** Gives a tenant a new credential and revokes its old one, which it then goes on trying. */
    public void replaceCredential() {
        if (!accounts.isEmpty()) {
            Account account = dice.pick(accounts);
            operator.issueCredential(List.of(), account.tenant, key -> {
                revoked.add(new Account(account.tenant, account.key));
                operator.revokeCredential(account.key);
                account.key = key;
            });
        }
    }

    public void freezeATenant() {
        if (!accounts.isEmpty()) {
            operator.freezeFor(dice.pick(accounts).tenant, dice.spread(100 * MILLI, 3 * SECOND));
        }
    }

    /** Sends requests, about {@code gapNanos} apart, until {@link #stop}. */
    public void start(long gapNanos) {
        if (!stopped) {
            if (dice.oneIn(8)) {
                int shard = dice.nextInt(world.shape.shards());
                world.network.running().stream().filter(boot -> boot.leads(shard)).findFirst()
                        .ifPresent(leader -> volley(leader, world.shape.linkNanos()));
            } else {
                burst(null);
            }
            world.scheduler.after(dice.nextLong(2 * gapNanos), () -> start(gapNanos));
        }
    }

    /** Begins again after {@link #stop}, with all that the tenants remember. */
    public void resume(long gapNanos) {
        stopped = false;
        start(gapNanos);
    }

    /** Their old tokens and appends stay, to be tried on the restored cluster. */
    @Override
    public void restored() {
        accounts.removeIf(account -> world.history.directory().tenant(account.tenant) == null);
        revoked.clear();
    }

    public void stop() {
        stopped = true;
    }

    /** Sends one request or several at once; to {@code first}, if it is given, before any hint is followed. */
    public void burst(@Nullable Boot first) {
        for (int left = dice.oneIn(6) ? dice.nextInt(2, 7) : 1; left > 0 && !accounts.isEmpty(); left--) {
            Account account = !revoked.isEmpty() && dice.oneIn(8) ? dice.pick(revoked) : dice.pick(accounts);
            Request request = nextRequest(account);
            send(account, request, first != null ? first : anyNode(), 1);
            if (dice.oneIn(4)) {
                transfer(account);
            }
        }
    }

    /** Sends a few transfers at once, most of them straight to their leader. Some repeat an earlier one, whole or in part. */
    private void transfer(Account account) {
        for (int left = dice.among(1, 2, 3); left > 0; left--) {
            Request.Atomic transfer = account.transfers.isEmpty() || !dice.oneIn(3)
                    ? transfers.next(account.key, account.tenant)
                    : dice.oneIn(2) ? account.transfers.getLast() : dice.pick(account.transfers);
            if (dice.oneIn(4)) {
                transfer = transfers.overlapping(transfer,
                        account.appends.isEmpty() ? null : account.appends.getLast());
            }
            account.transfers.add(transfer);
            int shard = range(account.tenant).shardOf(transfer.stream());
            send(account, transfer, world.network.running().stream().filter(boot -> boot.leads(shard) && !dice.oneIn(8))
                    .findFirst().orElseGet(this::anyNode), 1);
        }
    }

    /** A block that is made while a member catches up on some of its shards has entries to skip and to exclude. */
    @Override
    public void arriving(Boot boot, Message message) {
        if (!stopped && message instanceof Message.Ack ack && ack.resendAfter() >= 0 && dice.oneIn(4)) {
            volley(boot, 0);
        }
    }

    /** Appends at one moment to streams of every shard that one node leads, so that its blocks have many entries. */
    private void volley(Boot leader, long delayNanos) {
        for (Account account : accounts) {
            for (int n = 0; n < VOLLEY_STREAMS; n++) {
                String stream = n < STREAMS.size() ? STREAMS.get(n) : "item-" + n;
                if (leader.leads(range(account.tenant).shardOf(stream)) && dice.oneIn(2)) {
                    Request request = append(account, stream, Request.Append.ANY_VERSION);
                    world.call(leader, request, delayNanos,
                            reply -> onReply(account, request, reply, MAX_ATTEMPTS));
                }
            }
        }
    }

    private Request nextRequest(Account account) {
        String stream = dice.pick(STREAMS);
        return switch (dice.nextInt(20)) {
            case 17, 18 -> batches.next(account.key, account.tenant, STREAMS, account.appends);
            case 19 -> findEvent(account);
            case 0, 1, 2, 3, 4 -> append(account, stream, Request.Append.ANY_VERSION);
            case 5, 6 -> append(account, stream, account.versions.getOrDefault(stream, 0L));
            case 7, 8 -> account.appends.isEmpty() ? read(account.key, account, stream, null) : repeat(account);
            case 9, 10, 15 -> read(account.key, account, stream, null);
            case 11, 12 -> read(account.key, account, stream, recentToken(account));
            case 13, 14 -> dice.oneIn(6)
                    ? new Request.Usage(account.key, account.tenant, range(account.tenant).shardOf(stream))
                    : feed(account);
            default -> intrude(account, stream);
        };
    }

    private Request.Append append(Account account, String stream, long expectedVersion) {
        List<Event> batch = new ArrayList<>();
        for (int left = dice.among(1, 1, 2, 2, 4); left > 0; left--) {
            batch.add(event("e" + ++events));
        }
        account.appends.add(new Request.Append(account.key, account.tenant, stream, expectedVersion, batch));
        return account.appends.getLast();
    }

    private Event event(String id) {
        byte[] data = new byte[(int) dice.spread(8, largestEvent)];
        dice.nextBytes(data);
        return withNewMetadata(Event.binary(id, "noted", data));
    }

    private Event withNewMetadata(Event event) {
        return event.withMetadata(dice.oneIn(3) ? "{\"try\":" + dice.nextInt(1000) + "}" : null);
    }

    private Request repeat(Account account) {
        Request.Append earlier = dice.oneIn(2) ? account.appends.getLast() : dice.pick(account.appends);
        return dice.oneIn(3) ? earlier : regroup(account, earlier);
    }

    private Request again(Account account, Request request) {
        return request instanceof Request.Append append && dice.oneIn(4) ? regroup(account, append) : request;
    }

    /** An earlier append's events as a restarted outbox would send them, or now and then a faulty one. */
    private Request.Append regroup(Account account, Request.Append earlier) {
        List<Event> batch = new ArrayList<>(earlier.events());
        long expected = earlier.expectedVersion();
        if (dice.oneIn(3)) {
            List<Request.Append> later = account.appends.stream().dropWhile(other -> !other.equals(earlier)).skip(1)
                    .filter(other -> other.stream().equals(earlier.stream())).limit(dice.nextInt(1, 3)).toList();
            later.forEach(other -> other.events().stream()
                    .filter(event -> batch.stream().noneMatch(held -> held.id().equals(event.id())))
                    .forEach(batch::add));
        }
        if (dice.oneIn(3)) {
            int dropped = dice.nextInt(batch.size());
            batch.subList(0, dropped).clear();
            expected += expected == Request.Append.ANY_VERSION ? 0 : dropped;
        }
        if (dice.oneIn(3)) {
            batch.subList(1 + dice.nextInt(batch.size()), batch.size()).clear();
        }
        for (int left = dice.among(0, 1, 2); left > 0; left--) {
            batch.add(event("e" + ++events));
        }
        if (dice.oneIn(3)) {
            batch.replaceAll(this::withNewMetadata);
        }
        int place = dice.nextInt(batch.size());
        switch (dice.nextInt(16)) {
            case 0, 1 -> batch.set(place, event(batch.get(place).id()));
            case 2 -> batch.add(place, event("e" + ++events));
            case 3 -> batch.add(batch.remove(place));
            case 4, 5 -> expected = account.versions.getOrDefault(earlier.stream(), 0L);
            case 6, 7 -> expected = Math.max(0, account.versions.getOrDefault(earlier.stream(), 0L) - place);
            default -> {
            }
        }
        account.appends.add(new Request.Append(earlier.key(), earlier.tenant(), earlier.stream(), expected, batch));
        return account.appends.getLast();
    }

    private Request.Read read(String key, Account account, String stream, @Nullable String token) {
        return new Request.Read(key, account.tenant, stream, dice.among(0, 0, 1, 3), dice.among(1, 3, 100),
                dice.nextBoolean(), token);
    }

    /** It may be stored, on its way or refused. */
    private Request.Read findEvent(Account account) {
        if (account.appends.isEmpty()) {
            return Request.Read.byId(account.key, account.tenant, STREAMS.getFirst(), "none", null);
        }
        Request.Append earlier = dice.oneIn(2) ? account.appends.getLast() : dice.pick(account.appends);
        return Request.Read.byId(account.key, account.tenant, earlier.stream(), dice.pick(earlier.events()).id(),
                dice.oneIn(2) ? recentToken(account) : null);
    }

    private @Nullable String recentToken(Account account) {
        return account.tokens.isEmpty() ? null : dice.oneIn(3) ? dice.pick(account.tokens) : account.tokens.getLast();
    }

    private Request.Feed feed(Account account) {
        int shard = dice.pick(range(account.tenant).shards());
        List<History.Fact> log = world.history.log(shard);
        int after = Math.max(0, log.size() - dice.among(0, 1, 4, 1000));
        Anchor seen = after == 0 ? Anchor.START : log.get(after - 1).entry.position().anchor();
        // Some cursors have no fingerprint, and some come from a history that differs or is longer.
        seen = switch (dice.nextInt(8)) {
            case 0 -> new Anchor(after, Anchor.UNKNOWN);
            case 1 -> new Anchor(after + 1, seen.fingerprint());
            case 2 -> new Anchor(log.size() + dice.among(1, 1000), Anchor.UNKNOWN);
            default -> seen;
        };
        boolean everyone = dice.oneIn(4);
        return new Request.Feed(everyone ? world.keys.adminKey() : account.key, everyone ? null : account.tenant,
                !everyone && dice.oneIn(4) ? dice.pick(STREAMS) : null, shard, seen.index(),
                dice.among(0, 2, 100), dice.among(0, 0, 1, 300), seen, dice.oneIn(2) ? filter(log) : FeedFilter.NONE,
                dice.oneIn(8) ? recentToken(account) : null, dice.among(0, 0, 0, 3000));
    }

    private FeedFilter filter(List<History.Fact> log) {
        Instant since = dice.oneIn(2) ? timeOfAnEvent(log) : null;
        Instant until = dice.oneIn(2) ? timeOfAnEvent(log) : null;
        String prefix = dice.pick(List.of("", "", "item-", "item-1", "cart", "x"));
        return since != null && until != null && until.isBefore(since)
                ? new FeedFilter(prefix, until, since)
                : new FeedFilter(prefix, since, until);
    }

    /** Or a moment later, so that events lie on both edges of a range. */
    private @Nullable Instant timeOfAnEvent(List<History.Fact> log) {
        List<StoredEvent> stored = log.isEmpty() ? List.of() : dice.pick(log).entry.events();
        return stored.isEmpty() ? null : dice.pick(stored).occurredAt().plusNanos(dice.nextInt(2));
    }

    /** Of the shard on which a stream has just begun. */
    private Request.Streams listing(Account account, String stream) {
        return new Request.Streams(account.key, account.tenant, range(account.tenant).shardOf(stream),
                dice.oneIn(3) ? "item-" : "", dice.oneIn(3) ? dice.pick(STREAMS) : "", dice.among(2, 100));
    }

    private Request intrude(Account account, String stream) {
        Account victim = dice.pick(accounts);
        return switch (dice.nextInt(4)) {
            case 0 -> read(account.key, victim, stream, recentToken(victim));
            case 1 -> read(account.key, account, stream, recentToken(victim));
            case 2 -> new Request.Feed(account.key, null, null, 0, 0, 100, 0);
            default -> new Request.Append(account.key, victim.tenant, stream, Request.Append.ANY_VERSION,
                    List.of(event("e" + ++events)));
        };
    }

    private void send(Account account, Request request, @Nullable Boot boot, int attempt) {
        if (boot == null || !boot.isAlive()) {
            return;
        }
        Call call = world.call(boot, request, reply -> onReply(account, request, reply, attempt));
        if (request instanceof Request.Write && attempt < MAX_ATTEMPTS) {
            // A client that tires of waiting sends the same append elsewhere, while the first may still commit.
            world.scheduler.after(dice.spread(20 * MILLI, SECOND), () -> {
                if (call.reply() == null && !stopped) {
                    send(account, again(account, request), anyNode(), attempt + 1);
                }
            });
        }
    }

    private void onReply(Account account, Request request, Reply reply, int attempt) {
        if (reply instanceof Reply.Appended appended && request instanceof Request.Append append) {
            account.tokens.add(appended.token());
            account.versions.merge(append.stream(), appended.version(), Math::max);
            // The moment of an acknowledgement is when other replicas are most likely to be behind it.
            if (dice.oneIn(2) && !stopped) {
                send(account, read(account.key, account, append.stream(), dice.oneIn(2) ? null : appended.token()),
                        anyNode(), MAX_ATTEMPTS);
            }
            if (appended.version() == appended.written() && !stopped) {
                send(account, listing(account, append.stream()), anyNode(), MAX_ATTEMPTS);
            }
        } else if (reply instanceof Reply.Atomic done && request instanceof Request.Atomic transfer && !stopped) {
            send(account, read(account.key, account, dice.pick(transfer.appends()).stream(), done.token()), anyNode(),
                    MAX_ATTEMPTS);
        } else if (reply instanceof Reply.Failure failure) {
            if (failure.code() == ErrorCode.VERSION_CONFLICT && request instanceof Request.Append append) {
                account.versions.put(append.stream(), failure.version());
            } else if (failure.code().httpStatus() >= 500 && attempt < MAX_ATTEMPTS && !stopped) {
                world.scheduler.after(failure.tryNode() == 0 ? dice.spread(10 * MILLI, SECOND) : 0,
                        () -> send(account, again(account, request), node(failure.tryNode()), attempt + 1));
            }
        }
    }

    private ShardRange range(String tenant) {
        return Objects.requireNonNull(world.history.directory().tenant(tenant)).shards();
    }

    private @Nullable Boot node(int hint) {
        List<Boot> named = world.network.running().stream().filter(boot -> boot.node() == hint).toList();
        return named.isEmpty() ? anyNode() : dice.pick(named);
    }

    private @Nullable Boot anyNode() {
        return world.network.running().isEmpty() ? null : dice.pick(world.network.running());
    }
}
