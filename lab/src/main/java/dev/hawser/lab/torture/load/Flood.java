package dev.hawser.lab.torture.load;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Events;
import dev.hawser.lab.torture.history.Call.Via;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** One tenant who keeps asking every node, on both ports, for the largest answers. They are not recorded. */
public final class Flood implements AutoCloseable {
    private static final int AT_ONCE = 1000;
    private static final int ONE_IN_SO_MANY_OVER_HTTPS = 5;
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(200);

    private final List<Thread> askers;
    private volatile boolean stopped;

    Flood(Caller caller, Account account, List<Integer> nodes) throws InterruptedException {
        Request.Append append = account.append(Request.Append.ANY_VERSION,
                List.of(Event.binary(Events.newId(), "Large", new byte[Limits.APPEND_BYTES])));
        Reply reply = caller.append(Via.CLIENT, 0, append).reply();
        account.learn(append, reply);
        if (!(reply instanceof Reply.Appended large)) {
            throw CliException.failed("the event to flood with was not saved: " + reply);
        }
        Request read = account.read(large.version(), Limits.PAGE_EVENTS, false, large.token());
        Request receipt = Request.Call.receipt(account.key, account.stream.tenant(), account.stream.name(),
                large.version(), null);
        askers = IntStream.range(0, AT_ONCE).mapToObj(i -> Thread.startVirtualThread(() -> {
            boolean overHttps = i % ONE_IN_SO_MANY_OVER_HTTPS == 0;
            ask(caller, overHttps ? Via.HTTP : Via.DIRECT, nodes.get(i * nodes.size() / AT_ONCE),
                    overHttps || i % 2 == 0 ? read : receipt);
        })).toList();
    }

    private void ask(Caller caller, Via via, int node, Request request) {
        try {
            while (!stopped) {
                if (!caller.ask(via, node, request).call().ok()) {
                    Thread.sleep(PAUSE_AFTER_REFUSAL);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Waits for the last answers. */
    public void stop() throws InterruptedException {
        close();
        for (Thread asker : askers) {
            asker.join();
        }
    }

    @Override
    public void close() {
        stopped = true;
    }
}
