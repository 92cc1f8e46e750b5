package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.pki.Authority;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Takes the power to give orders from every other holder of the authority. It reuses no secret, not even one that an
 * interrupted run saved, since whatever was on disk may have been stolen too.
 */
public final class Lockout {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private Lockout() {}

    /** Leaves a new admin key in the profile, and a new authority as the only one whose orders count. Returns the
     * index of the order that issued the key. */
    public static long carryOut(Path file) throws IOException, InterruptedException {
        long index = renewAdminKey(file);
        try (Admin admin = Admin.connect(file)) {
            int newest = admin.directory().topology().authorities().size() - 1;
            Authority current = admin.authority();
            if (current.epoch() < newest) {
                throw overtaken(admin.secrets());
            }
            Authority next = current.next();
            admin.secrets().update(held -> Stream.concat(held.stream(), Stream.of(next)).toList());
            admin.awaitSpread(admin.order(
                    List.of(AuthorityChange.publication(admin.cluster(), current, next), new Change.EndOrders())));
        }
        return index;
    }

    /** It uses no credential, because the thief may have revoked the profile's. */
    private static long renewAdminKey(Path file) throws IOException, InterruptedException {
        Profile profile = Profile.load(file);
        AuthoritySecrets secrets = new AuthoritySecrets(file);
        BearerKey key = new BearerKey(Passes.newKey(new SecureRandom()));
        Change issue = new Change.IssueCredential(Credential.of(key.hash(), Access.ADMIN, List.of(), "admin"));
        try (HawserClient client = HawserClient.connect(profile.withKey(""))) {
            long index = -1;
            for (Authority held : secrets.read().reversed()) {
                index = readmit(new AdminClient(client),
                        Admin.draft(List.of(issue)).sign(Hash.parse(profile.cluster()), held.epoch(),
                                held.signingKey()));
                if (index >= 0) {
                    break;
                }
            }
            if (index < 0) {
                throw overtaken(secrets);
            }
            String text = key.text(index);
            ProfileFile.update(file,
                    now -> new Profile(now.cluster(), now.seeds(), now.roots(), now.certificate(), text,
                            now.authorities(), now.retirements()));
            return index;
        }
    }

    /** Returns the order's index, or -1 if its authority gives no orders. */
    private static long readmit(AdminClient calls, byte[] order) throws InterruptedException {
        Deadline deadline = new Deadline(PATIENCE);
        while (true) {
            try {
                return calls.readmit(order);
            } catch (HawserException failure) {
                if (failure.code() == ErrorCode.FORBIDDEN) {
                    return -1;
                }
                if (!deadline.pause()) {
                    throw CliException.of(failure.code(), "the directory took no order, so nobody is locked out yet;"
                            + " start its members and run this again: " + failure.failure().message());
                }
            }
        }
    }

    private static CliException overtaken(AuthoritySecrets secrets) {
        return CliException.failed("a newer authority than the one in " + secrets.location() + " has been published."
                + " If it is yours, run this with its file. If not, the thief owns the cluster, and no command can take"
                + " it back: stop every node now, and see \"The thief rotated first\" in docs/operating.md");
    }
}
