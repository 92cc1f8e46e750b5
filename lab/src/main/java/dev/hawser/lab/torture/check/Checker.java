package dev.hawser.lab.torture.check;

import dev.hawser.api.ShardRange;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks a history against the promises, knowing only what clients saw.
 *
 * <p>Every answer about a stream names a version, so the order of its writes is given and needs no search. The history
 * is linearizable if the answers agree on what each version holds, and none that had to be fresh shows less than an
 * answer that came before it began.
 */
public final class Checker {
    private final Map<StreamName, StreamLog> logs = new LinkedHashMap<>();
    private final Violations violations = new Violations();
    private final History history;
    private final long skewMicros;

    private Checker(History history, Duration skew) {
        this.history = history;
        this.skewMicros = skew.toNanos() / 1000;
    }

    /** {@code skew} is how far the clocks of two load processes may be apart. */
    public static List<Violations.Broken> check(History history, Duration skew) {
        Checker checker = new Checker(history, skew);
        history.lines().forEach(checker::gather);
        checker.judge();
        return checker.violations.list();
    }

    private void gather(Line line) {
        switch (line) {
            case Line.Append append when Line.FORGED_TOKEN.equals(append.token()) -> {
                violations.add(Rule.LIE_BELIEVED, append);
                // An earlier attempt of the same call may have reached a member.
                log(append.stream()).add(append.withUnknownOutcome());
            }
            case Line.Read read when read.page() != null && read.page().token().equals(Line.FORGED_TOKEN) ->
                violations.add(Rule.LIE_BELIEVED, read);
            case Line.Rewind rewind when rewind.call().ok() -> violations.add(Rule.REWOUND, rewind);
            case Line.Overheard request -> violations.add(Rule.OVERHEARD, request);
            case Line.Append append -> log(append.stream()).add(append);
            case Line.Read read -> {
                log(read.stream()).reads.add(read);
                if (read.page() != null) {
                    log(read.stream()).timeline.add(read.page().head(), read.call());
                    read.page().events().forEach(event -> gather(event, read.stream(), read.call()));
                }
            }
            case Line.Follows pair -> log(pair.stream()).earlierInBatch.put(pair.id(), pair.earlierId());
            case Line.Lookup lookup -> gatherLookup(lookup);
            case Line.Feed feed -> feed.events().forEach(event -> gather(event, feed));
            case Line.Handled batch -> batch.events().forEach(event -> gather(event,
                    new StreamName(batch.tenant(), Objects.requireNonNull(event.stream()).name()), batch.call()));
            case Line.Export export -> export.streams().forEach((stream,
                    held) -> log(new StreamName(export.tenant(), stream)).timeline.add(held.through(), export.call()));
            case Line.Receipt receipt -> {
                gather(receipt.event(), receipt.stream(), receipt.call());
                if (receipt.problem() != null) {
                    violations.add(Rule.BAD_RECEIPT, receipt);
                }
            }
            case Line.LateSeal seal -> violations.add(Rule.RETIRED_KEY, seal);
            case Line.WrongSelection wrong -> violations.add(Rule.BAD_FEED, wrong);
            case Line.Stuck stuck -> violations.add(Rule.STUCK, stuck.what());
            default -> {
            }
        }
    }

    private void gather(Seen event, StreamName asked, Call call) {
        if (event.stream() == null || event.stream().equals(asked)) {
            log(asked).add(event, call);
        } else {
            violations.add(Rule.LEAK, "asked for", asked, "and got", event, call);
        }
    }

    private void gather(Seen event, Line.Feed feed) {
        StreamName stream = Objects.requireNonNull(event.stream());
        if (feed.scope().contains(stream)) {
            log(stream).add(event, feed.call());
        } else {
            violations.add(Rule.LEAK, feed.reader(), "got", event, feed.call());
        }
    }

    private void gatherLookup(Line.Lookup lookup) {
        Seen found = lookup.event();
        if (found == null ? lookup.due() : !found.item().id().equals(lookup.id())) {
            violations.add(Rule.BAD_LOOKUP, lookup);
        }
        if (found != null) {
            gather(found, lookup.stream(), lookup.call());
        }
    }

    private void checkOrder(Line.Follows pair) {
        long earlier = log(pair.stream()).versionOf(pair.earlierId());
        long later = log(pair.stream()).versionOf(pair.id());
        // Only the final audit is sure to have seen the earlier one.
        if (later != 0 && (earlier == 0 ? history.finished() : earlier > later)) {
            violations.add(Rule.BATCH_ORDER, pair, "are at versions", earlier, later);
        }
    }

    private void judge() {
        history.all(Line.Follows.class).forEach(this::checkOrder);
        FenceRules fences = new FenceRules(history.all(Line.Fence.class), violations);
        FreezeRules freezes = new FreezeRules(history.all(Line.Freeze.class), violations);
        for (StreamLog log : logs.values()) {
            new AppendRules(log, violations).check();
            new ReadRules(log, violations).check();
            fences.check(log);
            freezes.check(log);
        }
        if (history.finished()) {
            logs.values().forEach(this::requireReadBack);
        }
        judgeFeeds();
        GroupRules.check(history, violations);
        TransferRules.check(history, violations);
        RemovalRules.check(history, violations);
        Map<String, PositionRules> positions = new HashMap<>();
        history.all(Line.Position.class)
                .forEach(line -> positions.computeIfAbsent(line.name(), _ -> new PositionRules(violations)).next(line));
        history.all(Line.Export.class).forEach(
                export -> ExportRules.check(export, logsIn(new Line.Scope(export.tenant(), null)), violations));
        IsolationRules.check(history, violations);
        PlannedWorkRules planned = new PlannedWorkRules(history);
        history.lines().forEach(line -> planned.check(line, violations));
        Stalls.checkHolds(history, violations);
        ReplicaRules.checkIndexes(logs.values(), history.tenants(), violations);
        history.all(Line.Copy.class).forEach(copy -> ReplicaRules.checkCopy(copy, log(copy.stream()), violations));
        ReplicaRules.checkChains(history.all(Line.Chain.class), violations);
    }

    private void requireReadBack(StreamLog log) {
        log.slots.forEach((version, slot) -> {
            if (slot.acknowledged && !slot.read) {
                violations.add(Rule.NOT_READ_BACK, log.name, "version", version, slot.item);
            }
        });
    }

    private void judgeFeeds() {
        Map<String, ShardRange> tenants = history.tenants();
        Map<String, FeedRules> readers = new HashMap<>();
        for (Line.Feed page : history.all(Line.Feed.class)) {
            readers.computeIfAbsent(page.reader(), _ -> new FeedRules(tenants, logsIn(page.scope()), violations))
                    .next(page);
        }
    }

    private List<StreamLog> logsIn(Line.Scope scope) {
        return logs.values().stream().filter(log -> scope.contains(log.name)).toList();
    }

    private StreamLog log(StreamName name) {
        return logs.computeIfAbsent(name, _ -> new StreamLog(name, skewMicros, violations));
    }
}
