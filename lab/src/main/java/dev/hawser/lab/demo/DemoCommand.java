package dev.hawser.lab.demo;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.NodeStatus;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.InProcess;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.ScratchCluster;
import dev.hawser.cli.events.EventText;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.client.HawserClient;
import dev.hawser.client.ReadOptions;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.proof.FolderAudit;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Start five nodes, append and read, kill a leader, forge a frame, verify the chains, and stop.")
public final class DemoCommand extends HawserCommand {
    private static final int NODES = 5;
    private static final int SHARDS = 16;
    private static final String TENANT = "acme";
    private static final String STREAM = "account-42";

    @Option(names = "--base-port", paramLabel = "P", description = "The first of 15 ports (default: any free ones).")
    @Nullable
    Integer basePort;

    private final Map<String, Object> outcome = new LinkedHashMap<>();
    private int steps;

    @Override
    protected void run() throws IOException, InterruptedException, ExecutionException {
        long start = System.nanoTime();
        int ports = basePort == null ? Ports.freeBase(NODES) : requireRange("--base-port", basePort, 1, 65_500);
        step("Start five nodes, each a process with its own keys, ports and folder");
        try (ScratchCluster scratch = new ScratchCluster("demo", ClusterSpec.of(NODES, SHARDS, ports))) {
            LocalCluster cluster = scratch.cluster();
            cluster.up(terminal()::progress);
            show(SHARDS + " shards take writes, each with five replicas");
            try (HawserClient client = cluster.connect()) {
                play(cluster, client);
            }
            verifyChains(cluster);
        }
        double seconds = Math.round((System.nanoTime() - start) / 1e8) / 10.0;
        outcome.put("seconds", seconds);
        print(outcome, "\nDone in " + seconds + " s, and nothing is left running. For a cluster that stays:"
                + " hawser cluster up --dir DIR");
    }

    private void play(LocalCluster cluster, HawserClient client)
            throws IOException, InterruptedException, ExecutionException {
        AdminClient admin = new AdminClient(client);
        step("Create the tenant " + TENANT + ", and append an invoice to its stream " + STREAM);
        String key = new InProcess(cluster.adminProfile()).json("", "tenant", "create", TENANT).path("key").asText();
        HawserClient tenant = client.withKey(key);
        int shard = tenant.locate(TENANT).shardOf(STREAM);
        Event invoice = Event.json("inv-1", "Invoiced", "{\"amount\": 120}");
        Reply.Appended first = tenant.append(TENANT, STREAM, 0, List.of(invoice));
        int leader = admin.status().get().shard(shard).leader();
        check(leader != 0, "shard " + shard + " has no leader");
        show("version " + first.version() + " is committed on shard " + shard + ", which node " + leader + " leads");
        show("commit token " + first.token());

        int follower = leader % NODES + 1;
        step("Read it back from follower " + follower + ", with the token");
        expect(tenant.atNode(follower), first.token(), List.of(invoice));

        step("Kill the leader, and append a payment");
        long killed = System.nanoTime();
        cluster.kill(leader);
        Event payment = Event.json("pay-1", "Paid", "{\"amount\": 120}");
        Reply.Appended second = tenant.append(TENANT, STREAM, 1, List.of(payment));
        long failoverMillis = (System.nanoTime() - killed) / 1_000_000;
        int successor = admin.status().get().shard(shard).leader();
        show("version " + second.version() + " is committed " + failoverMillis + " ms after the kill; node " + successor
                + " leads now");
        Reply.Appended retry = tenant.append(TENANT, STREAM, 0, List.of(invoice));
        check(retry.duplicate() && retry.version() == 1, "a retry was not recognised");
        show("a retry of inv-1 writes nothing, and gets its first result: version " + retry.version());
        outcome.putAll(new TreeMap<>(Map.of("killed", leader, "new_leader", successor, "failover_ms", failoverMillis)));

        int victim = cluster.ids().stream().filter(id -> id != leader && id != successor).findFirst().orElseThrow();
        step("Send follower " + victim + " a forged refund, over a link opened with the dead leader's TLS key");
        Receipt receipt = ReceiptJson.decode(tenant.receipt(TENANT, STREAM, 2).getBytes(StandardCharsets.UTF_8));
        forge(cluster.node(leader), cluster.node(victim), receipt, admin);
        expect(tenant.atNode(victim), null, List.of(invoice, payment));

        step("Check the payment's receipt, trusting nothing but the cluster's id");
        receipt.verify(TrustRoot.of(Hash.parse(client.cluster())));
        show("nodes " + receipt.proof().checkpoint().seals().stream().map(Seal::node).sorted().toList()
                + " signed that it is committed");
    }

    private void forge(LocalNode stolen, LocalNode victim, Receipt last, AdminClient admin)
            throws IOException, InterruptedException, ExecutionException {
        long before = badSignatures(admin, victim.id());
        long after = before;
        try (Forger forger = new Forger()) {
            forger.send(stolen, victim, last, Event.json("ref-1", "Refunded", "{\"amount\": 1000000}"));
            for (int tries = 0; after == before && tries < 200; tries++) {
                Thread.sleep(50);
                after = badSignatures(admin, victim.id());
            }
        }
        check(after > before, "node " + victim.id() + " did not count the forged frame");
        show("refused: its counter of bad signatures went from " + before + " to " + after + ", and it still holds");
        outcome.put("forged_frames_refused", after - before);
    }

    private static long badSignatures(AdminClient admin, int node) throws InterruptedException, ExecutionException {
        NodeStatus report = admin.reports(List.of(node)).get().given().get(node);
        if (report == null) {
            throw CliException.failed("the demo failed: node " + node + " does not answer");
        }
        return report.rejected().getOrDefault(Rejection.BAD_SIGNATURE.code(), 0L);
    }

    private void expect(HawserClient replica, @Nullable String token, List<Event> events) {
        List<StoredEvent> read = replica.read(TENANT, STREAM, ReadOptions.forward().withToken(token)).events();
        read.forEach(event -> show(EventText.plain(event, false).replace("\t", "  ")));
        check(read.stream().map(StoredEvent::event).toList().equals(events), "the read differs from what was written");
    }

    private void verifyChains(LocalCluster cluster) throws IOException, InterruptedException {
        step("Stop, and verify every link, seal and election on all five disks");
        cluster.stopAll();
        TrustRoot root = TrustRoot.of(cluster.genesis().cluster());
        long entries = 0;
        for (LocalNode node : cluster.nodes()) {
            FolderAudit.Summary found = FolderAudit.verify(node.data(), root, _ -> {});
            show("node " + node.id() + ": " + found.entries() + " entries verified");
            entries += found.entries();
        }
        outcome.put("entries_verified", entries);
    }

    private void step(String title) {
        say((steps == 0 ? "" : "\n") + ++steps + ". " + title);
    }

    private void show(String fact) {
        say("   " + fact);
    }

    private static void check(boolean holds, String problem) {
        if (!holds) {
            throw CliException.failed("the demo failed: " + problem);
        }
    }
}
