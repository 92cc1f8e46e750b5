package dev.hawser.directory;

import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.SignedCommand;
import org.jspecify.annotations.Nullable;

/**
 * An order whose signatures hold.
 *
 * @param authority the epoch of the one that signed it, or that issued its provisioner
 * @param credential the one that signed it, if any
 */
record OpenedOrder(SignedCommand command, int authority, @Nullable Credential credential, int bodyBytes) {
    boolean byProvisioner() {
        return credential != null && credential.access() == Access.PROVISIONER;
    }

    /** Who acted, for the audit list. Builds must agree on it, so the first level keeps the name that was typed. */
    String actor(int level) {
        if (credential == null) {
            return level < Build.SECOND_LEVEL ? command.actor() : "authority " + authority;
        }
        return credential.name() + (credential.label().isEmpty() ? "" : " (" + credential.label() + ")");
    }
}
