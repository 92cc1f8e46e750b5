package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hawser.admin.AdminClient;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code credential list}. */
@Command(description = "List the credentials, one to a line. Their keys are not stored.")
public final class CredentialList extends AdminCommand {
    record Listed(String id, String access, boolean allTenants, List<String> tenants, String label,
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean expired,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean erase) {
        String line() {
            return "%s  %-11s  %s%s%s".formatted(id, access + (erase ? "+erase" : ""),
                    allTenants ? "(all tenants)" : String.join(", ", tenants),
                    expiresAt == null ? "" : (expired ? "  expired " : "  expires ") + expiresAt,
                    label.isEmpty() ? "" : "  # " + label);
        }
    }

    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Only those that reach this tenant.")
    private @Nullable String tenant;

    static String name(Access access) {
        return access.name().toLowerCase(Locale.ROOT);
    }

    @Override
    protected void run(Admin admin) {
        for (Credential each : list(admin, AdminClient::credentials)) {
            Listed listed = listed(each);
            if (tenant == null || listed.allTenants || listed.tenants.contains(tenant)) {
                printRow(listed, listed.line());
            }
        }
    }

    static Listed listed(Credential each) {
        return new Listed(each.name(), name(each.access()), each.tenants().isEmpty() && !each.access().isRole(),
                each.tenants().stream().sorted().toList(), each.label(), Objects.toString(each.expires(), null),
                each.hasExpired(System.currentTimeMillis()), each.erases());
    }
}
