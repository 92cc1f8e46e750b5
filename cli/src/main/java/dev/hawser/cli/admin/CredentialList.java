package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code credential list}. */
@Command(description = "List the credentials, one to a line. Their keys are not stored.")
public final class CredentialList extends AdminCommand {
    record Listed(String id, String access, boolean allTenants, List<String> tenants, String label) {}

    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Only those that reach this tenant.")
    private @Nullable String tenant;

    static String name(Access access) {
        return access.name().toLowerCase(Locale.ROOT);
    }

    @Override
    protected void run(Admin admin) {
        for (Credential each : list(admin, AdminClient::credentials)) {
            List<String> tenants = each.tenants().stream().sorted().toList();
            boolean all = tenants.isEmpty() && !each.access().isRole();
            if (tenant == null || all || tenants.contains(tenant)) {
                printRow(new Listed(each.name(), name(each.access()), all, tenants, each.label()),
                        "%s  %-11s  %s%s".formatted(each.name(), name(each.access()),
                                all ? "(all tenants)" : String.join(", ", tenants),
                                each.label().isEmpty() ? "" : "  # " + each.label()));
            }
        }
    }
}
