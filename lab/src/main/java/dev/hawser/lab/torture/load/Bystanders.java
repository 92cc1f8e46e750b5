package dev.hawser.lab.torture.load;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.InProcess;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.lab.torture.history.Call.Via;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The clients that are the last to hear that a node's key is retired: idle ones, paused ones, and old profiles. */
public final class Bystanders implements AutoCloseable {
    /** Longer than a removal takes, so that a paused client's calls are still open when it wakes. */
    private static final Duration PAUSED_TIMEOUT = Duration.ofMinutes(15);
    private static final int SEEDS = 3;

    private interface Use {
        void of(HawserClient client) throws InterruptedException;
    }

    private final Caller caller;
    private final Jobs jobs;
    private final Account account;
    private final int node;
    private final List<Path> oldProfiles = new ArrayList<>();
    private final List<Use> uses = List.of(this::append, client -> read(client, false), client -> read(client, true),
            this::feed);
    /** One for each use, since the first use may bring a client up to date. */
    private final List<HawserClient> idle = new ArrayList<>();
    private final HawserClient paused;
    private final List<Thread> pausedCalls = new ArrayList<>();
    private final CompletableFuture<Void> woken = new CompletableFuture<>();

    /** Connects clients to the node, which should lead the account's shard, and saves profiles whose seeds name it. */
    Bystanders(Caller caller, Jobs jobs, Account account, NodeSpec node, Profile admin, Path folder)
            throws IOException, InterruptedException {
        this.caller = caller;
        this.jobs = jobs;
        this.account = account;
        this.node = node.id();
        List<String> alone = List.of(node.client());
        List<String> amongOthers = Stream.concat(alone.stream(), admin.seeds().stream()).distinct().limit(SEEDS)
                .toList();
        Profile tenant = admin.withKey(account.key);
        for (Profile profile : List.of(tenant.withSeeds(alone), tenant.withSeeds(amongOthers), admin.withSeeds(alone),
                admin.withSeeds(amongOthers))) {
            oldProfiles.add(folder.resolve("old-" + oldProfiles.size() + ".profile"));
            profile.save(oldProfiles.getLast());
        }
        ClientOptions near = ClientOptions.defaults().withNearNode(node.id());
        uses.forEach(_ -> idle.add(HawserClient.connect(tenant.withSeeds(alone), near)));
        paused = HawserClient.connect(tenant.withSeeds(amongOthers), near.withTimeout(PAUSED_TIMEOUT));
        Parallel.forEach(uses.size() + 1, Stream.concat(idle.stream(), Stream.of(paused)).toList(), client -> {
            for (Use use : uses) {
                use.of(client);
            }
        });
    }

    /** Freezes one client's I/O thread, with one append under way and another queued behind the freeze. */
    public void pause() {
        pausedCalls.add(appendLater());
        CompletableFuture<Void> frozen = new CompletableFuture<>();
        // Only a node can refuse this, so the callback runs on the I/O thread.
        Thread.startVirtualThread(() -> paused.send(new Request.Locate(account.key, "nobody"), _ -> {
            frozen.complete(null);
            woken.join();
        }));
        frozen.join();
        pausedCalls.add(appendLater());
    }

    private Thread appendLater() {
        Request.Append append = newAppend();
        long start = caller.recorder.now();
        CompletableFuture<Reply> reply = paused.send(append);
        return Thread
                .startVirtualThread(() -> caller.record(append, caller.answer(start, Via.CLIENT, 0, reply.join())));
    }

    /** Has each of them append and read, as do the command and an HTTPS caller who still has the node's address. */
    public void wake() throws IOException, InterruptedException {
        woken.complete(null);
        List<Parallel.Action<Integer>> all = new ArrayList<>();
        for (int i = 0; i < uses.size(); i++) {
            Use use = uses.get(i);
            HawserClient client = idle.get(i);
            all.add(_ -> use.of(client));
            oldProfiles.forEach(profile -> all.add(_ -> {
                try (HawserClient newcomer = HawserClient.connect(Profile.load(profile))) {
                    use.of(newcomer);
                }
            }));
        }
        oldProfiles.forEach(profile -> all.add(_ -> readByCommand(profile)));
        all.add(_ -> caller.append(Via.HTTP, node, newAppend()));
        all.add(_ -> caller.read(Via.HTTP, node, account.read(0, 1, true, null)));
        Parallel.forEach(all.size(), all, action -> action.apply(node));
        for (Thread call : pausedCalls) {
            call.join();
        }
    }

    private Request.Append newAppend() {
        return account.append(Request.Append.ANY_VERSION, jobs.events(new SplittableRandom()));
    }

    private void append(HawserClient client) {
        Request.Append append = newAppend();
        account.learn(append, caller.record(append, caller.askThrough(client, append)).reply());
    }

    private void read(HawserClient client, boolean withToken) {
        Request.Read read = account.read(0, 1, true, withToken ? account.token() : null);
        caller.record(read, caller.askThrough(client, read));
    }

    private void feed(HawserClient client) {
        new FeedReader(caller, client, FeedReader.Source.ofStream(account), false).read();
    }

    private void readByCommand(Path profile) {
        try {
            new InProcess(profile).run("", "read", account.stream.tenant(), account.stream.name(), "--limit", "1");
        } catch (CliException refused) {
            // Its only seed may be the liar. What counts is whether the liar was sent the read.
        }
    }

    @Override
    public void close() {
        woken.complete(null);
        idle.forEach(HawserClient::close);
        paused.close();
    }
}
