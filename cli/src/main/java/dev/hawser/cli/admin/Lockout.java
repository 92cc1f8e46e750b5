package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.DirectoryQuorum;
import dev.hawser.admin.Evidence;
import dev.hawser.admin.pki.Authority;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Takes the power to give orders from every other holder of the authority. It reuses no secret, not even one that an
 * interrupted run saved, since whatever was on disk may have been stolen too.
 */
public final class Lockout {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** The indexes of the order that issued the new admin key, and of the last that an earlier authority could give. */
    public record Done(long readmittedAt, long endedAt) {}

    private Lockout() {}

    /** Leaves a new admin key in the profile, and a new authority as the only one whose orders count. */
    public static Done carryOut(Path file) throws IOException, InterruptedException {
        new AuthoritySecrets(file).keepForBackups(_ -> true);
        long index = renewAdminKey(file, Admin::draft);
        try (Admin admin = Admin.connect(file)) {
            int newest = admin.directory().topology().authorities().size() - 1;
            Authority current = admin.authority();
            if (current.epoch() < newest) {
                throw overtaken(admin.secrets());
            }
            admin.requireClustersTime();
            Authority next = current.next();
            admin.secrets().update(held -> Stream.concat(held.stream(), Stream.of(next)).toList());
            long ended = admin.order(
                    List.of(AuthorityChange.publication(admin.cluster(), current, next), new Change.EndOrders()));
            // Every unfinished run adds an authority, and a certificate's chain reaches back only so far.
            ProfileFile.update(file, now -> new Profile(now.cluster(), now.seeds(),
                    Stream.concat(Stream.of(next.ca()), now.roots().stream()).toList(), now.certificate(), now.key(),
                    now.authorities(), now.retirements()));
            admin.awaitSpread(ended);
            return new Done(index, ended);
        }
    }

    /** The order also goes with no credential, because the thief may have revoked the profile's. */
    static long renewAdminKey(Path file, Function<List<Change>, SignedCommand> draft)
            throws IOException, InterruptedException {
        Profile profile = Profile.load(file);
        AuthoritySecrets secrets = new AuthoritySecrets(file);
        BearerKey key = new BearerKey(Passes.newKey(new SecureRandom()));
        Change issue = new Change.IssueCredential(Credential.of(key.hash(), Access.ADMIN, List.of(), "admin"));
        try (HawserClient client = HawserClient.connect(profile.withKey(key.text(0)))) {
            for (Authority held : secrets.read().reversed()) {
                Optional<Outcome> outcome = Evidence.untilInTime(draft.apply(List.of(issue)),
                        command -> readmit(new AdminClient(client),
                                new AdminClient(client.withKey(profile.key())), command.id(),
                                command.sign(Hash.parse(profile.cluster()), held.epoch(), held.signingKey())));
                if (outcome.isPresent()) {
                    long index = Admin.applied(outcome.get()).index();
                    ProfileFile.update(file, now -> new Profile(now.cluster(), now.seeds(), now.roots(),
                            now.certificate(), key.text(index), now.authorities(), now.retirements()));
                    return index;
                }
            }
            throw overtaken(secrets);
        }
    }

    /** Empty if a majority says that the order's authority gives no orders. {@code calls} have the key that it issues. */
    private static Optional<Outcome> readmit(AdminClient calls, AdminClient asBefore, Id128 id, byte[] order)
            throws InterruptedException {
        Deadline deadline = new Deadline(PATIENCE);
        do {
            calls.refreshQuorum();
            DirectoryQuorum quorum = calls.quorum();
            // Anyone can crowd out a call with no key. Only the authority can revoke the one that this has.
            var _ = asBefore.offer(quorum.members(), order);
            Optional<AdminClient.Readmission> agreed = quorum
                    .agreed(Admin.await(calls.readmit(quorum.members(), order)).given());
            if (agreed.filter(AdminClient.Readmission::authorityIsRefused).isPresent()) {
                return Optional.empty();
            }
            Optional<Outcome> outcome = agreed.map(AdminClient.Readmission::outcome)
                    .or(() -> new Evidence(calls).outcome(id));
            if (outcome.isPresent()) {
                return outcome;
            }
        } while (deadline.pause());
        throw CliException.of(ErrorCode.UNAVAILABLE,
                "the directory took no order, so nobody is locked out yet; start its members and run this again");
    }

    private static CliException overtaken(AuthoritySecrets secrets) {
        return CliException.failed("a newer authority than the one in " + secrets.location() + " has been published."
                + " If it is yours, run this with its file. If not, the thief owns the cluster, and no command can take"
                + " it back: stop every node now, and see \"The thief took the cluster\" in"
                + " docs/operating/stolen-keys.md");
    }
}
