package dev.hawser.cli.admin;

import dev.hawser.admin.Answers;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.RuleCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.ShardRange;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.directory.Build;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.RulesInForce;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Parameters;

/** A command about which of one tenant's events are kept. */
abstract class RuleCommand extends AdminCommand {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant.")
    String tenant = "";

    @Override
    protected void checkUsage() {
        requireName("tenant name", tenant);
    }

    static void requirePrefix(String prefix) {
        if (!prefix.isEmpty()) {
            requireName("prefix", prefix);
        }
        requireUsage(!prefix.endsWith("*"), "a prefix is not a pattern; leave out the *");
    }

    private static void requireName(String what, String name) {
        String problem = Limits.nameProblem(what, name);
        requireUsage(problem == null, String.valueOf(problem));
    }

    static String streams(String prefix) {
        return prefix.isEmpty() ? "all streams" : "streams that begin with " + prefix;
    }

    /** As a majority of the directory gives it. */
    final RuleCalls.Ordered ordered(Admin admin) {
        return list(admin, (_, node) -> List.of(new RuleCalls(admin.client()).ordered(node, tenant))).getFirst();
    }

    /** For each shard, the answers of a majority of its members, or none. */
    private Map<Integer, List<RulesInForce>> inForce(Admin admin, Collection<Integer> shards,
            Map<Integer, Long> voidThrough) {
        Topology topology = admin.directory().topology();
        return Admin
                .await(Answers.of(shards,
                        shard -> new RuleCalls(admin.client()).inForce(topology, tenant, shard,
                                voidThrough.getOrDefault(shard, 0L))))
                .given();
    }

    /** The prefix of each hold that the directory or a shard has, by id. After a recovery only one of them may have it. */
    final Map<Id128, String> holds(Admin admin, RuleCalls.Ordered ordered, Consumer<String> silent) {
        Map<Id128, String> holds = new LinkedHashMap<>();
        ordered.rules().holds().forEach(held -> holds.put(held.id(), held.prefix()));
        inForce(admin, ordered.shards().shards(), Map.of()).forEach((shard, answers) -> {
            if (answers.isEmpty()) {
                silent.accept("shard " + shard + " does not say which holds it has; see `hawser status`");
            }
            answers.forEach(answer -> answer.holds().forEach(hold -> holds.putIfAbsent(hold.id(), hold.prefix())));
        });
        return holds;
    }

    static void failUnavailable(String why) {
        throw CliException.of(ErrorCode.UNAVAILABLE, why);
    }

    /** Waits until a majority of each of the tenant's shards has carried out an order. */
    final void awaitShards(Admin admin, ShardRange shards, Predicate<RulesInForce> done, Deadline deadline)
            throws InterruptedException {
        await(admin, shards.shards(), Map.of(), (_, answers) -> answers.stream().allMatch(done), deadline);
    }

    /** Waits until each expiry that was approved before now has committed, or never can. */
    final void voidApprovals(Admin admin, ShardRange shards, Deadline deadline) throws InterruptedException {
        ClusterStatus status = onceOrdered(() -> Waiting.outlast(deadline, admin::status));
        List<Integer> older = status.reports().values().stream()
                .filter(report -> report.version().newestLevel() < Build.FIFTH_LEVEL).map(NodeStatus::node).toList();
        List<Integer> able = shards.shards().stream()
                .filter(shard -> Collections.disjoint(status.topology().placement(shard).hosts(), older)).toList();
        if (able.size() < shards.width()) {
            terminal().note("hawser: an earlier release runs on " + Names.nodes(older)
                    + ", and cannot stop an expiry that is already under way");
        }
        Map<Integer, Long> first = new HashMap<>();
        await(admin, able, first, (shard, answers) -> {
            long control = first.computeIfAbsent(shard,
                    _ -> answers.stream().mapToLong(RulesInForce::control).max().orElseThrow());
            return answers.stream().allMatch(answer -> answer.control() > control);
        }, deadline);
    }

    private void await(Admin admin, List<Integer> shards, Map<Integer, Long> voidThrough,
            BiPredicate<Integer, List<RulesInForce>> done, Deadline deadline) throws InterruptedException {
        Set<Integer> left = new TreeSet<>(shards);
        while (true) {
            onceOrdered(() -> Waiting.outlast(deadline, () -> inForce(admin, List.copyOf(left), voidThrough)))
                    .forEach((shard, answers) -> {
                        if (!answers.isEmpty() && done.test(shard, answers)) {
                            left.remove(shard);
                        }
                    });
            if (left.isEmpty()) {
                return;
            } else if (!deadline.pause()) {
                throw CliException.of(ErrorCode.OUTCOME_UNKNOWN,
                        "it is ordered, and not yet carried out on " + Names.shards(left) + "; run the command again");
            }
        }
    }

    /** Waits until a restore would have the order too, if there is an archive. */
    final void awaitArchive(Admin admin, List<Integer> shards, Deadline deadline, int seconds)
            throws InterruptedException {
        var _ = onceOrdered(() -> {
            ClusterStatus status = Waiting.outlast(deadline, admin::status);
            return ArchiveSummary.of(status).location() == null
                    ? status
                    : new Flush(admin, Stream.concat(Stream.of(Shards.DIRECTORY), shards.stream()).toList())
                            .await(deadline, seconds, terminal());
        });
    }

    /** An order that stands may have removed events already, so a wait that fails after it must not read as a refusal. */
    private static <T> T onceOrdered(Waiting.Look<T> wait) throws InterruptedException {
        try {
            return wait.get();
        } catch (CliException | HawserException failure) {
            throw CliException.unknown("it is ordered, and takes effect, but " + failure.getMessage()
                    + "; run the command again");
        }
    }
}
