package dev.hawser.cli.admin;

import dev.hawser.cli.support.HawserCommand;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code keys split}. */
@Command(description = "Move the authority's secret out of an admin profile of release 0.1.0, into a file of its own. It contacts no node.")
public final class KeysSplit extends HawserCommand {
    record Split(String authorityFile) {}

    @Override
    protected void run() throws IOException {
        AuthoritySecrets secrets = new AuthoritySecrets(profilePath());
        secrets.split();
        print(new Split(secrets.location().toString()), "The authority's secret is in " + secrets.location()
                + ". Back that file up. Older copies of the profile hold the secret too, until"
                + " `hawser keys rotate --authority`.");
    }
}
