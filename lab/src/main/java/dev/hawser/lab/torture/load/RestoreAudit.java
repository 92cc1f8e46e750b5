package dev.hawser.lab.torture.load;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Parallel;
import dev.hawser.client.HawserClient;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requires a cluster that is restored or put back to have exactly what was archived or copied, and to refuse for good the tokens of the rest. */
public final class RestoreAudit {
    private static final int AT_ONCE = 32;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int ANY_NODE = 0;
    /** What a node may say that has no replica of the shard, or none that answers yet. */
    private static final Set<ErrorCode> NO_VERDICT = Set.of(ErrorCode.MISROUTED, ErrorCode.UNAVAILABLE);
    /** Only an id above all of its stream's needs no archive. A fault may have written a UUID, and longer is greater. */
    private static final String GREATEST_IDS = "written-while-the-archive-is-not-mounted-";

    private record Tail(long kept, List<Event> lost, String lostToken) {}

    private final Caller caller;
    private final @Nullable Bank bank;
    private final Map<Account, Tail> tails = new ConcurrentHashMap<>();

    /** Writes once more to every stream, and reads that back. All before is in the archive or the copies, and this will not be. */
    RestoreAudit(Caller caller, Jobs jobs, List<Account> accounts, @Nullable Bank bank)
            throws IOException, InterruptedException {
        this.caller = caller;
        this.bank = bank;
        FinalAudit audit = new FinalAudit(caller, PATIENCE);
        Parallel.forEach(AT_ONCE, accounts, account -> {
            long kept = account.version();
            List<Event> events = jobs.events(GREATEST_IDS, new SplittableRandom());
            audit.write(account, events);
            audit.readFrom(account, kept + 1);
            tails.put(account, new Tail(kept, events, Objects.requireNonNull(account.token())));
        });
    }

    /** The restored cluster's answers are not part of the history, in which nothing is ever lost. */
    public void check(HawserClient restored) throws IOException, InterruptedException {
        check(restored, List.of(ANY_NODE), Set.of(ErrorCode.LOST_IN_RESTORE));
    }

    /** The recovery has named a new history, so every node must know that the token is lost. */
    public void checkPutBack(HawserClient putBack, List<Integer> nodes) throws IOException, InterruptedException {
        check(putBack, nodes, Set.of(ErrorCode.LOST_IN_RESTORE));
    }

    private void check(HawserClient client, List<Integer> nodes, Set<ErrorCode> refusals)
            throws IOException, InterruptedException {
        HawserClient patient = client.withTimeout(PATIENCE);
        if (bank != null) {
            bank.auditAgain(patient);
        }
        Parallel.forEach(AT_ONCE, tails.entrySet(), each -> check(patient, each.getKey(), each.getValue(), when -> {
            Request read = each.getKey().read(1, 1, false, each.getValue().lostToken);
            List<Reply> replies = nodes.stream().map(node -> patient.atNode(node).send(read)).toList().stream()
                    .map(CompletableFuture::join).toList();
            if (!replies.stream().allMatch(reply -> isAmong(reply, refusals) || isAmong(reply, NO_VERDICT))
                    || replies.stream().noneMatch(reply -> isAmong(reply, refusals))) {
                complain(each.getKey(), when, replies.stream().map(RestoreAudit::describe).toList().toString());
            }
        }));
    }

    private static boolean isAmong(Reply reply, Set<ErrorCode> codes) {
        return reply instanceof Reply.Failure failure && codes.contains(failure.code());
    }

    private void check(HawserClient client, Account account, Tail tail, Consumer<String> tryLostToken) {
        tryLostToken.accept("a lost token");
        require(client, account, "its first token", account.read(1, 1, false, account.firstToken()),
                Reply.Page.class::isInstance);
        require(client, account, "its first append", Objects.requireNonNull(account.firstSaved()),
                reply -> reply instanceof Reply.Appended again && again.duplicate());
        long digest = 0;
        for (long from = 1; from != 0;) {
            if (!(require(client, account, "a read", account.read(from, Limits.PAGE_EVENTS, false, null),
                    reply -> reply instanceof Reply.Page page
                            && page.head() == tail.kept) instanceof Reply.Page page)) {
                return;
            }
            for (StoredEvent event : page.events()) {
                digest = Item.of(event.event()).after(digest);
            }
            from = page.next();
        }
        caller.recorder.add(new Line.Copy(0, account.stream, tail.kept, digest));
        require(client, account, "the lost append", account.append(tail.kept, tail.lost),
                reply -> reply instanceof Reply.Appended anew && anew.version() == tail.kept + tail.lost.size());
        tryLostToken.accept("a lost token, later");
    }

    private Reply require(HawserClient client, Account account, String what, Request request, Predicate<Reply> right) {
        Reply reply = client.send(request).join();
        if (!right.test(reply)) {
            complain(account, what, describe(reply));
        }
        return reply;
    }

    private void complain(Account account, String what, String got) {
        caller.recorder.stuck("after the restore, " + what + " of " + account.stream + " gets " + got);
    }

    private static String describe(Reply reply) {
        return reply instanceof Reply.Page page ? "a page with head " + page.head() : reply.toString();
    }
}
