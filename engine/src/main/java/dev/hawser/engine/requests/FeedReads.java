package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Decides when a replica may answer a feed request, and keeps it waiting while there is nothing for it. */
final class FeedReads {
    private static final long MAX_FEED_WAIT_NANOS = 60_000_000_000L;
    private static final long PROOF_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(Request.Feed.PROOF_AGE_MILLIS);
    private static final Reply.Failure OTHER_HISTORY = Reply.Failure.of(ErrorCode.BAD_TOKEN,
            "the cursor names an entry that this log does not hold, as after the cluster is put back from an older copy;"
                    + " events that its reader saw may be gone, so resume from an earlier cursor, or from the start");

    /** @param currentAt the page may say that nothing is new only if nothing was, anywhere, at this time */
    private record FeedRead(HostedShard shard, PendingRead pending, Request.Feed feed, @Nullable Id128 tenant,
            @Nullable Token token, long deadline, long currentAt) {}

    private final ShardSet set;
    private final Loop loop;
    private final Reads reads;
    private final LostTokens lostTokens;
    private final DirectoryReads directoryReads;
    private final Map<HostedShard, FeedWaits> waits = new HashMap<>();
    private final Map<HostedShard, GivenUpEntries> givenUp = new WeakHashMap<>();

    FeedReads(ShardSet set, Reads reads, LostTokens lostTokens, DirectoryReads directoryReads) {
        this.directoryReads = directoryReads;
        this.lostTokens = lostTokens;
        this.set = set;
        this.reads = reads;
        loop = set.loop;
    }

    /** What is wrong with the request whichever replica it goes to, or null. From any thread. */
    Reply.@Nullable Failure refusal(Request.Feed feed, @Nullable Tenant tenant) {
        String problem = feed.filter().problem();
        if (tenant == null ? feed.shard() >= loop.directory.shardCount() : !tenant.shards().contains(feed.shard())) {
            problem = "that shard is not part of this feed";
        } else if (feed.limit() > Limits.PAGE_EVENTS) {
            problem = "the limit must be at most " + Limits.PAGE_EVENTS;
        }
        if (problem != null || feed.token() == null) {
            return problem == null ? null : Reply.Failure.of(ErrorCode.BAD_REQUEST, problem);
        }
        Token token = tokenOf(feed, tenant == null ? null : tenant.id());
        if (token == null && tenant != null) {
            return Objects.requireNonNullElse(lostTokens.lossOf(tenant, feed.token()), Pages.BAD_TOKEN);
        }
        return token == null || token.shard() != feed.shard()
                ? Pages.BAD_TOKEN
                : Lineage.lossOf(loop.directory.eras(), token);
    }

    private @Nullable Token tokenOf(Request.Feed feed, @Nullable Id128 tenant) {
        String text = feed.token();
        if (text == null) {
            return null;
        }
        return tenant == null ? Token.decodeUnchecked(text) : Token.decode(text, loop.cluster(), tenant);
    }

    /** From any thread. */
    void feed(HostedShard shard, PendingRead pending, Request.Feed feed, @Nullable Id128 tenant) {
        long wait = Math.min(MAX_FEED_WAIT_NANOS, feed.waitMillis() * 1_000_000L);
        long now = loop.platform.nanos();
        FeedRead read = new FeedRead(shard, pending, feed, tenant, tokenOf(feed, tenant), now + wait,
                now + Math.max(0, wait - PROOF_AGE_NANOS));
        Runnable begin = () -> scan(read, feed.after(), false);
        loop.post(() -> {
            if (wait == 0) {
                prove(read, () -> scan(read, feed.after(), true));
            } else if (shard.currency.isInDoubt()) {
                prove(read, begin);
            } else {
                // Only a majority can tell a replica that lags the reader from a log shorter than the one it read.
                reads.whenCommitted(shard, pending, feed.seen().index(), Math.min(wait, loop.settings.failureNanos()),
                        begin,
                        () -> prove(read, begin));
            }
        });
    }

    /** Passes over neighbours' entries here, so that a quiet tenant's reader is not woken by a busy one. */
    private void scan(FeedRead read, long after, boolean proven) {
        List<TenantSalt> salts = salts(read);
        if (salts.isEmpty()) {
            read.pending.answer(GivenUpEntries.IN_DOUBT);
            return;
        }
        GivenUpEntries strangers = salts.size() == 1 ? null : givenUp(read.shard, salts);
        long judged = strangers == null ? Long.MAX_VALUE : strangers.judged;
        Lineage committed = Lineage.committed(loop, read.shard, salts.getLast());
        Anchor seen = read.feed.seen();
        boolean isOlder = strangers != null && seen.history() != Anchor.UNKNOWN && !committed.knows(seen.history());
        Lineage lineage = isOlder ? committed.asNamed(seen.history(), salts) : committed;
        // A node of an earlier release would refuse a cursor that names one.
        int name = loop.directory.level() >= Build.FOURTH_LEVEL ? committed.name() : Anchor.UNKNOWN;
        reads.inTurn(read.shard, read.pending, history -> {
            FeedPages pages = pages(read, history);
            Reply.Failure removal = pages.removal();
            if (removal != null) {
                return removal;
            }
            boolean held = pages.holds(seen);
            boolean hasToken = read.token == null || pages.holds(read.token);
            if ((!held || !hasToken || isOlder) && !proven) {
                // It may be this replica whose history was given up.
                loop.post(() -> prove(read, () -> scan(read, after, true)));
                return null;
            }
            Reply.Failure lost = held && seen.fingerprint() != Anchor.UNKNOWN ? null : lineage.lossOf(seen);
            if (strangers != null && isOlder) {
                long shared = Math.min(read.shard.committed(), lost == null ? seen.index() : lost.version());
                if (shared > judged) {
                    loop.post(() -> judge(read, strangers, after, true));
                    return null;
                }
                Reply.Failure passed = strangers.refusal(history, lineage, shared, held || lost != null);
                lost = passed != null ? passed : lost;
            }
            if (lost != null || !held) {
                return Objects.requireNonNullElse(lost, OTHER_HISTORY);
            } else if (!hasToken) {
                loop.post(() -> read.pending
                        .answer(read.shard.isDropped() ? read.shard.refusal() : Reads.denial(read.shard)));
                return null;
            }
            if (strangers != null) {
                pages.hideStrangers();
            }
            Reply.FeedPage page = pages.page(after, name, read.pending::mayKeep);
            if (page == null) {
                return read.pending.outOfMemory();
            } else if (strangers != null && pages.lastStranger() > judged) {
                loop.post(() -> judge(read, strangers, after, proven));
                return null;
            }
            if (!page.events().isEmpty() || !page.gaps().isEmpty() || page.more() || proven) {
                loop.counters.add(Counters.Kind.FEED_PAGES, 1);
                return pages.endAtEvents(page);
            }
            loop.post(() -> awaitMore(read, page));
            return null;
        });
    }

    /** Of the histories' names: a feed of all tenants has one for each history of the directory, or none if those are not known yet. */
    private List<TenantSalt> salts(FeedRead read) {
        if (loop.directory.level() < Build.FIFTH_LEVEL) {
            return List.of(TenantSalt.NONE);
        } else if (read.feed.tenant() == null) {
            return lostTokens.directorySalts();
        }
        Tenant tenant = loop.directory.tenant(read.feed.tenant());
        return List.of(
                tenant != null && lostTokens.mayHaveNamesake(tenant) ? TenantSalt.of(read.tenant) : TenantSalt.NONE);
    }

    private GivenUpEntries givenUp(HostedShard shard, List<TenantSalt> salts) {
        return givenUp.compute(shard,
                (_, known) -> known != null && known.salts.equals(salts)
                        ? known
                        : new GivenUpEntries(loop, shard.id, salts));
    }

    /** Scans again once the directory's copy is shown to be as new as the shard's entries. */
    private void judge(FeedRead read, GivenUpEntries strangers, long after, boolean proven) {
        long committed = read.shard.committed();
        directoryReads.await(current -> {
            if (current) {
                strangers.judged = Math.max(strangers.judged, committed);
                scan(read, after, proven);
            } else {
                read.pending.answer(GivenUpEntries.IN_DOUBT);
            }
        });
    }

    private FeedPages pages(FeedRead read, History history) {
        return new FeedPages(loop, loop.store, history, read.shard, read.feed, read.tenant);
    }

    private void awaitMore(FeedRead read, Reply.FeedPage empty) {
        HostedShard shard = read.shard;
        if (read.deadline - loop.now() <= 0) {
            endWait(read, empty, empty.through());
            return;
        }
        shard.afterAudit(() -> {
            if (shard.isAnswering()) {
                await(read, empty.through(), clear -> scan(read, clear, false), clear -> endWait(read, empty, clear));
            } else {
                read.pending.answer(shard.refusal());
            }
        });
    }

    /** As {@link FeedWaits#await}. */
    private void await(FeedRead read, long after, LongConsumer woken, LongConsumer expired) {
        HostedShard shard = read.shard;
        String stream = read.feed.stream();
        Waiters.Interest interest = new Waiters.Interest(read.tenant == null ? Waiters.ALL_TENANTS : read.tenant.high(),
                stream == null ? read.feed.filter().prefix() : stream, stream != null);
        FeedWaits known = waits.get(shard);
        // A request may name any index, and one that is not committed must not become where the others' waits begin.
        if (interest.isEverything() || after > shard.committed()) {
            reads.whenCommitted(shard, read.pending, after + 1, read.deadline - loop.now(), () -> woken.accept(after),
                    () -> expired.accept(after));
        } else if (known != null) {
            known.await(interest, after, read.deadline, woken, expired);
        } else {
            FeedWaits first = new FeedWaits(set, shard, after, () -> waits.remove(shard));
            waits.put(shard, first);
            first.await(interest, after, read.deadline, woken, expired);
            first.watch();
        }
    }

    /** One proof serves all the waits that end soon after it, so idle readers cost little however many they are. */
    private void endWait(FeedRead read, Reply.FeedPage empty, long clear) {
        HostedShard shard = read.shard;
        Runnable answer = () -> {
            if (shard.committed() > empty.through()) {
                scan(read, clear, true);
            } else {
                new Turns(shard, set, read.pending, history -> pages(read, history).endAtEvents(empty)).onThisThread();
            }
        };
        if (shard.isAnswering() && shard.currency.isProvenAt(read.currentAt)) {
            answer.run();
        } else {
            prove(read, answer);
        }
    }

    private void prove(FeedRead read, Runnable then) {
        reads.afterQuorumRead(read.shard, read.pending, reads.proofNanos(read.shard), then, () -> unproven(read.shard));
    }

    private Reply.Failure unproven(HostedShard shard) {
        return shard.isAnswering() && shard.replica.isLed()
                ? Reply.Failure.of(ErrorCode.BEHIND, "node " + loop.self() + " cannot show that its replica of shard "
                        + shard.id + " is current: it has fallen behind, or a majority is slow")
                : shard.refusal();
    }
}
