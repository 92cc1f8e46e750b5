package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.loop.Settings;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code credential revoke}. */
@Command(description = "Revoke a credential, on open connections too. Returns once no node can honour it, which takes 30 s if one does not answer.")
public final class CredentialRevoke extends AdminCommand {
    /** A node that stays {@code unconfirmed} for long enough has stopped serving, and is not in {@code mayHonour}. */
    record Revoked(String id, Set<Integer> unconfirmed, Set<Integer> mayHonour) {}

    private static final Duration BRIEFLY = Duration.ofSeconds(2);

    @Parameters(paramLabel = "ID", description = "Its id from `credential list`, or the key itself.")
    private String given = "";

    @Option(names = "--no-wait", description = "Do not wait for nodes that do not answer; name them.")
    private boolean noWait;

    private static long id(String text) {
        BearerKey key = BearerKey.parse(text);
        requireUsage(key != null || text.matches("[0-9a-f]{16}"),
                "that is neither a key nor an id of 16 hex digits; `hawser credential list` shows the ids");
        return key == null ? HexFormat.fromHexDigitsToLong(text) : key.hash().high();
    }

    @Override
    protected void checkUsage() {
        id(given);
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        long id = id(given);
        BearerKey own = BearerKey.parse(admin.profile().key());
        if (own != null && own.hash().high() == id) {
            throw CliException.failed("that is this profile's own credential; first make another with"
                    + " `hawser credential create --admin`, and put its key in the profile");
        }
        long index = admin.order(List.of(new Change.RevokeCredential(id)));
        Topology topology = admin.directory().topology();
        Map<Integer, Long> leaving = latelyRemoved(admin, topology);
        Deadline removalsExpire = Spread.expiryOf(leaving.values().stream().max(Long::compare).orElse(0L));
        Spread spread = new Spread(admin, topology, index, Set.of());
        StaleMajorities majorities = StaleMajorities.honouringCredential(topology);
        boolean settles = !noWait
                && spread.await(unheard -> majorities.among(unheard).isEmpty(), new Deadline(Spread.PATIENCE));
        if (settles) {
            Deadline silenceExpires = Spread.expiryOf(Settings.CUT_OFF_MILLIS);
            if (!spread.await(Set::isEmpty, new Deadline(BRIEFLY)) || !leaving.isEmpty()) {
                terminal().progress("waiting up to 30 s, after which a node that is cut off serves nothing: "
                        + Names.nodes(union(spread.unheard(), leaving.keySet())));
                spread.await(Set::isEmpty, silenceExpires);
                removalsExpire.sleepOut();
            }
        } else if (noWait) {
            spread.await(Set::isEmpty, new Deadline(BRIEFLY));
        }
        report(new Revoked(HexFormat.of().toHexDigits(id), spread.unheard(),
                settles ? Set.of() : union(spread.unheard(), leaving.keySet())), majorities.among(spread.unheard()));
    }

    private void report(Revoked revoked, Set<Integer> together) {
        String text = "Revoked credential " + revoked.id() + ".";
        if (!together.isEmpty()) {
            text += " It may still be honoured by " + Names.nodes(revoked.mayHonour()) + ". Of those, "
                    + Names.nodes(together) + " can keep a shard serving without the others, for as long as they are"
                    + " cut off. Start, reconnect or remove them, and run this again.";
        } else if (!revoked.mayHonour().isEmpty()) {
            text += " For up to 30 s it may still be honoured by " + Names.nodes(revoked.mayHonour()) + ".";
        } else if (!revoked.unconfirmed().isEmpty()) {
            text += " No answer came from " + Names.nodes(revoked.unconfirmed()) + ", which can no longer honour it.";
        }
        print(revoked, text);
        if (!noWait && !revoked.mayHonour().isEmpty()) {
            exitFailed();
        }
    }

    /** A node that was cut off when it was removed hears of neither order. Gives the milliseconds that each has left. */
    private static Map<Integer, Long> latelyRemoved(Admin admin, Topology topology) {
        Map<Integer, Long> left = new TreeMap<>();
        List<NodeEntry> removed = topology.nodes().stream().filter(NodeEntry::removed).toList();
        List<Outcome> orders = removed.isEmpty() ? List.of() : admin.evidence().list(AdminClient::audit, () -> {});
        long now = System.currentTimeMillis();
        for (Outcome order : orders) {
            // An order's time is when it was signed, and it may have been offered for a while before it committed.
            long millis = Settings.CUT_OFF_MILLIS
                    - Math.max(0, now - order.timeMillis() - Admin.ORDER_PATIENCE.toMillis());
            if (millis > 0) {
                removed.stream().filter(node -> node.since() == order.index())
                        .forEach(node -> left.put(node.id(), millis));
            }
        }
        return left;
    }

    private static Set<Integer> union(Set<Integer> some, Set<Integer> others) {
        Set<Integer> all = new TreeSet<>(some);
        all.addAll(others);
        return all;
    }
}
