package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.directory.records.Outcome;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code audit}. */
@Command(description = "List every order, oldest first: which credential gave it, when, what, and whether it was refused.")
public final class Audit extends AdminCommand {
    record Listed(long index, String time, String actor, int authority, String summary, @Nullable String refusal) {}

    @Override
    protected void run(Admin admin) {
        for (Outcome order : list(admin, AdminClient::audit)) {
            String time = Instant.ofEpochMilli(order.timeMillis()).truncatedTo(ChronoUnit.SECONDS).toString();
            printRow(
                    new Listed(order.index(), time, order.actor(), order.authority(), order.summary(), order.refusal()),
                    "%6d  %s  %s: %s%s".formatted(order.index(), time, order.actor(), order.summary(),
                            order.refusal() == null ? "" : " (refused: " + order.refusal() + ")"));
        }
    }
}
