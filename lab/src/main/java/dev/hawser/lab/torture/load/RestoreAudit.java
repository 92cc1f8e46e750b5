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
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Requires a restored cluster to have exactly what was archived, and to refuse for good the tokens of the rest. */
public final class RestoreAudit {
    private static final int AT_ONCE = 32;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** Only an id above all of its stream's needs no archive. A fault may have written a UUID, and longer is greater. */
    private static final String GREATEST_IDS = "written-while-the-archive-is-not-mounted-";

    private record Tail(long kept, List<Event> lost, String lostToken) {}

    private final Caller caller;
    private final Map<Account, Tail> tails = new ConcurrentHashMap<>();

    /** Writes once more to every stream, and reads that back. All before has been flushed, and the archive takes no more. */
    RestoreAudit(Caller caller, Jobs jobs, List<Account> accounts) throws IOException, InterruptedException {
        this.caller = caller;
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
        HawserClient patient = restored.withTimeout(PATIENCE);
        Parallel.forEach(AT_ONCE, tails.entrySet(), each -> check(patient, each.getKey(), each.getValue()));
    }

    private void check(HawserClient client, Account account, Tail tail) {
        Predicate<Reply> isLost = reply -> reply instanceof Reply.Failure failure
                && failure.code() == ErrorCode.LOST_IN_RESTORE;
        require(client, account, "a lost token", account.read(1, 1, false, tail.lostToken), isLost);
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
        require(client, account, "a lost token, later", account.read(1, 1, false, tail.lostToken), isLost);
    }

    private Reply require(HawserClient client, Account account, String what, Request request, Predicate<Reply> right) {
        Reply reply = client.send(request).join();
        if (!right.test(reply)) {
            caller.recorder.stuck("after the restore, " + what + " of " + account.stream + " gets "
                    + (reply instanceof Reply.Page page ? "a page with head " + page.head() : reply));
        }
        return reply;
    }
}
