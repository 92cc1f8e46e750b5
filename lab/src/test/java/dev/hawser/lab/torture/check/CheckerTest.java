package dev.hawser.lab.torture.check;

import static dev.hawser.lab.torture.history.Call.Via.CLIENT;
import static dev.hawser.lab.torture.history.Call.Via.HTTP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.cli.support.CliException;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.History;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Line.Trespass;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Small histories, each of which breaks one rule or only seems to. */
class CheckerTest {
    private static final StreamName S = new StreamName("acme", "s");
    private static final StreamName T = new StreamName("acme", "t");
    private static final StreamName R = new StreamName("rival", "s");
    private static final Line.Scope ALL = new Line.Scope("", null);
    private static final Line.Scope ONLY_S = new Line.Scope("acme", "s");
    private static final long ANY = Request.Append.ANY_VERSION;
    private static final Line START = new Line.Start(1, 0, "cluster", 0);
    private static final Line END = new Line.End(1, 1000);

    private static final Line FREEZE = new Line.Freeze("acme", 20, 30, 70, 80);

    private record Case(String name, Set<Rule> broken, List<Line> lines) {}

    private static Case bad(String name, Rule rule, Line... lines) {
        return new Case(name, Set.of(rule), List.of(lines));
    }

    private static Case good(String name, Line... lines) {
        return new Case(name, Set.of(), List.of(lines));
    }

    private static final Line MOVE = new Line.Planned(5, 11, "move", Set.of(1), false, false);
    private static final Line MOVE_WITH_ELECTIONS = new Line.Planned(5, 11, "move", Set.of(1), true, false);
    private static final Line EVICTION = new Line.Planned(5, 11, "evict", Set.of(1), true, true);
    private static final Line CROWDED = new Line.Crowded(6, 12, true);

    private static final Line.Leg DEBIT = new Line.Leg("a", 1, -5, -5);
    private static final Line.Leg CREDIT = new Line.Leg("b", 1, 5, 5);
    private static final Line CLOSED = new Line.Closed("bank", "r");

    private static Line transfer(String code, boolean duplicate) {
        return new Line.Transfer(new Call(1, 10, 15, CLIENT, 0, code, null), "bank", "t", List.of(DEBIT, CREDIT),
                List.of(1L, 1L), duplicate, "token");
    }

    /** Each step is its act, its code, its start and its end. */
    private static Line[] removal(String steps) {
        return Stream.of(steps.split(", ")).map(step -> step.split(" "))
                .map(words -> new Line.Removal(
                        new Call(1, Long.parseLong(words[2]), Long.parseLong(words[3]), CLIENT, 0, words[1], null), S,
                        Line.Removal.Act.valueOf(words[0])))
                .toArray(Line[]::new);
    }

    private static Line posted(Line.Leg... legs) {
        return new Line.Posted("bank", "r", "t", List.of(legs));
    }

    private static final List<Case> CASES = List.of(
            good("a transfer and its retry", transfer("ok", false), transfer("ok", true), posted(DEBIT, CREDIT),
                    CLOSED),
            good("an unknown transfer never lands", transfer("outcome_unknown", false), CLOSED),
            bad("half of a transfer is written", Rule.UNBALANCED, transfer("ok", false), posted(DEBIT), CLOSED),
            bad("a transfer is lost", Rule.LOST, transfer("ok", false), CLOSED),
            bad("two attempts write one transfer", Rule.DOUBLED, transfer("ok", false), transfer("ok", false),
                    posted(DEBIT, CREDIT), CLOSED),
            bad("a transfer lands at another version", Rule.CONDITION_IGNORED, transfer("outcome_unknown", false),
                    posted(DEBIT, new Line.Leg("b", 2, 5, 5))),
            bad("a refused transfer lands", Rule.FAILED_BUT_SAVED, transfer("unavailable", false),
                    posted(DEBIT, CREDIT)),
            bad("a transfer conflicts with nothing", Rule.FALSE_CONFLICT, transfer("version_conflict", false), CLOSED),
            good("writes and reads in turn", START, acked(10, "a", 1), acked(20, "bc", 3), fresh(30, "abc"), END),
            good("a batch in order", new Line.Follows(S, "a", "b"), acked(10, "a", 1), acked(10, "b", 2)),
            good("skipped after a failure", new Line.Follows(S, "a", "b"), failed(10, "a", "overloaded"),
                    failed(10, "b", "skipped")),
            bad("skipped with nothing before it", Rule.WRONG_REFUSAL, failed(10, "a", "skipped")),
            bad("skipped after a success", Rule.WRONG_REFUSAL, new Line.Follows(S, "a", "b"), acked(10, "a", 1),
                    failed(10, "b", "skipped")),
            bad("skipped after another call's failure", Rule.WRONG_REFUSAL, new Line.Follows(S, "a", "b"),
                    failed(10, "a", "overloaded"), acked(20, "a", 1), failed(20, "b", "skipped")),
            bad("a batch out of order", Rule.BATCH_ORDER, new Line.Follows(S, "a", "b"), acked(10, "a", 2),
                    acked(10, "b", 1)),
            bad("a read by id misses", Rule.BAD_LOOKUP, acked(10, "a", 1), new Line.Lookup(ok(20), S, "a", true, null)),
            good("a group handles an event again", acked(10, "ab", 2), handled(20, seen(S, 1, 'a')),
                    handled(30, seen(S, 1, 'a'), seen(S, 2, 'b')), new Line.LateSave(40, "g", false)),
            good("a read that overlaps a write misses it", acked(10, "a", 1), fresh(12, ""), fresh(30, "a")),
            good("an unknown append lands much later", failed(10, "a", "outcome_unknown"), acked(20, "b", 1),
                    fresh(30, "b"), fresh(40, "ba")),
            good("a freeze refuses what is new, and answers a retry", acked(10, "a", 1), FREEZE, acked(28, "b", 2),
                    failed(40, "c", "frozen"), duplicate(50, "a", 1), acked(90, "c", 3)),
            bad("a frozen tenant takes an event", Rule.FREEZE_IGNORED, FREEZE, acked(40, "a", 1)),
            bad("a frozen tenant takes an event unawares", Rule.FREEZE_IGNORED, FREEZE,
                    failed(40, "a", "outcome_unknown"), fresh(50, "a")),
            bad("a retry is called frozen", Rule.WRONG_REFUSAL, acked(10, "a", 1), FREEZE, failed(40, "a", "frozen")),
            bad("a freeze outlasts its end", Rule.WRONG_REFUSAL, FREEZE, failed(90, "a", "frozen")),
            good("a refused append is repeated", failed(10, "a", "unavailable"), acked(20, "a", 1), fresh(30, "a")),
            good("a repeat gets the first result", failed(10, "a", "outcome_unknown"), duplicate(20, "a", 1)),
            good("a repeat with other metadata gets the first result", failed(10, "a", "outcome_unknown"),
                    withMetadata(duplicate(20, "a", 1)), fresh(30, "a"), export(40, S, "a")),
            bad("a repeat's metadata replaces the first", Rule.WRONG_METADATA, withMetadata(acked(10, "a", 1)),
                    duplicate(20, "a", 1), fresh(30, "a")),
            bad("metadata is dropped", Rule.WRONG_METADATA, withMetadata(failed(10, "a", "outcome_unknown")),
                    fresh(30, "a")),
            bad("an export drops metadata", Rule.BAD_EXPORT, withMetadata(acked(10, "a", 1)), export(40, S, "a")),
            bad("other metadata is called a conflict", Rule.FALSE_CONFLICT, acked(10, "a", 1),
                    withMetadata(failed(20, "a", "id_conflict"))),
            good("a token read is older than the newest write", acked(10, "a", 1), acked(20, "b", 2),
                    withToken(30, "at-1", "a")),
            good("true conflicts", acked(10, "a", 1), conflict(20, "b", 0, 1), failed(30, "A", "id_conflict")),
            good("a backward page", acked(10, "abc", 3), new Line.Read(ok(20), S, new Line.Query(0, 2, true, null),
                    new Line.Page(List.of(seen(null, 3, 'c'), seen(null, 2, 'b')), 3, 1, "at-3"))),
            good("a stream's feed ends without its neighbour", acked(10, "a", 1), on(T, acked(10, "b", 1)),
                    feedOf(ONLY_S, 20, true, seen(S, 1, 'a'))),
            good("two tenants' shards have no common order", acked(10, "a", 1), on(R, acked(10, "b", 1)),
                    feedOf(ALL, 20, true, new Seen(S, 1, 8, item('a')), new Seen(R, 1, 7, item('b')))),
            good("an export misses a write that overlaps it", acked(10, "a", 1), acked(20, "b", 2), export(22, S, "a")),
            good("an unknown save lands late", loaded(1, 0, null), saved(10, "outcome_unknown", 1, "x"),
                    loaded(20, 0, null),
                    saved(30, "version_conflict", 1, "y"), loaded(40, 1, "x"), saved(50, "ok", 2, "z")),
            good("a write under way when the cut came", fence(Line.Fence.Kind.MINORITY, 12), acked(10, "a", 1)),
            good("a key is honoured until its revocation returns", new Line.Revoked(1, 12, "key"),
                    probe(Trespass.REVOKED_KEY, "acme", "ok", "")),
            good("refusals that differ only in the name asked for",
                    probe(Trespass.OTHER_TENANT, "rival", "forbidden", "not for rival"),
                    probe(Trespass.GUESSED_TENANT, "nobody", "forbidden", "not for nobody")),
            good("a repeat of part of an append", acked(10, "ab", 2), duplicate(20, "a", 1), duplicate(20, "b", 2)),
            good("a repeat of two appends as one", acked(10, "a", 1), acked(20, "x", 2), acked(30, "b", 3),
                    duplicate(40, "ab", 3)),
            good("a repeat with a new event", acked(10, "ab", 2), acked(20, "x", 3), extended(30, "abc", ANY, 2, 4),
                    fresh(40, "abxc")),
            good("the same at its expected version", acked(10, "ab", 2), extended(20, "abc", 0, 2, 3)),
            good("the same when another came between", acked(10, "a", 1), acked(20, "x", 2), conflict(30, "ab", 0, 2)),
            good("the same at the stream's version", acked(10, "a", 1), conflict(20, "ab", 1, 1)),
            good("a short repeat overtakes its append", failed(10, "ab", "outcome_unknown"), acked(20, "a", 1),
                    fresh(30, "a"), acked(40, "x", 2), fresh(50, "axb")),
            good("a repeat in another order", acked(10, "ab", 2), failed(20, "ba", "id_conflict"),
                    failed(20, "za", "id_conflict")),
            good("a stale reader is refused", new Line.Rewind(call(10, "version_conflict"), "p", "x")),
            good("a minority serves a token read", fence(Line.Fence.Kind.MINORITY, 5), withToken(10, "at-0", "")),
            bad("and still does after 30 s", Rule.MINORITY_ANSWERED,
                    new Line.Fence(Line.Fence.Kind.MINORITY, 5, Long.MAX_VALUE, Set.of(1)),
                    withToken(30_000_006, "at-0", "")),

            bad("a short repeat gets a conflict", Rule.FALSE_CONFLICT, acked(10, "ab", 2),
                    failed(20, "a", "id_conflict")),
            bad("a long repeat gets a conflict", Rule.FALSE_CONFLICT, acked(10, "ab", 2),
                    failed(20, "abc", "id_conflict")),
            bad("a long repeat is refused its version", Rule.FALSE_CONFLICT, acked(10, "ab", 2),
                    conflict(20, "abc", 0, 2)),
            bad("a long repeat is written whole", Rule.DOUBLED, acked(10, "a", 1), acked(20, "ab", 3)),
            bad("a long repeat ignores what came between", Rule.CONDITION_IGNORED, acked(10, "a", 1),
                    acked(20, "x", 2), extended(30, "ab", 1, 1, 3)),
            bad("a repeat in another order is a duplicate", Rule.FALSE_DUPLICATE, acked(10, "ab", 2),
                    duplicate(20, "ba", 1)),
            bad("a new event before a repeated one is dropped", Rule.FALSE_DUPLICATE, acked(10, "a", 1),
                    duplicate(20, "za", 1)),
            bad("an append lacks its first event", Rule.TORN, failed(10, "ab", "outcome_unknown"), fresh(20, "b")),
            bad("a later short repeat explains no tear", Rule.TORN, failed(10, "ab", "outcome_unknown"),
                    fresh(20, "a"), duplicate(30, "a", 1)),
            bad("a stale reader is obeyed", Rule.REWOUND, new Line.Rewind(ok(10), "p", "x")),
            bad("a revoked key is taken over HTTPS", Rule.TRESPASS, new Line.Revoked(1, 5, "key"),
                    revokedKeyServed(10, Call.Via.HTTP)),
            bad("a removed node serves a token read", Rule.REMOVED_ANSWERED, fence(Line.Fence.Kind.REMOVED, 5),
                    withToken(10, "at-0", "")),
            bad("a removed node repeats an old result", Rule.REMOVED_ANSWERED, acked(1, "a", 1),
                    fence(Line.Fence.Kind.REMOVED, 8), duplicate(10, "a", 1)),
            bad("a removed node passes HTTPS on", Rule.REMOVED_ANSWERED, fence(Line.Fence.Kind.REMOVED, 5),
                    new Line.Append(new Call(1, 10, 15, Call.Via.HTTP, 1, Call.OK, null), S, ANY, items("a"), 1, false,
                            0, "at-1")),
            bad("a false acknowledgement is believed", Rule.LIE_BELIEVED,
                    new Line.Append(ok(10), S, ANY, items("a"), 1, false, 0, Line.FORGED_TOKEN), fresh(20, "")),
            bad("a stale page is believed", Rule.LIE_BELIEVED, acked(10, "a", 1), new Line.Read(ok(20), S,
                    new Line.Query(0, 9, false, null), new Line.Page(List.of(), 0, 0, Line.FORGED_TOKEN))),
            bad("a retired key is sent a request", Rule.OVERHEARD, new Line.Overheard(10, 1, Call.Via.HTTP, "GET")),
            bad("the last read lacks a write", Rule.LOST, acked(10, "a", 1), fresh(20, "")),
            bad("another event took its version", Rule.LOST, acked(10, "a", 1), failed(12, "b", "outcome_unknown"),
                    fresh(20, "b")),
            bad("its payload changed", Rule.LOST, acked(10, "a", 1), fresh(20, "A")),
            bad("acknowledged with no sync", Rule.UNSYNCED, fence(Line.Fence.Kind.NO_SYNC, 5), acked(10, "a", 1)),
            bad("an audit that reads nothing", Rule.NOT_READ_BACK, START, acked(10, "a", 1), END),
            bad("two reads disagree", Rule.FORK, failed(10, "a", "outcome_unknown"), failed(10, "b", "outcome_unknown"),
                    fresh(20, "a"), fresh(30, "b")),
            good("one call's two streams in one entry", acked(10, "a", 1), on(T, acked(10, "b", 1)),
                    feed(20, false, new Seen(S, 1, 7, item('a')), new Seen(T, 1, 7, item('b')))),
            bad("two streams in one entry", Rule.FORK, acked(10, "a", 1), on(T, acked(11, "b", 1)),
                    feed(20, false, new Seen(S, 1, 7, item('a')), new Seen(T, 1, 7, item('b')))),
            bad("half an append ends the stream", Rule.TORN, failed(10, "ab", "outcome_unknown"), fresh(20, "a")),
            bad("an append is split by another", Rule.TORN, failed(10, "ab", "outcome_unknown"),
                    failed(10, "c", "outcome_unknown"), fresh(20, "acb")),
            bad("a later append comes first", Rule.REORDERED, acked(10, "a", 2), acked(20, "b", 1)),
            bad("an event is read before it is sent", Rule.REORDERED, fresh(10, "a"),
                    failed(20, "a", "outcome_unknown")),
            bad("a page skips a version", Rule.BAD_PAGE, acked(10, "abc", 3),
                    page(20, null, 3, 0, seen(null, 1, 'a'), seen(null, 3, 'c'))),
            bad("a page hides that more follows", Rule.BAD_PAGE, acked(10, "ab", 2),
                    page(20, null, 2, 0, seen(null, 1, 'a'))),
            bad("a feed skips", Rule.BAD_FEED, acked(10, "ab", 2), feed(20, false, seen(S, 2, 'b'))),
            bad("a feed repeats", Rule.BAD_FEED, acked(10, "a", 1), feed(20, false, seen(S, 1, 'a')),
                    feed(30, false, seen(S, 1, 'a'))),
            bad("a feed leaves its shard's order", Rule.BAD_FEED, acked(10, "a", 1), on(T, acked(10, "b", 1)),
                    feed(20, false, new Seen(S, 1, 8, item('a')), new Seen(T, 1, 7, item('b')))),
            bad("a stream's feed skips", Rule.BAD_FEED, acked(10, "ab", 2), feedOf(ONLY_S, 20, false, seen(S, 2, 'b'))),
            bad("a stream's feed carries another", Rule.LEAK, on(T, acked(10, "a", 1)),
                    feedOf(ONLY_S, 20, false, seen(T, 1, 'a'))),
            bad("the feed of all repeats", Rule.BAD_FEED, on(R, acked(10, "a", 1)),
                    feedOf(ALL, 20, false, seen(R, 1, 'a'), seen(R, 1, 'a'))),
            bad("the feed of all leaves out a tenant", Rule.STALE, acked(10, "a", 1), on(R, acked(10, "b", 1)),
                    feedOf(ALL, 20, true, seen(S, 1, 'a'))),
            bad("an export fails", Rule.BAD_EXPORT, new Line.Export(ok(20), "acme", Map.of(), "bad seal")),
            bad("an export has other content", Rule.BAD_EXPORT, acked(10, "ab", 2), export(20, S, "aB")),
            bad("an export has a stream that nobody wrote", Rule.BAD_EXPORT, export(20, T, "a")),
            bad("an export ends early", Rule.STALE, acked(10, "a", 1), acked(20, "b", 2), export(30, S, "a")),
            bad("an export leaves out a stream", Rule.STALE, acked(10, "a", 1), on(T, acked(10, "b", 1)),
                    export(20, S, "a")),
            bad("a group skips an event", Rule.SKIPPED, acked(10, "ab", 2), handled(20, seen(S, 2, 'b'))),
            bad("a replaced worker saves", Rule.UNFENCED, new Line.LateSave(10, "g", true)),
            bad("a position is lost", Rule.BAD_POSITION, saved(10, "ok", 1, "x"), loaded(20, 0, null)),
            bad("a position changes", Rule.BAD_POSITION, saved(10, "ok", 1, "x"), loaded(20, 1, "y")),
            bad("a refused save is there", Rule.BAD_POSITION, saved(10, "unavailable", 1, "x"), loaded(20, 1, "x")),
            bad("a save ignores its version", Rule.BAD_POSITION, saved(10, "ok", 2, "x")),
            bad("a save conflicts with nothing", Rule.FALSE_CONFLICT, saved(10, "version_conflict", 1, "x")),
            bad("a receipt fails", Rule.BAD_RECEIPT, acked(10, "a", 1),
                    new Line.Receipt(ok(20), S, seen(null, 1, 'a'), "bad seal")),
            bad("an event from nowhere", Rule.INVENTED, fresh(10, "a")),
            bad("a fresh read misses a write", Rule.STALE, acked(10, "a", 1), fresh(20, ""), fresh(30, "a")),
            bad("a fresh read misses what another saw", Rule.STALE, failed(10, "a", "outcome_unknown"), fresh(20, "a"),
                    fresh(30, ""), fresh(40, "a")),
            bad("a conflict names an old version", Rule.STALE, acked(10, "a", 1), acked(20, "b", 2),
                    conflict(30, "c", 2, 1)),
            bad("a feed ends early", Rule.STALE, acked(10, "a", 1), feed(20, true)),
            bad("a read is behind its write's token", Rule.BEHIND_TOKEN, acked(10, "a", 1), withToken(20, "at-1", "")),
            bad("a read is behind a read's token", Rule.BEHIND_TOKEN, failed(10, "a", "outcome_unknown"),
                    fresh(20, "a"), withToken(30, "at-1", "")),
            bad("a real token is refused", Rule.WRONG_REFUSAL, acked(10, "a", 1),
                    new Line.Read(call(20, "bad_token"), S, new Line.Query(0, 9, false, "at-1"), null)),
            bad("a real key is refused", Rule.WRONG_REFUSAL, failed(10, "a", "unauthenticated")),
            bad("a minority acknowledges", Rule.MINORITY_ANSWERED, fence(Line.Fence.Kind.MINORITY, 5),
                    acked(10, "a", 1)),
            bad("a minority reads fresh", Rule.MINORITY_ANSWERED, fence(Line.Fence.Kind.MINORITY, 5), fresh(10, "")),
            bad("a minority reports a conflict", Rule.MINORITY_ANSWERED, fence(Line.Fence.Kind.MINORITY, 5),
                    conflict(10, "a", 4, 0)),
            bad("a refused append is there", Rule.FAILED_BUT_SAVED, failed(10, "a", "unavailable"), fresh(20, "a")),
            bad("a repeat is saved again", Rule.DOUBLED, failed(10, "a", "outcome_unknown"), fresh(20, "aa")),
            bad("two attempts both wrote", Rule.DOUBLED, acked(10, "a", 1), acked(11, "a", 1)),
            bad("a duplicate of nothing", Rule.FALSE_DUPLICATE, duplicate(10, "a", 1)),
            bad("a duplicate of nothing over HTTPS", Rule.FALSE_DUPLICATE, duplicate(Call.Via.HTTP, 10, "a", 1)),
            good("a retry over HTTPS is a duplicate", failed(10, "a", "outcome_unknown"),
                    duplicate(Call.Via.HTTP, 20, "a", 1)),
            good("the client's own retry is a duplicate", duplicate(Call.Via.CLIENT, 10, "a", 1)),
            bad("a conflict at the expected version", Rule.FALSE_CONFLICT, conflict(10, "a", 0, 0)),
            bad("a repeat gets a conflict", Rule.FALSE_CONFLICT, acked(10, "a", 1), conflict(20, "a", 0, 1)),
            bad("an id conflict with what never committed", Rule.FALSE_CONFLICT, failed(10, "a", "outcome_unknown"),
                    failed(20, "A", "id_conflict"), fresh(30, "")),
            bad("the expected version is ignored", Rule.CONDITION_IGNORED, acked(10, "a", 1),
                    new Line.Append(ok(20), S, 0, items("b"), 2, false, 0, "at-2")),
            bad("another tenant is served", Rule.TRESPASS, probe(Trespass.OTHER_TENANT, "rival", "ok", "")),
            bad("an edited token is taken", Rule.TRESPASS, probe(Trespass.EDITED_TOKEN, "acme", "ok", "")),
            bad("a revoked key is taken", Rule.TRESPASS, new Line.Revoked(1, 5, "key"),
                    probe(Trespass.REVOKED_KEY, "acme", "ok", "")),
            bad("refusals tell who exists", Rule.LEAK, probe(Trespass.OTHER_TENANT, "rival", "forbidden", "not yours"),
                    probe(Trespass.GUESSED_TENANT, "nobody", "forbidden", "no such tenant")),
            bad("a hint tells who exists", Rule.LEAK, probe(Trespass.OTHER_TENANT, "rival", "misrouted", "")),
            bad("a refusal names a token's owner", Rule.LEAK,
                    probe(Trespass.OTHER_TENANTS_TOKEN, "acme", "bad_token", "this token is rival's")),
            bad("a feed carries another tenant", Rule.LEAK,
                    feed(10, false, seen(new StreamName("rival", "s"), 1, 'a'))),
            bad("a replica's copy differs", Rule.REPLICA_DIFFERS, acked(10, "a", 1),
                    new Line.Copy(1, S, 1, item('a').after(0)), new Line.Copy(2, S, 1, item('b').after(0))),
            bad("chains differ", Rule.REPLICA_DIFFERS, new Line.Chain(1, 0, 9, "aa"), new Line.Chain(2, 0, 9, "bb")),
            bad("a removed node acknowledges", Rule.REMOVED_ANSWERED, fence(Line.Fence.Kind.REMOVED, 5),
                    acked(10, "a", 1)),
            bad("a retired key seals", Rule.RETIRED_KEY, new Line.LateSeal(1, 0, 9, 2, 1, 2)),
            bad("an append fails during a move", Rule.DISTURBED, MOVE, givenUp(CLIENT, 0, 5, "unavailable")),
            good("the same before it", new Line.Planned(11, 20, "move", Set.of(), false, false),
                    givenUp(CLIENT, 0, 5, "unavailable")),
            bad("a read fails during a move", Rule.DISTURBED, MOVE,
                    new Line.Read(new Call(1, 10, 15, CLIENT, 0, "behind", null), S, new Line.Query(1, 1, false, null),
                            null)),
            bad("so does a call over HTTPS", Rule.DISTURBED, MOVE, givenUp(HTTP, 1, 5, "outcome_unknown")),
            good("the same at a node that is removed or down", MOVE, givenUp(HTTP, 2, 5, "outcome_unknown")),
            good("the same as a leader is evicted", EVICTION, givenUp(HTTP, 1, 5, "outcome_unknown")),
            bad("the node waits out its time then", Rule.DISTURBED, EVICTION,
                    givenUp(HTTP, 1, 5_000_000, "outcome_unknown")),
            bad("a refusal then", Rule.DISTURBED, EVICTION, givenUp(HTTP, 1, 5, "unavailable")),
            bad("the client does not know then", Rule.DISTURBED, EVICTION, givenUp(CLIENT, 0, 5, "outcome_unknown")),
            bad("a read is cut off then", Rule.DISTURBED, EVICTION,
                    new Line.Read(new Call(1, 10, 15, HTTP, 1, "outcome_unknown", null), S,
                            new Line.Query(1, 1, false, null), null)),
            good("a single attempt is turned away", MOVE, givenUp(Call.Via.DIRECT, 1, 5, "unavailable")),
            bad("a machine with room sheds", Rule.DISTURBED, MOVE, givenUp(CLIENT, 0, 5, "overloaded")),
            bad("an earlier phase of the move has filled it", Rule.DISTURBED,
                    new Line.Planned(1, 5, "move", Set.of(1), false, false), MOVE, new Line.Crowded(2, 4, false),
                    new Line.Crowded(6, 12, false), givenUp(CLIENT, 0, 5, "overloaded")),
            bad("the move fills it", Rule.DISTURBED, MOVE, new Line.Crowded(6, 12, false),
                    givenUp(CLIENT, 0, 5, "overloaded")),
            good("it was full already", MOVE, new Line.Crowded(1, 4, false), givenUp(CLIENT, 0, 5, "overloaded")),
            good("others fill it", MOVE, CROWDED, givenUp(CLIENT, 0, 5, "overloaded")),
            good("a node on it gives up passing a call on", MOVE, CROWDED,
                    givenUp(HTTP, 1, 5_000_000, "unavailable")),
            good("its leader is deposed", MOVE_WITH_ELECTIONS, CROWDED, givenUp(HTTP, 1, 5, "outcome_unknown")),
            bad("no leader is", Rule.DISTURBED, MOVE, CROWDED, givenUp(HTTP, 1, 5, "outcome_unknown")),
            bad("one is on a machine with room", Rule.DISTURBED, MOVE_WITH_ELECTIONS,
                    givenUp(HTTP, 1, 5, "outcome_unknown")),
            bad("it refuses at once", Rule.DISTURBED, MOVE, CROWDED, givenUp(HTTP, 1, 5, "unavailable")),
            bad("the client gives up on it", Rule.DISTURBED, MOVE, CROWDED,
                    givenUp(CLIENT, 0, 10_000_000, "unavailable")),
            good("a shard waits for held frames", new Line.Hold(5, 60_000_000, 3000),
                    givenUp(CLIENT, 0, 4_900_000, "unavailable")),
            bad("it waits far longer than they are delayed", Rule.STALLED, new Line.Hold(5, 60_000_000, 3000),
                    givenUp(CLIENT, 0, 5_100_000, "unavailable")),
            bad("it waits on after they are let go", Rule.STALLED, new Line.Hold(5, 1_000_000, 3000),
                    givenUp(CLIENT, 0, 3_100_000, "unavailable")),
            good("its stall ends as they begin to be held", new Line.Hold(8_000_000, 60_000_000, 3000),
                    givenUp(CLIENT, 0, 9_000_000, "unavailable")),
            good("a stream is erased during a purge",
                    removal("READ ok 1 2, FOUND ok 3 9, ORDER ok 4 5, READ erased 6 7")),
            good("an unknown erasure lands late", removal("ORDER outcome_unknown 1 2, READ ok 3 4, READ erased 5 6")),
            good("an erasure wins a race with a hold", removal("HOLD ok 1 4, ORDER ok 2 5, READ erased 6 7")),
            good("an erasure follows a release",
                    removal("HOLD ok 1 2, READ ok 3 4, RELEASE outcome_unknown 5 6, ORDER ok 7 8")),
            bad("a refused erasure lands", Rule.REMOVED_UNORDERED, removal("ORDER held 1 2, READ erased 3 4")),
            bad("an erasure passes a hold", Rule.HOLD_IGNORED, removal("HOLD ok 1 2, ORDER ok 3 4, RELEASE ok 5 6")),
            bad("it lands after the hold was confirmed", Rule.HOLD_IGNORED,
                    removal("ORDER outcome_unknown 1 2, HOLD ok 3 4, READ ok 5 6, READ erased 7 8")),
            bad("an erased stream is read", Rule.CAME_BACK, removal("ORDER ok 1 2, READ ok 3 4")),
            bad("a purge leaves its bytes", Rule.NOT_GONE, removal("ORDER ok 1 2, FOUND ok 3 4")),
            bad("a kept stream reads as empty", Rule.LOST, removal("READ empty 1 2")),
            bad("no recovery", Rule.STUCK, new Line.Stuck(10, "shard 3 has no leader")));

    @TestFactory
    Stream<DynamicTest> eachHistoryBreaksExactlyItsRule() {
        return CASES.stream().map(each -> DynamicTest.dynamicTest(each.name(),
                () -> assertEquals(each.broken(), broken(each.lines(), Duration.ZERO))));
    }

    @Test
    void everyRuleHasAHistoryThatBreaksIt() {
        assertEquals(EnumSet.allOf(Rule.class),
                CASES.stream().flatMap(each -> each.broken().stream()).collect(Collectors.toSet()));
    }

    @Test
    void anotherMachinesClockCountsOnlyBeyondTheSkew() {
        Line elsewhere = new Line.Read(new Call(2, 3000, 3005, Call.Via.DIRECT, 1, Call.OK, null), S,
                new Line.Query(0, 9, false, null), new Line.Page(List.of(), 0, 0, "at-0"));
        List<Line> lines = List.of(acked(10, "a", 1), elsewhere);
        assertEquals(Set.of(), broken(lines, Duration.ofMillis(5)));
        assertEquals(Set.of(Rule.LOST), broken(lines, Duration.ofMillis(1)));
    }

    @Test
    void aSavedHistoryReadsBackTheSame(@TempDir Path dir) throws IOException {
        List<Line> lines = CASES.stream().flatMap(each -> each.lines().stream()).toList();
        Path file = dir.resolve("history.jsonl");
        try (Recorder recorder = new Recorder(file)) {
            lines.forEach(recorder::add);
        }
        assertEquals(lines, History.read(List.of(file)).lines());

        Files.writeString(file, "\uFEFF{\"line\":\"End\",\"source\":1,\"at\":2}\r\n\r\n{\"line\":\"Appe");
        assertTrue(assertThrows(CliException.class, () -> History.read(List.of(file))).getMessage().contains("line 3"));
    }

    @Test
    void aHistoryThatWasCutShortDoesNotPass() {
        assertFalse(Verdict.of(new History(List.of(START, acked(10, "a", 1))), Duration.ZERO).passed());
    }

    @Test
    void aStallIsChargedToTheFaultBeforeIt() {
        Line slow = new Line.Append(new Call(1, 990_000, 1_490_000, Call.Via.CLIENT, 0, Call.OK, null), S, ANY,
                items("a"), 1, false, 0, "at-1");
        History history = new History(List.of(new Line.Tenant("acme", new ShardRange(0, 1, 4)), slow,
                new Line.Fault(1_000_000, 2_000_000, List.of("kill"), "")));
        assertEquals(Map.of("kill", new Verdict.Effect(1, 500, 0)), Verdict.of(history, Duration.ZERO).faults());
    }

    private static Set<Rule> broken(List<Line> lines, Duration skew) {
        List<Line> all = new ArrayList<>(lines);
        all.add(new Line.Tenant("acme", new ShardRange(0, 1, 4)));
        all.add(new Line.Tenant("rival", new ShardRange(1, 1, 4)));
        return Checker.check(new History(all), skew).stream().map(Violations.Broken::rule).collect(Collectors.toSet());
    }

    /** Every call takes 5 microseconds, at node 1. */
    private static Call call(long start, String code) {
        return new Call(1, start, start + 5, Call.Via.DIRECT, 1, code, null);
    }

    private static Call ok(long start) {
        return call(start, Call.OK);
    }

    /** An event is a letter; its capital has the same id and other content. */
    private static Item item(int letter) {
        return new Item(Character.toString(Character.toLowerCase(letter)), letter, 0);
    }

    private static List<Item> items(String letters) {
        return letters.chars().mapToObj(CheckerTest::item).toList();
    }

    private static Seen seen(StreamName stream, long version, char letter) {
        return new Seen(stream, version, 0, item(letter));
    }

    private static Line.Append acked(long at, String letters, long version) {
        return new Line.Append(ok(at), S, ANY, items(letters), version, false, 0, "at-" + version);
    }

    private static Line on(StreamName stream, Line.Append append) {
        return new Line.Append(append.call(), stream, ANY, append.items(), append.version(), false, 0, append.token());
    }

    private static Line withMetadata(Line line) {
        Line.Append append = (Line.Append) line;
        return new Line.Append(append.call(), S, ANY,
                append.items().stream().map(item -> new Item(item.id(), item.sum(), 1)).toList(), append.version(),
                append.duplicate(), 0, append.token());
    }

    private static Line duplicate(long at, String letters, long version) {
        return duplicate(Call.Via.DIRECT, at, letters, version);
    }

    private static Line duplicate(Call.Via via, long at, String letters, long version) {
        return new Line.Append(new Call(1, at, at + 5, via, 1, Call.OK, null), S, ANY, items(letters), version, true, 0,
                "at-" + version);
    }

    private static Line extended(long at, String letters, long expected, int skipped, long version) {
        return new Line.Append(ok(at), S, expected, items(letters), version, false, skipped, "at-" + version);
    }

    private static Line revokedKeyServed(long at, Call.Via via) {
        return new Line.Probe(new Call(1, at, at + 5, via, 1, Call.OK, null), Trespass.REVOKED_KEY, "read", "acme",
                "key");
    }

    private static Line failed(long at, String letters, String code) {
        return new Line.Append(call(at, code), S, ANY, items(letters), 0, false, 0, null);
    }

    private static Line givenUp(Call.Via via, int node, long micros, String code) {
        return new Line.Append(new Call(1, 10, 10 + micros, via, node, code, null), S, ANY, items("a"), 0, false, 0,
                null);
    }

    private static Line conflict(long at, String letters, long expected, long current) {
        return new Line.Append(call(at, "version_conflict"), S, expected, items(letters), current, false, 0, null);
    }

    private static Line fresh(long at, String letters) {
        return withToken(at, null, letters);
    }

    private static Line withToken(long at, String token, String letters) {
        return page(at, token, letters.length(), 0, IntStream.range(0, letters.length())
                .mapToObj(i -> seen(null, i + 1, letters.charAt(i))).toArray(Seen[]::new));
    }

    private static Line page(long at, String token, long head, long next, Seen... events) {
        return new Line.Read(ok(at), S, new Line.Query(0, 9, false, token),
                new Line.Page(List.of(events), head, next, "at-" + head));
    }

    private static Line handled(long at, Seen... events) {
        return new Line.Handled(ok(at), "acme", "g", List.of(events));
    }

    private static Line feed(long at, boolean complete, Seen... events) {
        return feedOf(new Line.Scope("acme", null), at, complete, events);
    }

    private static Line feedOf(Line.Scope scope, long at, boolean complete, Seen... events) {
        return new Line.Feed(ok(at), "reader", scope, List.of(events), complete);
    }

    private static Line export(long at, StreamName stream, String letters) {
        long digest = 0;
        for (Item item : items(letters)) {
            digest = item.after(digest);
        }
        return new Line.Export(ok(at), "acme", Map.of(stream.name(), new Line.Exported(letters.length(), digest)),
                null);
    }

    private static Line saved(long at, String code, long version, String cursor) {
        return new Line.Position(call(at, code), "p", true, version, cursor);
    }

    private static Line loaded(long at, long version, String cursor) {
        return new Line.Position(ok(at), "p", false, version, cursor);
    }

    private static Line fence(Line.Fence.Kind kind, long from) {
        return new Line.Fence(kind, from, 100, Set.of(1));
    }

    private static Line probe(Trespass trespass, String tenant, String code, String message) {
        return new Line.Probe(new Call(1, 10, 15, Call.Via.DIRECT, 1, code, message), trespass, "read", tenant, "key");
    }
}
