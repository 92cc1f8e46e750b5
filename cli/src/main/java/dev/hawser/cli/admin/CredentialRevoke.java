package dev.hawser.cli.admin;

import dev.hawser.admin.Enforcement;
import dev.hawser.admin.Provisioning;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Change;
import java.util.HexFormat;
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
        Enforcement reached = enforce(admin, new Change.RevokeCredential(id()));
        String name = HexFormat.of().toHexDigits(id());
        print(new Revoked(name, reached.unconfirmed(), new TreeSet<>(reached.mayIgnore())),
                "Revoked credential " + name + "." + reached.caveat("honour", "honoured"));
    }
}
