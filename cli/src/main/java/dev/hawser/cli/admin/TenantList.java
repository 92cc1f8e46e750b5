package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Names;
import dev.hawser.admin.RuleCalls;
import dev.hawser.admin.TenantInfo;
import dev.hawser.directory.accounts.TenantRules;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;

/** {@code tenant list}. */
@Command(description = "List the tenants, one to a line.")
public final class TenantList extends AdminCommand {
    record Listed(String tenant, List<Integer> shards, long quota,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean frozen,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String keyDelimiter,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean deleted) {}

    @Override
    protected void run(Admin admin) {
        Set<String> deleted = Set.copyOf(list(admin, (_, node) -> new RuleCalls(admin.client()).all(node).stream()
                .filter(TenantRules::isDeleted).map(TenantRules::tenant).toList()));
        for (TenantInfo tenant : list(admin, AdminClient::tenants)) {
            List<Integer> shards = tenant.shards().shards();
            String delimiter = tenant.shards().keyDelimiter();
            printRow(
                    new Listed(tenant.name(), shards, tenant.bytesPerSecond(), tenant.frozen(), delimiter,
                            deleted.contains(tenant.name())),
                    "%-32s %s".formatted(tenant.name(), Names.shards(shards))
                            + (tenant.bytesPerSecond() == 0
                                    ? ""
                                    : ", at most " + tenant.bytesPerSecond() + " bytes/s")
                            + (delimiter.isEmpty() ? "" : ", key delimiter " + delimiter)
                            + (tenant.frozen() ? ", frozen" : "")
                            + (deleted.contains(tenant.name()) ? ", deleted" : ""));
        }
    }
}
