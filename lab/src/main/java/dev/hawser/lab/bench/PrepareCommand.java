package dev.hawser.lab.bench;

import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.HawserCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(description = "Make a load's tenants once, for runs with --tenant-set to share.")
public final class PrepareCommand extends HawserCommand {
    record Prepared(String tenantSet, int tenants) {}

    @Parameters(paramLabel = "NAME", description = "Names the set: its tenants are NAME-0, NAME-1 and so on.")
    String name = "";

    @Mixin
    LoadOptions load = new LoadOptions();

    @Override
    protected void run() throws IOException, InterruptedException {
        Workload workload = load.workload(false);
        TenantSet tenants = new TenantSet(name, workload.shares().length);
        try (Admin admin = Admin.connect(profilePath())) {
            tenants.create(admin, load.widths(workload, admin.client().routes().shards().size()), terminal());
        }
        print(new Prepared(name, tenants.size()),
                "Made " + tenants.size() + " tenants. Use them with 'hawser bench --tenant-set " + name + "'.");
    }
}
