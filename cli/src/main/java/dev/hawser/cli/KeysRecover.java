package dev.hawser.cli;

import dev.hawser.admin.Enforcement;
import dev.hawser.admin.Names;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.admin.AdminCommand;
import dev.hawser.cli.admin.AuthoritySecrets;
import dev.hawser.cli.admin.Lockout;
import dev.hawser.cli.admin.Suspects;
import dev.hawser.cli.admin.Suspects.Doubt;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserException;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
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

    /**
     * {@code cutOff} are nodes that await {@code keys enrol}, {@code standing} what may serve the thief and was not undone,
     * and {@code problems} the steps that failed. All of it is the word of the {@code directory}'s members, which are given
     * by their addresses.
     */
    record Recovered(boolean finished, int authority, List<String> revoked, List<Integer> removed, List<Integer> cutOff,
            List<Doubt> standing, List<Doubt> review, List<String> problems, List<String> directory) {}

    @Option(names = "--after", paramLabel = "INDEX", description = "The last line of `audit` that is surely yours, or 0. Later credentials are revoked, and nodes that were added or moved later are removed. Without it they are only listed.")
    private @Nullable Long after;

    @Option(names = "--keep", paramLabel = "ID", description = "A later credential's id or node's number that is yours. May be repeated. No admin credential is kept.")
    private Set<String> kept = new HashSet<>();

    @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "60", description = "Stop waiting for each step after this long (default: ${DEFAULT-VALUE}).")
    private int seconds;

    @Option(names = "--no-wait", description = "Do not wait out the 30 s for which a silent or removed node may still honour a revoked key.")
    private boolean noWait;

    private final List<String> revoked = new ArrayList<>();
    private final Set<String> problems = new LinkedHashSet<>();
    /** The thief gave no order after this index. */
    private long through;

    @Override
    protected void run() throws IOException, InterruptedException {
        long trusted = after == null ? 0 : requireRange("--after", after, 0, Long.MAX_VALUE);
        AdminCommand.requireUsage(kept.isEmpty() || after != null, "--keep goes with --after");
        AdminCommand.requireUsage(kept.stream().allMatch(id -> id.matches("[0-9a-f]{16}|[1-9][0-9]{0,8}")),
                "--keep takes a credential's id of 16 hex digits, or a node's number");

        Lockout.Done lockout = Lockout.carryOut(profilePath());
        through = lockout.endedAt();
        if (trusted >= lockout.readmittedAt()) {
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
            awaitRevocations();
        }
        report(trusted, removed);
    }

    /** Revokes the credentials that must go, and returns the nodes that must. */
    private List<Integer> sweep(long trusted) throws IOException, InterruptedException {
        try (Admin admin = Admin.connect(profilePath())) {
            Suspects suspects;
            long seen;
            do {
                seen = through;
                suspects = Suspects.find(admin, trusted, through);
                revoke(admin, ended(suspects));
            } while (through > seen);
            List<Integer> nodes = strangers(suspects);
            if (nodes.size() == admin.directory().topology().members().size()) {
                problems.add("every node was added or moved after " + trusted + ", so none was removed. Name your own"
                        + " with --keep.");
                return List.of();
            }
            return nodes;
        }
    }

    private void revoke(Admin admin, List<Credential> ended) throws InterruptedException {
        for (int from = 0; from < ended.size(); from += REVOCATIONS_PER_ORDER) {
            List<Credential> some = ended.subList(from, Math.min(ended.size(), from + REVOCATIONS_PER_ORDER));
            long index = admin.order(some.stream().map(each -> new Change.RevokeCredential(each.id())).toList());
            admin.awaitSpread(index);
            // A provisioner's orders outlive its authority's.
            if (some.stream().anyMatch(each -> each.access() == Access.PROVISIONER)) {
                through = index;
            }
        }
        ended.forEach(each -> revoked.add(each.name()));
    }

    /** A node that has this order has the earlier revocations too. One that was cut off meanwhile will never hear. */
    private void awaitRevocations() throws IOException, InterruptedException {
        try (Admin admin = Admin.connect(profilePath())) {
            Enforcement reached = admin.provisioning().enforce(
                    new Change.RevokeCredential(Provisioning.credentialId(revoked.getLast())), true,
                    terminal()::progress);
            if (!reached.isComplete()) {
                problems.add("each key is revoked." + reached.caveat("honour", "honoured"));
            }
        } catch (HawserException | CliException failure) {
            problems.add(String.valueOf(failure.getMessage()));
        }
    }

    private List<Credential> ended(Suspects suspects) {
        return Stream.concat(suspects.admins().stream(), suspects.credentials().stream()
                .map(Suspects.Issued::credential).filter(each -> mustGo(each.name()))).toList();
    }

    private List<Integer> strangers(Suspects suspects) {
        return suspects.nodes().stream().map(Suspects.Stranger::node).filter(node -> mustGo(node.toString())).toList();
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
        if (failure != null) {
            problems.add(failure);
        }
        return failure == null;
    }

    private void report(long trusted, List<Integer> removed) throws IOException {
        try (Admin admin = Admin.connect(profilePath())) {
            Suspects left = Suspects.find(admin, trusted, through);
            Topology topology = admin.directory().topology();
            List<Doubt> review = (after != null
                    ? left.orders().stream()
                            .map(order -> new Doubt(order.index(), order.actor() + ": " + order.summary()))
                    : Stream.concat(left.nodes().stream().map(node -> describe(node, topology)),
                            left.credentials().stream().map(KeysRecover::describe)))
                    .toList();
            int authority = admin.authority().epoch();
            List<Integer> cutOff = topology.members().stream()
                    .filter(node -> node.keyFloor() == KeyRank.of(authority, 0) && node.newestRank() == node.keyFloor())
                    .map(NodeEntry::id).toList();
            if (left.unexamined() != null) {
                problems.add("the orders could not be searched for a moved node or archive, which takes a majority of"
                        + " the directory's members on this release: " + left.unexamined());
            }
            if (problems.isEmpty() && !(ended(left).isEmpty() && strangers(left).isEmpty())) {
                problems.add("credentials or nodes are left that came to light late; run this again");
            }
            Recovered result = new Recovered(
                    problems.isEmpty() && left.standing().isEmpty() && (after != null || review.isEmpty()), authority,
                    revoked, removed, cutOff, left.standing(), review, List.copyOf(problems),
                    directoryAddresses(admin));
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

    private static Doubt describe(Suspects.Stranger node, Topology topology) {
        return new Doubt(node.index(), "node " + node.node() + " at " + topology.node(node.node()).spec().peer());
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
            lines.add("Cut off until `hawser keys enrol --node N`: " + Names.nodes(result.cutOff())
                    + ". Until then the old admin keys may still see the status there.");
        }
        lines.add("This is the word of " + String.join(", ", result.directory())
                + ", which hold the directory. It counts only if those machines are yours.");
        lines.add("Hand out new profiles and trust files: old ones still trust the stolen authority.");
        if (!result.review().isEmpty()) {
            lines.add(after != null
                    ? "Review these orders. Their tenants, quotas, placements, removals and revocations stand:"
                    : "Not finished: these are in force, and the thief may have made them. Find your own last order in"
                            + " `hawser audit`, and run this again with --after INDEX.");
            list(result.review(), lines);
        }
        if (!result.standing().isEmpty()) {
            lines.add("Not finished: these stand, and the thief may have ordered them. Undo any that is not yours. Once"
                    + " nothing else is left, a later --after passes over them.");
            list(result.standing(), lines);
        }
        problems.forEach(problem -> lines.add("Not finished: " + problem));
        return String.join("\n", lines);
    }

    /** The newest are the likeliest to be the thief's. */
    private static void list(List<Doubt> doubts, List<String> lines) {
        int hidden = Math.max(0, doubts.size() - MOST_LINES);
        doubts.stream().skip(hidden)
                .forEach(doubt -> lines.add("%6d  %s".formatted(doubt.index(), Terminal.printable(doubt.what()))));
        if (hidden > 0) {
            lines.add("        and " + hidden + " more, which `hawser audit` and `hawser credential list` show");
        }
    }
}
