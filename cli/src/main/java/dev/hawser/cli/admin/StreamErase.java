package dev.hawser.cli.admin;

import dev.hawser.admin.Provisioning;
import dev.hawser.api.EraseOrder;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stream erase}. */
@Command(description = "Remove all of a stream's events, for good. It takes a credential that may erase, or the authority.")
public final class StreamErase extends AdminCommand {
    record Erased(String tenant, String stream, String token, boolean hadEvents, boolean duplicate) {}

    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant's name.")
    private String tenant = "";

    @Parameters(index = "1", paramLabel = "STREAM", description = "The stream's name.")
    private String stream = "";

    @Option(names = "--yes", description = "Confirm that the events are to be lost.")
    private boolean yes;

    @Override
    protected void checkUsage() {
        requireUsage(yes, "erasing a stream cannot be undone; add --yes to go on");
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Reply.Erased done = erase(admin);
        String named = "stream " + stream + " of " + tenant;
        printRow(new Erased(tenant, stream, done.token(), done.hadEvents(), done.duplicate()),
                done.duplicate()
                        ? "The " + named + " was already erased."
                        : "Erased " + named
                                + (done.hadEvents()
                                        ? ". Its events are hidden; `hawser archive purge` removes their bytes."
                                        : ", which had no events. Check its name."));
    }

    /** No admin key may erase by itself, so the authority's holder makes one that may. */
    private Reply.Erased erase(Admin admin) throws InterruptedException {
        try {
            return admin.client().erase(tenant, stream);
        } catch (HawserException refusal) {
            if (refusal.code() != ErrorCode.FORBIDDEN || !admin.secrets().areAtHand()) {
                throw refusal;
            }
        }
        admin.client().locate(tenant);
        String key = admin.provisioning()
                .createCredential(Access.READ, List.of(tenant), "stream erase by " + Admin.actor(),
                        Duration.ofMinutes(EraseOrder.VALID_MINUTES), true)
                .key();
        Reply.Erased done = admin.client().withKey(key).erase(tenant, stream);
        // It expires anyway, but until it is revoked the command of level 3 cannot list any credential.
        var _ = admin.record(new Change.RevokeCredential(Provisioning.credentialId(key)));
        return done;
    }
}
