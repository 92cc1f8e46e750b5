package dev.hawser.cli.proofs;

import dev.hawser.admin.Answers;
import dev.hawser.admin.ProofCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.LinkWindow;
import dev.hawser.proof.End;
import dev.hawser.proof.ExportHead;
import dev.hawser.proof.ExportPage;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.ProofException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;

/**
 * Fetches the parts of an export. Pages are asked for ahead, and from as few nodes as will do: a tenant's shards lie
 * mixed in each node's log, so every node that serves some reads them all from its disk.
 */
public final class Exporter {
    private static final int PAGES_AHEAD = 16;
    private static final int CHECKPOINTS_AT_ONCE = 32;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private record Asked(CheckpointBody claim, long first, long last, CompletableFuture<ExportPage> page) {}

    private final HawserClient client;
    private final Hash cluster;
    private final ProofCalls calls;
    private final Deque<Asked> ahead = new ArrayDeque<>();
    private final LinkWindow window = new LinkWindow();
    private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();
    private Reply.Routes routes;
    /** Of the export whose pages it fetches. */
    private String challenge = "";
    /** Follows the size of the entries, so that most ranges just fit in a page. */
    private long entriesPerPage = 64;
    /** Ranks the nodes, differently for each export. */
    private final int taste = ThreadLocalRandom.current().nextInt() | 1;

    public Exporter(HawserClient client, String tenant) {
        this.client = client;
        cluster = Hash.parse(client.cluster());
        calls = new ProofCalls(client, tenant);
        routes = client.routes();
    }

    /** A head for a challenge that nobody has seen. */
    public ExportHead head() throws InterruptedException {
        return head(UUID.randomUUID().toString());
    }

    public ExportHead head(String challenge) throws InterruptedException {
        this.challenge = challenge;
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                ExportHead head = gatherHead(challenge);
                head.verify(TrustRoot.ofIssuer(cluster, head.evidence()));
                return head;
            } catch (ProofException tooFewEnds) {
                // Members that are down or catching up give no end, and those of a shard that has moved do not count.
                pause(deadline, String.valueOf(tooFewEnds.getMessage()));
            } catch (ExecutionException noGrounds) {
                // A shard may have moved since its checkpoint, so that is gathered again too.
                pause(deadline, passingTrouble(noGrounds));
            }
        }
    }

    private ExportHead gatherHead(String challenge) throws InterruptedException, ExecutionException {
        List<Integer> shards = client.locate(calls.tenant()).shards();
        List<List<End>> ends = new ArrayList<>();
        List<Checkpoint> checkpoints = new ArrayList<>();
        for (List<Integer> some : shards.stream().gather(Gatherers.windowFixed(CHECKPOINTS_AT_ONCE)).toList()) {
            // Ends come first, so that a fresh checkpoint covers them all.
            some.stream().map(shard -> ends(shard, challenge)).toList()
                    .forEach(answers -> ends.add(List.copyOf(answers.join().given().values())));
            Iterator<CompletableFuture<Checkpoint>> asked = some.stream()
                    .map(shard -> atNextReplica(shard, node -> calls.checkpoint(node, shard))).toList().iterator();
            for (int shard : some) {
                checkpoints.add(orElsewhere(asked.next(), shard, node -> calls.checkpoint(node, shard)));
            }
        }
        List<CheckpointBody> bodies = checkpoints.stream().map(Checkpoint::body).toList();
        return ExportHead.of(atNextReplica(bodies.getFirst().shard(), node -> calls.evidence(node, bodies)).get(),
                checkpoints,
                challenge, ends);
    }

    private CompletableFuture<Answers<End>> ends(int shard, String challenge) {
        return ProofCalls.fromAll(routes.shards().get(shard), node -> calls.end(node, shard, challenge));
    }

    /** False if the shard has lost the entry, as in a put-back. A replica that has proved its end is not merely behind. */
    boolean isInLog(CheckpointBody body, String challenge) throws InterruptedException {
        this.challenge = challenge;
        long index = body.position().index();
        return index == 0 || atAnyReplica(body.shard(), node -> calls.end(node, body.shard(), challenge)
                .thenCompose(
                        _ -> calls.page(node, body, index, index, challenge).thenApply(_ -> true).exceptionallyCompose(
                                failure -> failure.getCause() instanceof HawserException refused
                                        && refused.code() == ErrorCode.BEHIND
                                                ? CompletableFuture.completedFuture(false)
                                                : CompletableFuture.failedFuture(failure))));
    }

    /** Whether the tenant has erased a stream between the ends of two heads. Use this exporter for nothing else afterwards. */
    boolean hasErasure(ExportHead from, ExportHead to) throws InterruptedException {
        for (int at = 0; at < to.checkpoints().size(); at++) {
            CheckpointBody body = to.checkpoints().get(at).body();
            for (long next = from.checkpoints().get(at).body().position().index() + 1; next <= body.position()
                    .index();) {
                ExportPage page = page(List.of(body), next);
                if (page.hasErasure()) {
                    return true;
                }
                ProofException.require(page.count() > 0, "a node gave an empty page");
                next += page.count();
            }
        }
        return false;
    }

    /** The page that starts at an index of the first unfinished shard. Ask in order. */
    public ExportPage page(List<CheckpointBody> unfinished, long first) throws InterruptedException {
        CheckpointBody body = unfinished.getFirst();
        if (ahead.isEmpty()) {
            ahead.add(ask(body, first, body.position().index()));
        } else if (!ahead.getFirst().claim.equals(body)) {
            ahead.addFirst(ask(body, first, body.position().index()));
        } else if (ahead.getFirst().first > first) {
            // The page before this one was full before the end of its range.
            ahead.addFirst(ask(body, first, ahead.getFirst().first - 1));
        }
        askAhead(unfinished);
        Asked asked = ahead.removeFirst();
        ExportPage page = orElsewhere(asked.page, body.shard(), node -> fetch(node, body, first, asked.last));
        entriesPerPage = Math.clamp(page.count() * (768 << 10) / page.bytes().length, 1, 4096);
        return page;
    }

    int pagesAhead() {
        return ahead.size();
    }

    private void askAhead(List<CheckpointBody> unfinished) {
        long most = window.scale(PAGES_AHEAD);
        Asked newest = ahead.getLast();
        long next = newest.last + 1;
        for (CheckpointBody body : unfinished.subList(unfinished.indexOf(newest.claim), unfinished.size())) {
            for (; next <= body.position().index(); next = ahead.getLast().last + 1) {
                if (ahead.size() >= most) {
                    return;
                }
                ahead.addLast(ask(body, next, body.position().index()));
            }
            next = 1;
        }
    }

    private Asked ask(CheckpointBody body, long first, long end) {
        long last = Math.min(end, first + entriesPerPage - 1);
        return new Asked(body, first, last, atNextReplica(body.shard(), node -> fetch(node, body, first, last)));
    }

    private CompletableFuture<ExportPage> fetch(int node, CheckpointBody body, long first, long last) {
        long askedAt = System.nanoTime();
        return calls.page(node, body, first, last, challenge)
                .whenComplete((_, failure) -> window.ended(askedAt, failure == null))
                .thenApplyAsync(bytes -> new ExportPage(cluster, bytes));
    }

    private <T> T orElsewhere(CompletableFuture<T> asked, int shard, IntFunction<CompletableFuture<T>> again)
            throws InterruptedException {
        try {
            return asked.get();
        } catch (ExecutionException e) {
            return atAnyReplica(shard, again);
        }
    }

    private <T> T atAnyReplica(int shard, IntFunction<CompletableFuture<T>> call) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                return atNextReplica(shard, call).get();
            } catch (ExecutionException e) {
                pause(deadline, passingTrouble(e));
            }
        }
    }

    /** Throws unless the call is worth another try. */
    private static String passingTrouble(ExecutionException failure) {
        if (!(failure.getCause() instanceof HawserException refused)) {
            throw new IllegalStateException(failure.getCause());
        }
        if (refused.code() == ErrorCode.ERASED) {
            throw refused;
        } else if (!refused.code().isPassing()) {
            throw givenUp(String.valueOf(refused.getMessage()));
        }
        return String.valueOf(refused.getMessage());
    }

    private void pause(long deadline, String trouble) throws InterruptedException {
        if (System.nanoTime() > deadline) {
            throw givenUp(trouble);
        }
        Thread.sleep(50);
        routes = client.routes();
    }

    private static CliException givenUp(String trouble) {
        return CliException.failed(trouble + "; run the command again to go on");
    }

    private <T> CompletableFuture<T> atNextReplica(int shard, IntFunction<CompletableFuture<T>> call) {
        List<Integer> members = routes.shards().get(shard);
        if (failedNodes.containsAll(members)) {
            failedNodes.clear();
        }
        List<Integer> well = members.stream().filter(node -> !failedNodes.contains(node)).toList();
        List<Integer> choice = well.isEmpty() ? members : well;
        int node = Collections.max(choice, Comparator.comparingInt(member -> member * taste));
        return call.apply(node).whenComplete((_, failure) -> {
            if (failure != null) {
                failedNodes.add(node);
            }
        });
    }
}
