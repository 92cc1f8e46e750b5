package dev.hawser.lab.attack;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.admin.Admin;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Gives an order to the cluster of {@code HAWSER_PROFILE}, over connections that are already open.
 *
 * <ul>
 * <li>{@code revoke SECOND TENANT} and {@code remove SECOND NODE} give it at that second of the Unix clock, and print
 * the time from sending it, which is before its commit, until the last node is seen to refuse.
 * <li>{@code spread [NODE]} orders a remark, or that node's removal, and asks the others in rounds until all have it.
 * It suits hundreds of nodes, and overstates the time by up to a round.
 * <li>{@code demote NODE} makes the node every shard's last choice of leader.
 * </ul>
 */
final class Orders {
    private static final long POLL_MILLIS = 10;
    private static final int MOST_POLLS_A_SECOND = 6000;
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Stands for a version of the directory that has the order, whichever that is. */
    private static final long REFUSES = Long.MAX_VALUE;

    private Orders() {}

    public static void main(String[] args) throws Exception {
        try (Admin admin = Admin.connect(Path.of(System.getenv("HAWSER_PROFILE")))) {
            switch (args[0]) {
                case "revoke" -> revoke(admin, Long.parseLong(args[1]), args[2]);
                case "remove" -> remove(admin, Long.parseLong(args[1]), Integer.parseInt(args[2]));
                case "spread" -> spread(admin, args.length > 1 ? Integer.parseInt(args[1]) : 0);
                default -> demote(admin, Integer.parseInt(args[1]));
            }
        }
    }

    private static void revoke(Admin admin, long second, String tenant) throws Exception {
        Provisioning.NewCredential credential = admin.provisioning().createCredential(Access.READ_WRITE,
                List.of(tenant), "");
        Request request = new Request.Locate(credential.key(), tenant);
        time(admin, second, 0, new Change.RevokeCredential(HexFormat.fromHexDigitsToLong(credential.id())),
                node -> admin.client().atNode(node).send(request).join() instanceof Reply.Failure failure
                        && failure.code() == ErrorCode.UNAUTHENTICATED ? REFUSES : 0);
    }

    /** The gate reads the directory for each frame, so a node refuses the removed one from the order's version on. */
    private static void remove(Admin admin, long second, int removed) throws Exception {
        AdminClient calls = new AdminClient(admin.client());
        // The first order of a process takes half a second of its own.
        admin.order(List.of(new Change.Remark("about to remove node " + removed)));
        long before = admin.directory().version();
        time(admin, second, removed, new Change.RemoveNode(removed, before),
                node -> calls.versions(List.of(node)).join().given().getOrDefault(node, before));
    }

    /** Other records may come before the order, so each node's versions are noted until the order's own is known. */
    private static void time(Admin admin, long second, int skipped, Change change, IntToLongFunction versionAt)
            throws Exception {
        List<Integer> nodes = admin.status().reports().keySet().stream().filter(node -> node != skipped).toList();
        Duration pause = Duration.ofMillis(Math.max(POLL_MILLIS, nodes.size() * 1000L / MOST_POLLS_A_SECOND));
        try (var watchers = Executors.newVirtualThreadPerTaskExecutor()) {
            if (watchers
                    .invokeAll(nodes.stream()
                            .<Callable<Boolean>>map(node -> () -> versionAt.applyAsLong(node) == REFUSES).toList())
                    .stream().anyMatch(Future::resultNow)) {
                throw new IllegalStateException("a node refuses before the order");
            }
            Thread.sleep(Math.max(0, second * 1000 - System.currentTimeMillis()));
            long sentAt = System.nanoTime();
            AtomicLong ordered = new AtomicLong(REFUSES);
            List<Future<Long>> watching = nodes.stream().map(node -> watchers
                    .submit(() -> millisUntil(() -> versionAt.applyAsLong(node), ordered::get, sentAt, pause)))
                    .toList();
            ordered.set(admin.order(List.of(change)));
            List<Long> millis = new ArrayList<>();
            for (Future<Long> each : watching) {
                millis.add(each.get());
            }
            Collections.sort(millis);
            long refusing = millis.stream().filter(took -> took < PATIENCE.toMillis()).count();
            System.out.println("refused by " + refusing + " of " + nodes.size() + " after " + millis.getLast()
                    + " ms; by half after " + millis.get(nodes.size() / 2) + ", by 99% after "
                    + millis.get(nodes.size() * 99 / 100));
        }
    }

    /** When a node was first seen at the order's version or a later one, or the patience if it never was. */
    private static long millisUntil(LongSupplier version, LongSupplier ordered, long sentAt, Duration pause)
            throws InterruptedException {
        NavigableMap<Long, Long> firstSeen = new TreeMap<>();
        while (System.nanoTime() - sentAt < PATIENCE.toNanos()) {
            Thread.sleep(pause);
            firstSeen.putIfAbsent(version.getAsLong(), (System.nanoTime() - sentAt) / 1_000_000);
            Map.Entry<Long, Long> reached = firstSeen.ceilingEntry(ordered.getAsLong());
            if (reached != null) {
                return reached.getValue();
            }
        }
        return PATIENCE.toMillis();
    }

    private static void spread(Admin admin, int removed) throws InterruptedException {
        AdminClient calls = new AdminClient(admin.client());
        List<Integer> behind = new ArrayList<>(admin.status().reports().keySet());
        behind.removeIf(node -> node == removed);
        int nodes = behind.size();
        long askedAt = System.nanoTime();
        long version = Collections.max(calls.versions(behind).join().given().values());
        long sentAt = System.nanoTime();
        long index = admin
                .order(List.of(removed == 0 ? new Change.Remark("spread") : new Change.RemoveNode(removed, version)));
        while (!behind.isEmpty()) {
            Map<Integer, Long> versions = calls.versions(behind).join().given();
            behind.removeIf(node -> versions.getOrDefault(node, 0L) >= index);
        }
        System.out.println(
                "at all " + nodes + " after " + (System.nanoTime() - sentAt) / 1_000_000 + " ms; a round takes "
                        + (sentAt - askedAt) / 1_000_000 + " ms");
    }

    private static void demote(Admin admin, int demoted) throws InterruptedException {
        Topology topology = admin.directory().topology();
        admin.order(topology.hostedShards(demoted).stream()
                .map(shard -> new Change.Place(shard, topology.placement(shard).ordered(),
                        topology.placement(shard).target().stream()
                                .sorted(Comparator.comparing(node -> node == demoted)).toList()))
                .toList());
    }
}
