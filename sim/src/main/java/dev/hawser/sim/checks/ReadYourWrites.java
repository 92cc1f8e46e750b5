package dev.hawser.sim.checks;

import static dev.hawser.sim.world.Scheduler.MILLI;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamHead;
import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Settings;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** P4: every answer about a stream is the committed log, no older than the token or, without one, than the request. */
final class ReadYourWrites extends Check {
    ReadYourWrites(World world) {
        super(world, "P4 read-your-writes");
    }

    @Override
    public void answered(Call call, Reply reply) {
        if (call.request instanceof Request.Read read && reply instanceof Reply.Page page) {
            checkPage(call, read, page, call.boot.archiveReadNanos() > Settings.DEFAULT_FAILURE_MILLIS * MILLI);
            world.reach(read.token() == null ? Landmark.FRESH_READ : Landmark.TOKEN_READ, call.boot);
        } else if (call.request instanceof Request.Feed feed && reply instanceof Reply.FeedPage page) {
            checkFeed(call, feed, page);
            checkSalt(call, feed, page);
            world.reach(Landmark.FEED_READ, call.boot);
        } else if (call.request instanceof Request.Streams streams && reply instanceof Reply.Streams page) {
            checkListing(call, streams, page);
        } else if (call.request instanceof Request.Usage asked && reply instanceof Reply.Usage usage) {
            checkUsage(call, asked, usage);
        } else if (reply instanceof Reply.Failure failure) {
            checkRefusal(call, failure);
        }
    }

    @Override
    public void returned(Invocation call, Reply reply) {
        if (call.request instanceof Request.Read read && !(reply instanceof Reply.Failure)) {
            checkPage(call, read, (Reply.Page) reply, false);
        } else if (call.request instanceof Request.Feed feed && !(reply instanceof Reply.Failure)) {
            checkFeed(call, feed, (Reply.FeedPage) reply);
        }
    }

    /** {@code isLate}: this very read has waited a failure timeout for the archive, so it may end with any append. */
    private void checkPage(Invocation call, Request.Read read, Reply.Page page, boolean isLate) {
        int shard = tenant(read.tenant()).shards().shardOf(read.stream());
        Token token = read.token() == null
                ? null
                : Token.decode(read.token(), world.cluster(), tenant(read.tenant()).id());
        require(token == null || !isLost(token), () -> call + " is served, though a restore lost its token");
        long since = token != null && token.shard() == shard ? token.position().index() : call.committedBefore(shard);
        long least = history.version(read.tenant(), read.stream(), since);
        List<StoredEvent> stream = history.stream(read.tenant(), read.stream());
        require(page.head() >= least, () -> call + " sees version " + page.head() + ", and must see " + least);
        require(page.head() <= stream.size(), () -> call + " sees uncommitted version " + page.head());

        // RemovedIsHidden judges what a page says has been removed.
        List<StoredEvent> seen = stream.subList((int) Math.max(0, page.firstKept() - 1), (int) page.head());
        if (read.id() != null) {
            List<StoredEvent> found = seen.stream().filter(event -> event.event().id().equals(read.id())).toList();
            // The head is read after the id is sought.
            require(page.events().equals(found) || (page.events().isEmpty() && found.getFirst().version() > least),
                    () -> call + " finds " + page.events() + " for " + found);
            return;
        }
        List<StoredEvent> wanted = (read.backward() ? seen.reversed() : seen).stream()
                .filter(event -> read.from() == 0
                        || (read.backward() ? event.version() <= read.from() : event.version() >= read.from()))
                .toList();
        int given = page.events().size();
        boolean mayEnd = (isFull(page) || hasReadItsTurn(shard, page) || isLate) && given > 0 && given < wanted.size()
                && wanted.get(given - 1).index() != wanted.get(given).index();
        List<StoredEvent> expected = wanted.stream().limit(mayEnd ? Math.min(read.limit(), given) : read.limit())
                .toList();
        require(page.events().equals(expected), () -> call + " gives " + page.events() + " for " + expected);
        require(page.next() == (expected.size() < wanted.size() ? wanted.get(expected.size()).version() : 0),
                () -> call + " goes on at " + page.next() + ", after " + expected);

        History.Fact next = entryOf(page.token(), read.tenant());
        require(seen.isEmpty() || (next != null && next.entry.index() >= seen.getLast().index()),
                () -> call + " gives a token for less than it saw");
    }

    /** A page may end early by size, to which each event adds a little besides its data. */
    private static boolean isFull(Reply.Page page) {
        return page.events().stream().mapToLong(stored -> 256 + stored.event().size())
                .sum() >= Limits.PAGE_BYTES;
    }

    /** Or once the entries that hold its events have 16 MiB, of which their headers are a little. */
    private boolean hasReadItsTurn(int shard, Reply.Page page) {
        return page.events().stream().mapToLong(StoredEvent::index).distinct()
                .map(index -> 256 + history.log(shard).get((int) index - 1).entry.body().weight()).sum() >= 16 << 20;
    }

    /** A listing has each stream in its range that was committed before the call, and invents none. */
    private void checkListing(Call call, Request.Streams asked, Reply.Streams page) {
        Map<String, Long> listed = new LinkedHashMap<>();
        page.streams().forEach(head -> listed.put(head.name(), head.version()));
        List<String> names = history.log(asked.shard()).stream().map(fact -> fact.entry.body())
                .flatMap(body -> body.sections().stream()).map(EventBatch::unsequenced)
                .filter(append -> append.tenant().equals(asked.tenant())).map(UnsequencedAppend::stream)
                .filter(name -> name.startsWith(asked.prefix()) && name.compareTo(asked.after()) > 0
                        && !name.startsWith(Limits.RESERVED_PREFIX)
                        && (!page.more() || name.compareTo(page.streams().getLast().name()) <= 0))
                .distinct().sorted().toList();
        require(names.stream().filter(listed::containsKey).toList()
                .equals(page.streams().stream().map(StreamHead::name).toList()), () -> call + " lists " + listed);
        for (String name : names) {
            long version = listed.getOrDefault(name, 0L);
            require(version >= history.version(asked.tenant(), name, call.committedBefore(asked.shard()))
                    && version <= history.stream(asked.tenant(), name).size(),
                    () -> call + " lists " + name + " at version " + version + ", which was not current");
        }
    }

    /** Usage is that of the log at some moment of the call. */
    private void checkUsage(Call call, Request.Usage asked, Reply.Usage usage) {
        List<StoredEvent> all = history.log(asked.shard()).stream().flatMap(fact -> fact.entry.events().stream())
                .filter(event -> event.tenant().equals(asked.tenant())).toList();
        long least = all.stream().filter(event -> event.index() <= call.committedBefore(asked.shard())).count();
        require(usage.events() >= least && usage.events() <= all.size()
                && usage.bytes() == StoredEvent.dataBytes(all.subList(0, (int) usage.events())),
                () -> call + " gives " + usage + ", and must count from " + least + " to " + all.size() + " events");
    }

    private void checkFeed(Invocation call, Request.Feed feed, Reply.FeedPage page) {
        List<History.Fact> log = history.log(feed.shard());
        require(holds(feed, log.size()), () -> call + " resumes a cursor of another history");
        for (Anchor anchor : page.anchors()) {
            require(anchor.index() == 0 || (anchor.fingerprint() != Anchor.UNKNOWN
                    && saltOf(feed).matches(anchor, log.get((int) anchor.index() - 1).entry.position().anchor())),
                    () -> call + " gives " + anchor + ", which is not of this history");
        }
        require(LongStream.concat(LongStream.of(page.through()), page.events().stream().mapToLong(StoredEvent::index))
                .allMatch(index -> index == 0 || page.anchorAt(index).fingerprint() != Anchor.UNKNOWN),
                () -> call + " gives a cursor that is bound to no history");
        require(page.through() >= feed.after() && page.through() <= Math.max(log.size(), feed.after()),
                () -> call + " goes through " + page.through());
        boolean isPrefix = page.more() || (feed.waitMillis() > 0 && !page.events().isEmpty());
        require(isPrefix || LongStream.range(page.through(), call.committedBefore(feed.shard()))
                .noneMatch(before -> log.get((int) before).entry.body() instanceof EventsBody),
                () -> call + " ends at " + page.through() + ", before a committed append");
        List<StoredEvent> expected = LongStream.range(feed.after(), page.through()).boxed()
                .flatMap(before -> log.get(before.intValue()).entry.events().stream())
                .filter(event -> isOf(feed, event))
                .filter(event -> page.gaps().isEmpty() || page.events().contains(event)
                        || !RemovedIsHidden.isInGap(history, page, event))
                .toList();
        require(feed.token() == null || isCommitted(feed.token()), () -> call + " is served without its token's entry");
        require(page.events().equals(expected), () -> call + " gives " + page.events() + " for " + expected);
        for (int i = 0; i < expected.size(); i++) {
            StoredEvent event = expected.get(i);
            boolean ends = i + 1 == expected.size() || expected.get(i + 1).index() != event.index()
                    || (log.get((int) event.index() - 1).entry.body() instanceof EventsBody body && !body.atomic()
                            && body.sections().stream().anyMatch(section -> section.lastVersion() == event.version()
                                    && section.unsequenced().stream().equals(event.stream())));
            require(page.endsAppend(i) == ends, () -> call + " is wrong on whether an append ends at " + event);
        }
    }

    /** A node that heard of level 5 during the call may have made the page before that, or after. */
    private void checkSalt(Call call, Request.Feed feed, Reply.FeedPage page) {
        boolean isSalted = call.level >= Build.FIFTH_LEVEL;
        if (feed.tenant() == null || isSalted == call.boot.engine().directory().level() >= Build.FIFTH_LEVEL) {
            for (Anchor anchor : page.anchors()) {
                require(anchor.index() == 0 || (isSalted && feed.tenant() != null) != anchor
                        .matches(history.log(feed.shard()).get((int) anchor.index() - 1).entry.position().anchor()),
                        () -> call + " gives " + anchor + ", whose salt is wrong for level " + call.level);
            }
        }
    }

    private static boolean isOf(Request.Feed feed, StoredEvent event) {
        FeedFilter filter = feed.filter();
        return (feed.tenant() == null || feed.tenant().equals(event.tenant()))
                && (feed.stream() == null || feed.stream().equals(event.stream()))
                && event.stream().startsWith(filter.prefix())
                && (filter.since() == null || event.occurredAt().compareTo(filter.since()) >= 0)
                && (filter.until() == null || event.occurredAt().compareTo(filter.until()) < 0);
    }

    private boolean isCommitted(String text) {
        Token token = Token.decodeUnchecked(text);
        History.Fact fact = token == null ? null : history.fact(token.position().hash());
        return fact != null && history.isCommitted(fact);
    }

    /** Whether it has a token that is lost, or is not of that shard and tenant. */
    private boolean hasBadToken(Request.Feed feed) {
        String token = feed.token();
        return token != null && (!isCommitted(token)
                || Objects.requireNonNull(Token.decodeUnchecked(token)).shard() != feed.shard()
                || (feed.tenant() != null && entryOf(token, feed.tenant()) == null));
    }

    /** Whether the shard's log, up to an index, holds the entry. Past a restore's cut, only a hash can show that. */
    private boolean holds(Request.Feed feed, long through) {
        int shard = feed.shard();
        Anchor seen = feed.seen();
        return seen.index() <= through && (seen.fingerprint() == Anchor.UNKNOWN
                ? history.directory().eras().all().stream().allMatch(era -> seen.index() <= era.cut(shard).index())
                : saltOf(feed).matches(seen, history.log(shard).get((int) seen.index() - 1).entry.position().anchor()));
    }

    private boolean isLost(Token token) {
        History.Fact fact = history.fact(token.position().hash());
        return !history.directory().eras().all().isEmpty() && fact != null && !history.isCommitted(fact);
    }

    private void checkRefusal(Call call, Reply.Failure failure) {
        if (failure.code() == ErrorCode.LOST_IN_RESTORE) {
            Integer shard = history.shardOf(call.request);
            boolean hadALoss = !history.directory().eras().all().isEmpty()
                    || (shard != null && history.keptAtLoss(shard) >= 0);
            require(hadALoss && (call.request instanceof Request.Feed feed
                    ? hasBadToken(feed) || !holds(feed, call.committedBefore(feed.shard()))
                    : call.request instanceof Request.Read read
                            && entryOf(Objects.requireNonNull(read.token()), read.tenant()) == null),
                    () -> call + " is told of a loss, and nothing of it is lost");
        } else if (failure.code() == ErrorCode.VERSION_CONFLICT && call.request instanceof Request.Append append) {
            int shard = tenant(append.tenant()).shards().shardOf(append.stream());
            require(failure.version() >= history.version(append.tenant(), append.stream(), call.committedBefore(shard))
                    && failure.version() <= history.stream(append.tenant(), append.stream()).size(),
                    () -> call + " conflicts with version " + failure.version() + ", which was not current");
            world.reach(Landmark.VERSION_CONFLICT, call.boot);
        } else if (failure.code() == ErrorCode.BAD_TOKEN && call.request instanceof Request.Read read) {
            Token token = Token.decode(Objects.requireNonNull(read.token()), world.cluster(),
                    tenant(read.tenant()).id());
            require(token == null || !isLost(token), () -> call + " is not told that a restore lost its token");
            History.Fact named = entryOf(Objects.requireNonNull(read.token()), read.tenant());
            require(named == null || !named.entry.body().owner().equals(tenant(read.tenant()).id()),
                    () -> call + " has a good token refused");
        } else if (failure.code() == ErrorCode.BAD_TOKEN && call.request instanceof Request.Feed feed) {
            require(hasBadToken(feed) || !holds(feed, call.committedBefore(feed.shard())),
                    () -> call + " has a good cursor refused");
            world.reach(Landmark.OTHER_HISTORY_REFUSED, call.boot);
        }
    }
}
