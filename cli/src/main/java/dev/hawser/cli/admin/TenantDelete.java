package dev.hawser.cli.admin;

import dev.hawser.admin.Deadline;
import dev.hawser.admin.RuleCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.log.RulesInForce;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenant delete}. */
@Command(description = "Remove all of a tenant's events, for good. Its name can never be used again.")
public final class TenantDelete extends RuleCommand {
    record Deleted(String tenant, boolean deleted) {}

    @Option(names = "--yes", description = "Confirm that the events are to be lost.")
    private boolean yes;

    @Mixin
    private Patience patience = new Patience();

    @Override
    protected void checkUsage() {
        super.checkUsage();
        requireUsage(yes, "deleting a tenant cannot be undone; add --yes to go on");
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Deadline deadline = patience.deadline();
        RuleCalls.Ordered ordered = ordered(admin);
        if (!ordered.rules().released().containsAll(holds(admin, ordered, RuleCommand::failUnavailable).keySet())) {
            throw CliException.of(ErrorCode.HELD, RuleBook.held(tenant));
        }
        if (!ordered.rules().isDeleted()) {
            admin.order(List.of(new Change.DeleteTenant(tenant)));
        }
        awaitShards(admin, ordered.shards(), RulesInForce::isDeleted, deadline);
        awaitArchive(admin, ordered.shards().shards(), deadline, patience.seconds);
        printRow(new Deleted(tenant, true), "Deleted tenant " + tenant
                + ". Its events are hidden; `hawser archive purge` removes their bytes.");
    }
}
