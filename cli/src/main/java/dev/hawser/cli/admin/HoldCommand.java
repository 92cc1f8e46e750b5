package dev.hawser.cli.admin;

import dev.hawser.admin.Deadline;
import dev.hawser.admin.RuleCalls;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hold add}, {@code hold release} and {@code hold list}. */
public abstract class HoldCommand extends RuleCommand {
    record Shown(String tenant, String prefix, boolean held) {}

    @Option(names = "--prefix", paramLabel = "TEXT", description = "The streams whose names begin with this (default: all).")
    String prefix = "";

    @Mixin
    Patience patience = new Patience();

    @Override
    protected final void checkUsage() {
        super.checkUsage();
        requirePrefix(prefix);
    }

    /** {@code hold add}. */
    @Command(description = "Stop erasure, expiry and deletion of a tenant's streams. Returns once its shards and the archive have the hold.")
    public static final class Add extends HoldCommand {
        @Override
        protected void run(Admin admin) throws InterruptedException {
            Deadline deadline = patience.deadline();
            RuleCalls.Ordered ordered = ordered(admin);
            // Where nothing voids a late release, only a hold that it does not name is safe from it.
            Id128 id = ordered.rules().holds().stream().filter(held -> held.prefix().equals(prefix))
                    .map(TenantRules.Held::id).findFirst().filter(_ -> admin.evidence().voidsLateOrders())
                    .orElseGet(Admin::newOrderId);
            admin.order(List.of(new Change.PlaceHold(tenant, id, prefix)));
            awaitShards(admin, ordered.shards(),
                    shard -> shard.holdsAreBinding() && shard.holds().stream().anyMatch(hold -> hold.id().equals(id)),
                    deadline);
            awaitArchive(admin, ordered.shards().shards(), deadline, patience.seconds);
            printRow(new Shown(tenant, prefix, true), "Tenant " + tenant + " has a hold on " + streams(prefix) + ".");
        }
    }

    /** {@code hold release}. */
    @Command(description = "End the hold on exactly this prefix. Events that are past their retention then expire at once.")
    public static final class Release extends HoldCommand {
        @Override
        protected void run(Admin admin) throws InterruptedException {
            Deadline deadline = patience.deadline();
            RuleCalls.Ordered ordered = ordered(admin);
            Map<Id128, String> holds = holds(admin, ordered, RuleCommand::failUnavailable);
            holds.values().removeIf(other -> !other.equals(prefix));
            if (holds.isEmpty()) {
                // It releases nothing, and voids a hold that is still on its way.
                var _ = admin.submit(Admin.draft(List.of(new Change.ReleaseHold(tenant, Id128.ZERO))));
                throw CliException
                        .failed("tenant " + tenant + " has no hold on " + streams(prefix) + "; see `hawser hold list`");
            }
            admin.order(holds.keySet().stream().map(id -> new Change.ReleaseHold(tenant, id)).toList());
            awaitShards(admin, ordered.shards(),
                    shard -> shard.holds().stream().noneMatch(hold -> holds.containsKey(hold.id())), deadline);
            printRow(new Shown(tenant, prefix, false),
                    "Released tenant " + tenant + "'s hold on " + streams(prefix) + ".");
        }
    }

    /** {@code hold list}. */
    @Command(description = "List a tenant's holds, one to a line.")
    public static final class Listing extends RuleCommand {
        @Override
        protected void run(Admin admin) {
            new TreeSet<>(holds(admin, ordered(admin), why -> terminal().note("hawser: " + why)).values())
                    .forEach(prefix -> printRow(new Shown(tenant, prefix, true), streams(prefix)));
        }
    }
}
