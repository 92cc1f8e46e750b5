package dev.hawser.cli;

import dev.hawser.admin.Names;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.admin.AdminCommand;
import dev.hawser.cli.admin.AuthoritySecrets;
import dev.hawser.cli.admin.Lockout;
import dev.hawser.cli.admin.Suspects;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.accounts.Grant;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keys recover}. After the {@link Lockout} it runs the ordinary commands, and so completes as they do. */
@Command(description = "After a theft of the authority or an admin key: replace the authority, all node keys and every admin credential, and end or list whatever the thief made. It is safe to interrupt and run again.")
public final class KeysRecover extends HawserCommand {
    private static final int REVOCATIONS_PER_ORDER = 10_000;
    private static final int MOST_LINES = 50;

    /** Something that an operator must judge, and the order that made it. */
    record Doubt(long index, String what) {}

    /**
     * {@code cutOff} are nodes that await {@code keys enrol}, and {@code problems} the steps that failed. All of it is the
     * word of the {@code directory}'s members, which are given by their addresses.
     */
    record Recovered(boolean finished, int authority, List<String> revoked, List<Integer> removed, List<Integer> cutOff,
            List<Doubt> review, List<String> problems, List<String> directory) {}

    @Option(names = "--after", paramLabel = "INDEX", description = "The last line of `audit` that is surely yours, or 0. Later credentials are revoked, and later nodes removed. Without it they are only listed.")
    private @Nullable Long after;

    @Option(names = "--keep", paramLabel = "ID", description = "A later credential's id or node's number that is yours. May be repeated. No admin credential is kept.")
    private Set<String> kept = new HashSet<>();

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "60", description = "Stop waiting for each step after this long (default: ${DEFAULT-VALUE}).")
    private int seconds;

    @Option(names = "--no-wait", description = "Do not wait out the 30 s for which a silent or removed node may still honour a revoked key.")
    private boolean noWait;

    private final List<String> revoked = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    @Override
    protected void run() throws IOException, InterruptedException {
        long trusted = after == null ? 0 : requireRange("--after", after, 0, Long.MAX_VALUE);
        AdminCommand.requireUsage(kept.isEmpty() || after != null, "--keep goes with --after");
        AdminCommand.requireUsage(kept.stream().allMatch(id -> id.matches("[0-9a-f]{16}|[1-9][0-9]{0,8}")),
                "--keep takes a credential's id of 16 hex digits, or a node's number");

        long readmittedAt = Lockout.carryOut(profilePath());
        if (trusted >= readmittedAt) {
            problems.add("--after " + trusted + " is past the end of `hawser audit`, so it ended nothing.");
        }
        // The thief's nodes go first, so that they get no new keys. Nothing waits for their shards to move yet.
        List<Integer> strangers = sweep(trusted);
        strangers.forEach(node -> attempt("node", "remove", node.toString(), "--no-wait"));
        retireOldAuthorities();
        // The first lists may have come from impostors, which are cut off by now.
        List<Integer> removed = Stream.concat(strangers.stream(), sweep(trusted).stream()).distinct()
                .filter(this::remove).toList();
        if (!revoked.isEmpty() && !noWait) {
            // A node that has this order has the earlier revocations too.
            require("credential", "revoke", revoked.getLast());
        }
        report(trusted, removed);
    }

    /** Revokes the credentials that must go, and returns the nodes that must. */
    private List<Integer> sweep(long trusted) throws IOException, InterruptedException {
        try (Admin admin = Admin.connect(profilePath())) {
            Suspects suspects = Suspects.find(admin, trusted);
            List<Credential> ended = Stream.concat(suspects.admins().stream(), suspects.credentials().stream()
                    .map(Suspects.Issued::credential).filter(each -> mustGo(each.name()))).toList();
            for (int from = 0; from < ended.size(); from += REVOCATIONS_PER_ORDER) {
                admin.awaitSpread(admin.order(ended.stream().skip(from).limit(REVOCATIONS_PER_ORDER)
                        .map(each -> new Change.RevokeCredential(each.id())).toList()));
            }
            ended.forEach(each -> revoked.add(each.name()));
            return suspects.nodes().stream().map(Grant::node).filter(node -> mustGo(node.toString())).toList();
        }
    }

    private boolean mustGo(String id) {
        return after != null && !kept.contains(id);
    }

    /** A node that is down does not hold this up, unless a shard cannot do without it. */
    private void retireOldAuthorities() throws IOException {
        String unfinished = attempt("keys", "rotate", "--authority", "--timeout=" + seconds);
        if (unfinished == null) {
            return;
        }
        try (Admin admin = Admin.connect(profilePath())) {
            if (admin.directory().topology().authorityFloor() == admin.authority().epoch()) {
                problems.add(unfinished);
            } else {
                require("keys", "revoke", "--authority");
            }
        }
    }

    /** The thief may have made shards depend on the node. Then they are moved off it first. */
    private boolean remove(int node) {
        String[] removal = {"node", "remove", Integer.toString(node), "--timeout=" + seconds};
        return attempt(removal) == null
                || (require("node", "drain", Integer.toString(node), "--timeout=" + seconds) && require(removal));
    }

    /** Runs a command, and returns why it failed, or null. */
    private @Nullable String attempt(String... command) {
        terminal().progress(String.join(" ", command));
        try {
            new InProcess(profilePath()).run("", command);
            return null;
        } catch (CliException failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    private boolean require(String... command) {
        String failure = attempt(command);
        return failure == null || !problems.add(failure);
    }

    private void report(long trusted, List<Integer> removed) throws IOException {
        try (Admin admin = Admin.connect(profilePath())) {
            Suspects left = Suspects.find(admin, trusted);
            Topology topology = admin.directory().topology();
            List<Doubt> review = (after != null
                    ? left.orders().stream()
                            .map(order -> new Doubt(order.index(), order.actor() + ": " + order.summary()))
                    : Stream.concat(left.nodes().stream().map(grant -> describe(grant, topology)),
                            left.credentials().stream().map(KeysRecover::describe)))
                    .toList();
            int authority = admin.authority().epoch();
            List<Integer> cutOff = topology.members().stream()
                    .filter(node -> node.keyFloor() == KeyRank.of(authority, 0) && node.newestRank() == node.keyFloor())
                    .map(NodeEntry::id).toList();
            Recovered result = new Recovered(problems.isEmpty() && (after != null || review.isEmpty()), authority,
                    revoked, removed, cutOff, review, problems, directoryAddresses(admin));
            print(result, text(result, admin.secrets()));
            if (!result.finished()) {
                exitFailed();
            }
        }
    }

    /** From the routes that this session dialled, which a thief who holds the directory cannot disguise. */
    private static List<String> directoryAddresses(Admin admin) {
        List<Reply.NodeRoute> nodes = admin.client().routes().nodes();
        return nodes.stream().filter(node -> node.isMember() && admin.calls().quorum().members().contains(node.id()))
                .map(Reply.NodeRoute::address).toList();
    }

    private static Doubt describe(Grant grant, Topology topology) {
        return new Doubt(grant.index(), "node " + grant.node() + " at " + topology.node(grant.node()).spec().peer());
    }

    private static Doubt describe(Suspects.Issued issued) {
        Credential credential = issued.credential();
        String reach = credential.tenants().isEmpty()
                ? "all tenants"
                : credential.tenants().stream().sorted().collect(Collectors.joining(", "));
        String access = credential.access().name().toLowerCase(Locale.ROOT);
        return new Doubt(issued.index(),
                "credential " + credential.name() + (credential.access().isRole() ? "" : " for " + reach)
                        + ", " + access + (credential.label().isEmpty() ? "" : ", labelled " + credential.label()));
    }

    private String text(Recovered result, AuthoritySecrets secrets) {
        List<String> lines = new ArrayList<>();
        lines.add("Only authority " + result.authority() + " gives orders now. Back up " + secrets.location() + ".");
        lines.add("Revoked " + Names.count(revoked.size(), "credential") + ". " + profilePath()
                + " has the only admin key.");
        if (!result.removed().isEmpty()) {
            lines.add("Removed " + Names.nodes(result.removed()) + ".");
        }
        if (!result.cutOff().isEmpty()) {
            lines.add("Cut off until `hawser keys enrol --node N`: " + Names.nodes(result.cutOff()) + ".");
        }
        lines.add("This is the word of " + String.join(", ", result.directory())
                + ", which hold the directory. It counts only if those machines are yours.");
        lines.add("Hand out new profiles and trust files: old ones still trust the stolen authority.");
        if (!result.review().isEmpty()) {
            lines.add(after != null
                    ? "Review these orders. Their tenants, quotas, placements, removals and revocations stand:"
                    : "Not finished: these are in force, and the thief may have made them. Find your own last order in"
                            + " `hawser audit`, and run this again with --after INDEX.");
            // The newest are the likeliest to be the thief's.
            int hidden = Math.max(0, result.review().size() - MOST_LINES);
            result.review().stream().skip(hidden)
                    .forEach(doubt -> lines.add("%6d  %s".formatted(doubt.index(), Terminal.printable(doubt.what()))));
            if (hidden > 0) {
                lines.add("        and " + hidden + " more, which `hawser audit` and `hawser credential list` show");
            }
        }
        problems.forEach(problem -> lines.add("Not finished: " + problem));
        return String.join("\n", lines);
    }
}
