package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Names;
import dev.hawser.admin.TenantInfo;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code tenant list}. */
@Command(description = "List the tenants, one to a line.")
public final class TenantList extends AdminCommand {
    record Listed(String tenant, List<Integer> shards, long quota,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean frozen,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String keyDelimiter) {}

    @Override
    protected void run(Admin admin) {
        for (TenantInfo tenant : list(admin, AdminClient::tenants)) {
            List<Integer> shards = tenant.shards().shards();
            String delimiter = tenant.shards().keyDelimiter();
            printRow(new Listed(tenant.name(), shards, tenant.bytesPerSecond(), tenant.frozen(), delimiter),
                    "%-32s %s".formatted(tenant.name(), Names.shards(shards))
                            + (tenant.bytesPerSecond() == 0
                                    ? ""
                                    : ", at most " + tenant.bytesPerSecond() + " bytes/s")
                            + (delimiter.isEmpty() ? "" : ", key delimiter " + delimiter)
                            + (tenant.frozen() ? ", frozen" : ""));
        }
    }
}
