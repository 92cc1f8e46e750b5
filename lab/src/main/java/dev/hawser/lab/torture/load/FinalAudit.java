package dev.hawser.lab.torture.load;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.lab.torture.history.Call.Via;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requires every stream to take a write, and reads all of it back, from the cluster and then from each replica. */
final class FinalAudit {
    private static final Duration PAUSE = Duration.ofMillis(200);

    private interface Attempt {
        Caller.Answer make() throws InterruptedException;
    }

    private final Caller caller;
    private final Duration patience;
    /** Once one request has used up the patience, the rest do not each wait as long. */
    private volatile boolean gaveUp;

    FinalAudit(Caller caller, Duration patience) {
        this.caller = caller;
        this.patience = patience;
    }

    void check(Account account, List<Event> last, List<Integer> replicas) throws InterruptedException {
        Request.Append first = account.firstSaved();
        if (first != null) {
            insist(account, () -> caller.append(Via.CLIENT, 0, first));
            insist(account, () -> caller.read(Via.CLIENT, 0, account.read(1, 1, false, account.firstToken())));
        }
        write(account, last);

        Reply.Page end = readFrom(account, 1);
        if (end != null) {
            for (int node : replicas) {
                copy(account, node, end);
            }
        }
    }

    /** Returns the last page, or null if a read failed. */
    Reply.@Nullable Page readFrom(Account account, long version) throws InterruptedException {
        Reply.Page page = null;
        do {
            Request.Read read = account.read(page == null ? version : page.next(), Limits.PAGE_EVENTS, false,
                    page == null ? null : page.token());
            if (!(insist(account, () -> caller.read(Via.CLIENT, 0, read)) instanceof Reply.Page next)) {
                return null;
            }
            page = next;
        } while (page.next() != 0);
        return page;
    }

    void write(Account account, List<Event> events) throws InterruptedException {
        // Not remembered as the last one sent, or the load could take its ids for other content first.
        Request.Append append = new Request.Append(account.key, account.stream.tenant(), account.stream.name(),
                Request.Append.ANY_VERSION, events);
        account.learn(append, insist(account, () -> caller.append(Via.CLIENT, 0, append)));
    }

    /** A replica answers a token read from its own log, once it has the entry and the hash that the token names. */
    private void copy(Account account, int node, Reply.Page end) throws InterruptedException {
        long digest = 0;
        for (long from = 1; from != 0 && from <= end.head();) {
            Request.Read read = account.read(from, Limits.PAGE_EVENTS, false, end.token());
            if (!(insist(account, () -> caller.ask(Via.DIRECT, node, read)) instanceof Reply.Page page)) {
                return;
            }
            for (StoredEvent event : page.events()) {
                digest = event.version() <= end.head() ? Item.of(event.event()).after(digest) : digest;
            }
            from = page.next();
        }
        caller.recorder.add(new Line.Copy(node, account.stream, end.head(), digest));
    }

    private Reply insist(Account account, Attempt attempt) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        Caller.Answer answer = attempt.make();
        while (answer.call().inconclusive() && !gaveUp && System.nanoTime() < deadline) {
            Thread.sleep(PAUSE);
            answer = attempt.make();
        }
        if (!answer.call().ok()) {
            gaveUp = true;
            caller.recorder.stuck("the audit of " + account.stream + " in shard " + account.shard + " failed: "
                    + answer.call());
        }
        return answer.reply();
    }
}
