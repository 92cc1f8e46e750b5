package dev.hawser.cli.admin;

import dev.hawser.admin.Enforcement;
import dev.hawser.admin.Names;
import dev.hawser.admin.Provisioning;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code credential revoke}. */
@Command(description = "Revoke a credential, on open connections too. Returns once no node can honour it, which takes 30 s if one does not answer.")
public final class CredentialRevoke extends EnforcedCommand {
    record Revoked(String id, Set<Integer> unconfirmed, Set<Integer> mayHonour) {}

    @Parameters(paramLabel = "ID", description = "Its id from `credential list`, or the key itself.")
    private String given = "";

    private long id() {
        try {
            return Provisioning.credentialId(given);
        } catch (HawserException malformed) {
            throw CliException.usage(malformed.failure().message());
        }
    }

    @Override
    protected void checkUsage() {
        id();
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        BearerKey own = BearerKey.parse(admin.profile().key());
        if (own != null && own.hash().high() == id()) {
            throw CliException.failed("that is this profile's own credential; first make another with"
                    + " `hawser credential create --admin`, and put its key in the profile");
        }
        boolean seesStatus = maySeeStatus(admin);
        Enforcement reached = enforce(admin, new Change.RevokeCredential(id()));
        String name = HexFormat.of().toHexDigits(id());
        Set<Integer> mayHonour = new TreeSet<>(reached.mayIgnore());
        String caveat = reached.caveat("honour", "honoured");
        // A node of an earlier release gives its status however long it is cut off.
        if (seesStatus && !reached.unconfirmed().isEmpty() && admin.survey().level() < Build.THIRD_LEVEL) {
            fallShort();
            mayHonour.addAll(reached.unconfirmed());
            caveat = (reached.isComplete() ? "" : caveat) + " It may still see the status and the cluster's map at "
                    + Names.nodes(reached.unconfirmed()) + ", for as long as that has not heard. Start, reconnect or"
                    + " remove what is named, and run this again.";
        }
        print(new Revoked(name, reached.unconfirmed(), mayHonour), "Revoked credential " + name + "." + caveat);
    }

    /** Whether it is an admin's, a monitor's or a provisioner's. Once revoked, any for no named tenant may have been. */
    private boolean maySeeStatus(Admin admin) {
        long id = id();
        try {
            return admin.evidence()
                    .list((calls, node) -> calls.credentials(node).stream().filter(each -> each.id() == id).toList(),
                            () -> {
                                throw CliException.failed("no majority agrees");
                            })
                    .stream().allMatch(each -> each.tenants().isEmpty() && !each.access().isForEvents());
        } catch (HawserException | CliException inDoubt) {
            return true;
        }
    }
}
