package dev.hawser.cli.events;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.VersionConflictException;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.Positions;
import dev.hawser.client.feed.Worker;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Read a stream, a tenant's whole feed, or every tenant's. Without a token, the read sees every append acknowledged before it.")
public final class ReadCommand extends HawserCommand {
    @Parameters(index = "0", arity = "0..1", paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "STREAM", description = "The stream's name (default: all).")
    @Nullable
    String stream;

    @Option(names = "--all-tenants", description = "Read every tenant. With --position or --group, TENANT is where that is kept.")
    boolean allTenants;

    @Option(names = "--token", paramLabel = "T", description = "A commit token: see that append, or something later.")
    @Nullable
    String token;

    @Option(names = "--from", paramLabel = "V", description = "The first version to print.")
    @Nullable
    Long firstVersion;

    @Option(names = "--follow", description = "Keep printing events as they are committed; with --json, one a line.")
    boolean follow;

    @Option(names = "--cursor", paramLabel = "C", description = "Resume after a cursor that --json printed.")
    @Nullable
    String cursor;

    @Option(names = "--position", paramLabel = "NAME", description = "Resume from this named position, and move it on.")
    @Nullable
    String position;

    @Option(names = "--group", paramLabel = "NAME", description = "Share the feed's shards with the other workers of this position.")
    @Nullable
    String group;

    @Option(names = "--patience", paramLabel = "SECONDS", description = "How long a group lets an event wait for this worker (default: 4).")
    long patience = Group.PATIENCE.toSeconds();

    @Option(names = "--start", paramLabel = "WHERE", description = "With no cursor or saved position: beginning (default) or end.")
    String where = "beginning";

    @Option(names = "--type", paramLabel = "TYPE", description = "Only events of this type. Repeat it for more.")
    List<String> types = new ArrayList<>();

    @Option(names = "--prefix", paramLabel = "P", preprocessor = AnyText.class, description = "Only streams whose names begin with P.")
    @Nullable
    String prefix;

    @Option(names = "--since", paramLabel = "TIME", description = "Only events that occurred at or after TIME, such as 2026-03-01T00:00:00Z.")
    @Nullable
    String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Only events that occurred before TIME.")
    @Nullable
    String until;

    @Option(names = "--accept-loss", description = "If a restore lost the cursor's, position's or group's place, go on from the cut.")
    boolean acceptLoss;

    @Option(names = "--backward", description = "Newest first.")
    boolean backward;

    @Option(names = "--limit", paramLabel = "N", description = "Print at most N events (default: all).")
    long limit = Long.MAX_VALUE;

    @Option(names = "--node", paramLabel = "N", description = "Ask this replica and no other.")
    int node;

    @Option(names = "--raw", description = "Print only the events' data, byte for byte.")
    boolean raw;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying (default: 10).")
    int timeout = 10;

    @Override
    protected void run() throws IOException {
        requireRange("--from", from(), 0, WireReader.MAX_NUMBER - 1);
        requireRange("--limit", limit, 1, Long.MAX_VALUE);
        requireRange("--node", node, 0, Integer.MAX_VALUE);
        // Both are often pasted, or cut from a line that ends in CRLF.
        token = token == null ? null : token.strip();
        cursor = cursor == null ? null : cursor.strip();
        if (raw && json()) {
            throw CliException.usage("choose one of --raw and --json");
        }
        if (allTenants
                && (stream != null || tenant.isEmpty() != (position == null && group == null))) {
            throw CliException
                    .usage("--all-tenants takes no STREAM, and a TENANT only with --position or --group");
        }
        if (!allTenants && tenant.isEmpty()) {
            throw CliException.usage("name a TENANT, or pass --all-tenants");
        }
        boolean resumes = cursor != null || position != null;
        if (acceptLoss && !resumes && group == null) {
            throw CliException.usage("--accept-loss goes with --cursor, --position or --group");
        }
        requireRange("--patience", patience, Group.LEAST_PATIENCE.toSeconds(), Group.MOST_PATIENCE.toSeconds());
        if (group != null && (resumes || from() > 0)) {
            throw CliException.usage("--group takes none of --from, --cursor and --position");
        }
        if (from() > 0 && (isEnd(where) || (!types.isEmpty() && !follow))) {
            throw CliException.usage("--from takes no --start end, and --type only with --follow");
        }
        FeedScope scope = scope();
        boolean filtered = !scope.filter().isEmpty();
        if (filtered && (from() > 0 || backward)) {
            throw CliException.usage("--prefix, --since and --until take neither --from nor --backward");
        }
        boolean asFeed = stream == null || follow || resumes || group != null || isEnd(where) || !types.isEmpty()
                || filtered;
        if (asFeed && backward) {
            throw CliException.usage(
                    "--backward takes a stream, and none of --follow, --cursor, --position, --group, --start and --type");
        }
        if (from() > 0 && stream == null) {
            throw CliException
                    .usage("--from is a version of one stream; resume a tenant's feed with --cursor or --position");
        }
        if ((from() > 0 && resumes) || (cursor != null && position != null)) {
            throw CliException.usage("choose one of --from, --cursor and --position");
        }
        try (HawserClient client = connect(Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400)));
                EventPrinter printer = new EventPrinter(terminal(), format(), stream == null)) {
            if (asFeed) {
                while (!readFeed(client.atNode(node), scope, printer)) {
                    terminal().note(
                            "hawser: a restore or a recovery has lost this reader's place; going on from the cut");
                }
            } else {
                readStream(client.atNode(node), Objects.requireNonNull(stream), printer);
            }
        }
    }

    private FeedScope scope() {
        try {
            return new FeedScope(allTenants ? null : tenant, stream, Set.copyOf(types))
                    .withFilter(FeedFilter.parse(prefix, since, until)).withToken(token);
        } catch (IllegalArgumentException badFilter) {
            throw CliException.usage(String.valueOf(badFilter.getMessage()));
        }
    }

    /** Returns false if it is to begin again, past a loss. */
    private boolean readFeed(HawserClient client, FeedScope scope, EventPrinter printer) throws IOException {
        Feeds feeds = Feeds.of(client);
        PositionSaver saver = position == null ? null : new PositionSaver(feeds.positions(tenant), position);
        String start = saver == null ? cursor : saver.cursor();
        if (start == null && isEnd(where) && group == null) {
            start = position == null
                    ? feeds.end(scope)
                    : feeds.positions(tenant).startAtEnd(position, scope, acceptLoss);
            if (saver != null) {
                saver.delivered(start);
            }
        }
        if (stream != null && from() > 0) {
            List<StoredEvent> nearest = client
                    .read(tenant, stream, ReadOptions.backward().withFrom(from()).withLimit(1)).events();
            start = nearest.isEmpty() ? null : feeds.cursorAtAppend(nearest.getFirst());
        }
        if (group != null) {
            String saved = acceptLoss ? feeds.positions(tenant).load(group).cursor() : null;
            // The other workers of a sound position are left alone.
            if (saved != null && !feeds.acceptLoss(scope, saved).equals(saved)) {
                feeds.positions(tenant).acceptLoss(group);
            } else if (saved == null && acceptLoss && isEnd(where)) {
                beginAtEnd(feeds.positions(tenant), group, scope);
            }
            return work(feeds,
                    new Group(tenant, group, scope, isEnd(where), (int) Math.min(limit, Limits.PAGE_EVENTS),
                            Duration.ofSeconds(patience)),
                    printer);
        }
        if (acceptLoss && start != null) {
            start = feeds.acceptLoss(scope, start);
            if (saver != null && !start.equals(saver.cursor())) {
                saver.delivered(start);
            }
        }
        FeedPrinter feed = new FeedPrinter(terminal(), feeds, scope, printer, limit, saver);
        String first = start;
        return ends(feed, follow ? () -> feed.follow(first, from()) : () -> feed.printExisting(first));
    }

    /** A lost token stays lost. */
    private boolean ends(FeedPrinter feed, Runnable printing) {
        try {
            printing.run();
            return true;
        } catch (HawserException refusal) {
            if (!follow || !acceptLoss || token != null || refusal.code() != ErrorCode.LOST_IN_RESTORE) {
                throw refusal;
            }
            limit = feed.left();
            cursor = cursor == null || feed.followed() == null ? cursor : feed.followed();
            return limit == 0;
        }
    }

    private static void beginAtEnd(Positions positions, String name, FeedScope scope) {
        Positions.Saved old = positions.load(name);
        try {
            if (old.cursor() == null) {
                positions.save(name, positions.startAtEnd(name, scope, true), old.version());
            }
        } catch (VersionConflictException anotherWorkerWasFirst) {
            // The group goes on from that one's place.
        }
    }

    /** Without {@code --follow} it ends when the group has saved what was there, be it by taking over. */
    private boolean work(Feeds feeds, Group shared, EventPrinter printer) throws IOException {
        FeedEnd end = follow ? null : new FeedEnd(feeds, shared.scope());
        Worker worker = feeds.join(shared);
        FeedPrinter feed = new FeedPrinter(terminal(), feeds, shared.scope(), printer, limit,
                new WorkerBookmark(worker));
        return ends(feed, () -> feed.work(worker, Duration.ofMillis(follow ? 1000 : 50), idle -> {
            if (end == null || (!idle && end.ifKnown() == null) || !worker.save()) {
                return false;
            }
            return !feeds.isShortOf(shared.scope(), feeds.positions(tenant).load(shared.name()).cursor(),
                    end.await());
        }));
    }

    static boolean isEnd(String start) {
        if (!start.equals("beginning") && !start.equals("end")) {
            throw CliException.usage("--start is beginning or end");
        }
        return start.equals("end");
    }

    /** With {@code --json}, all pages make one object, as HTTP would give it. */
    private void readStream(HawserClient client, String stream, EventPrinter printer) {
        // No version is at or below 0, but to the client 0 means that none was given.
        ReadOptions options = backward && firstVersion != null && firstVersion == 0
                ? new ReadOptions(Request.Read.PAST_THE_END, Limits.PAGE_EVENTS, false, token)
                : new ReadOptions(from(), Limits.PAGE_EVENTS, backward, token);
        Reply.Page last = null;
        long firstKept = 0;
        for (Reply.Page page : client.scan(tenant, stream, options, limit)) {
            if (firstKept == 0 && page.firstKept() != 0) {
                firstKept = page.firstKept();
                terminal().note("hawser: the versions before " + firstKept + " have expired");
            }
            printer.print(page.events());
            last = page;
        }
        long next = Objects.requireNonNull(last).next();
        printer.end(
                "\"next\":" + (next == 0 ? null : next) + ",\"head\":" + last.head()
                        + (firstKept == 0 ? "" : ",\"first_kept\":" + firstKept) + ",\"token\":\"" + last.token()
                        + "\",\"served_by\":" + last.servedBy());
    }

    private long from() {
        return Objects.requireNonNullElse(firstVersion, 0L);
    }

    private EventPrinter.Format format() {
        return raw ? EventPrinter.Format.RAW : json() ? EventPrinter.Format.JSON : EventPrinter.Format.PLAIN;
    }
}
