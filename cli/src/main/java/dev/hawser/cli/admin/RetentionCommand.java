package dev.hawser.cli.admin;

import dev.hawser.admin.Deadline;
import dev.hawser.admin.RuleCalls;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.node.config.Quantities;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands under {@code retention}. */
public abstract class RetentionCommand extends RuleCommand {
    record Shown(String tenant, String prefix, @Nullable Long maxAgeSeconds) {}

    /** A command whose order may keep events longer, which a restore must then not undo. */
    abstract static class Changing extends RetentionCommand {
        @Mixin
        private Patience patience = new Patience();

        /** A refused clearing waits too, since it may be the repeat of a run that gave the order and then timed out. */
        final void order(Admin admin, RuleCalls.Ordered before, Change change) throws InterruptedException {
            Deadline deadline = patience.deadline();
            Outcome outcome = admin.submit(Admin.draft(List.of(change)));
            if (outcome.refusal() == null || change instanceof Change.ClearRetention) {
                admin.awaitSpread(outcome.index());
                voidApprovals(admin, before.shards(), deadline);
                awaitArchive(admin, List.of(), deadline, patience.seconds);
            }
            Admin.applied(outcome);
        }
    }

    /** {@code retention set}. */
    @Command(description = "Have a tenant's events expire, for good, once they are older than an age. If some already are, it needs --yes.")
    public static final class Setting extends Changing {
        @Option(names = "--prefix", paramLabel = "TEXT", required = true, description = "The streams whose names begin with this; '' for all.")
        private String prefix = "";

        @Option(names = "--max-age", paramLabel = "TIME", required = true, description = "How long after its append an event is kept, in s, h or d, such as 12h or 90d.")
        private String maxAge = "";

        @Option(names = "--yes", description = "Confirm that the events that are already older are to be lost.")
        private boolean yes;

        private long seconds() {
            requireUsage(!maxAge.matches("(?i)[0-9]+ *m(o|onths?|in)?"),
                    "--max-age has no unit m, which could be minutes or months; give s, h or d, such as 180d");
            try {
                Duration age = Quantities.duration(maxAge);
                requireUsage(age.toSeconds() >= 1 && age.toMillisPart() == 0, "--max-age takes whole seconds, from 1s");
                return age.toSeconds();
            } catch (IllegalArgumentException malformed) {
                throw CliException.usage("--max-age: \"" + maxAge + "\" is not a time such as 30s, 12h or 90d");
            }
        }

        @Override
        protected void checkUsage() {
            super.checkUsage();
            requirePrefix(prefix);
            seconds();
        }

        @Override
        protected void run(Admin admin) throws InterruptedException {
            RuleCalls.Ordered ordered = ordered(admin);
            String loss = yes
                    ? null
                    : new ExpiryPreview(admin.client(), admin.directory().topology(), ordered, prefix, seconds())
                            .loss(admin.evidence().now());
            requireUsage(loss == null, "nothing was set, since " + loss + ". Events older than " + age(seconds())
                    + " would expire at once, and that cannot be undone; add --yes to go on");
            order(admin, ordered, new Change.SetRetention(tenant, prefix, seconds()));
            if (ordered.expiryIsPaused()) {
                terminal().note("hawser: " + RuleBook.PAUSED);
            }
            printRow(new Shown(tenant, prefix, seconds()),
                    "Tenant " + tenant + "'s events expire after " + age(seconds()) + ", in " + streams(prefix) + ".");
        }
    }

    /** {@code retention clear}. */
    @Command(description = "End the retention of exactly this prefix. What has expired does not come back.")
    public static final class Clear extends Changing {
        @Option(names = "--prefix", paramLabel = "TEXT", description = "The prefix that it was set with (default: '').")
        private String prefix = "";

        @Override
        protected void checkUsage() {
            super.checkUsage();
            requirePrefix(prefix);
        }

        @Override
        protected void run(Admin admin) throws InterruptedException {
            order(admin, ordered(admin), new Change.ClearRetention(tenant, prefix));
            printRow(new Shown(tenant, prefix, null),
                    "Cleared tenant " + tenant + "'s retention of " + streams(prefix) + ".");
        }
    }

    /** {@code retention resume}. */
    @Command(description = "Let events expire again after a restore, or a recovery of the directory. First repeat any hold or change of retention that it lost.")
    public static final class Resume extends AdminCommand {
        record Resumed(boolean paused) {}

        @Override
        protected void run(Admin admin) throws InterruptedException {
            admin.awaitSpread(admin.order(List.of(new Change.ResumeExpiry())));
            printRow(new Resumed(false), "Events expire as their retentions say.");
        }
    }

    /** {@code retention list}. */
    @Command(description = "List a tenant's retentions, one to a line.")
    public static final class Listing extends RetentionCommand {
        @Override
        protected void run(Admin admin) {
            ordered(admin).rules().maxAges().stream().sorted(Comparator.comparing(TenantRules.MaxAge::prefix))
                    .forEach(each -> printRow(new Shown(tenant, each.prefix(), each.seconds()),
                            "%-8s %s".formatted(age(each.seconds()), streams(each.prefix()))));
        }
    }

    private static String age(long seconds) {
        if (seconds % 3600 == 0) {
            return seconds % 86_400 == 0 ? seconds / 86_400 + "d" : seconds / 3600 + "h";
        }
        return seconds + "s";
    }
}
