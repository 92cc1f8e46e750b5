package dev.hawser.cli.admin;

import dev.hawser.admin.Enforcement;
import dev.hawser.directory.records.Change;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tenant freeze}. */
@Command(description = "Refuse a tenant's new events, whatever the key. Returns once no node can take one, which takes 30 s if one does not answer.")
public class TenantFreeze extends EnforcedCommand {
    /** {@code tenant unfreeze}. */
    @Command(description = "Let a frozen tenant append again.")
    public static final class Undo extends TenantFreeze {
        @Override
        boolean freezes() {
            return false;
        }
    }

    record Changed(String tenant, boolean frozen, Set<Integer> unconfirmed, Set<Integer> mayIgnore) {}

    @Parameters(paramLabel = "NAME", description = "The tenant.")
    private String name = "";

    boolean freezes() {
        return true;
    }

    @Override
    protected final void run(Admin admin) throws InterruptedException {
        Enforcement reached = enforce(admin, new Change.SetFrozen(name, freezes()));
        printRow(new Changed(name, freezes(), reached.unconfirmed(), reached.mayIgnore()),
                "Tenant " + name + (freezes() ? " is frozen." : " can append again.")
                        + reached.caveat("ignore", "ignored"));
    }
}
