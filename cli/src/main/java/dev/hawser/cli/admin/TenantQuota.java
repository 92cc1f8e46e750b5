package dev.hawser.cli.admin;

import dev.hawser.admin.Provisioning;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tenant quota}. */
@Command(description = "Limit how fast a tenant may append.")
public final class TenantQuota extends AdminCommand {
    record Changed(String tenant, long quota) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The tenant.")
    private String name = "";

    @Parameters(index = "1", paramLabel = "BYTES", description = "Bytes a second, or 0 for no limit.")
    private long quota;

    static void checkQuota(long quota) {
        String problem = Provisioning.quotaProblem(quota);
        requireUsage(problem == null, String.valueOf(problem));
    }

    @Override
    protected void checkUsage() {
        checkQuota(quota);
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        admin.provisioning().setQuota(name, quota);
        printRow(new Changed(name, quota),
                "Tenant " + name + (quota == 0 ? " has no quota." : " may append " + quota + " bytes a second."));
    }
}
