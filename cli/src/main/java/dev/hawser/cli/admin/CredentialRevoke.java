package dev.hawser.cli.admin;

import dev.hawser.cli.CliException;
import dev.hawser.directory.BearerKey;
import dev.hawser.directory.Change;
import dev.hawser.node.admin.Names;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code credential revoke}. */
@Command(description = "Revoke a credential, on open connections too. Returns once every node that answers refuses it.")
public final class CredentialRevoke extends AdminCommand {
    record Revoked(String id, Set<Integer> unconfirmed) {}

    @Parameters(paramLabel = "ID", description = "Its id from `credential list`, or the key itself.")
    private String given = "";

    private static long id(String text) {
        BearerKey key = BearerKey.parse(text);
        requireUsage(key != null || text.matches("[0-9a-f]{16}"),
                "that is neither a key nor an id of 16 hex digits; `hawser credential list` shows the ids");
        return key == null ? HexFormat.fromHexDigitsToLong(text) : key.hash().high();
    }

    @Override
    protected void checkUsage() {
        id(given);
    }

    @Override
    protected void run(Admin admin) throws InterruptedException {
        long id = id(given);
        BearerKey own = BearerKey.parse(admin.profile().key());
        if (own != null && own.hash().high() == id) {
            throw CliException.failed("that is this profile's own credential; first make another with"
                    + " `hawser credential create --admin`, and put its key in the profile");
        }
        Set<Integer> unconfirmed = admin.awaitSpread(admin.order(List.of(new Change.RevokeCredential(id))));
        String name = HexFormat.of().toHexDigits(id);
        print(new Revoked(name, unconfirmed), "Revoked credential " + name + "."
                + (unconfirmed.isEmpty() ? "" : " No confirmation yet from " + Names.nodes(unconfirmed) + "."));
    }
}
