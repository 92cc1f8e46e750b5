package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.Spread;
import dev.hawser.admin.Warrant;
import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.admin.pki.KeyRequest;
import dev.hawser.admin.pki.Revocations;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.transport.Der;
import dev.hawser.wire.WireReader;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keys enrol}. */
@Command(description = "Give a new key straight to a running node that has only a retired one. It needs no quorum. A retired key proves nothing, so the node must also have the fingerprint that you read on its machine.")
public final class KeysEnrol extends AdminCommand {
    record Enrolled(int node, int keyEpoch) {}

    @Option(names = "--node", paramLabel = "N", required = true, description = "The node.")
    private int node;

    @Option(names = "--fingerprints", paramLabel = "FILE", description = Fingerprints.HELP)
    private @Nullable Path fingerprintsFile;

    private boolean knowsCredential = true;

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Topology topology = admin.evidence().bestDirectory().topology();
        NodeEntry entry = member(topology, node);
        admin.requireGenuine(topology);
        Profile profile = admin.profile();
        // The node may be under any earlier authority, so for this one exchange all of them are trusted.
        Profile lenient = new Profile(profile.cluster(), profile.seeds(),
                topology.authorities().stream().map(each -> Der.certificate(each.certificate())).toList(),
                admin.certificate(), profile.key(), List.of());
        Reply.Routes routes = topology.routes(0);
        try (HawserClient client = HawserClient.connect(lenient,
                ClientOptions.defaults().withRoutes(() -> routes).withRetiredKeysAccepted())) {
            byte[] challenge = Fingerprints.challenge();
            KeyRequest next = KeyRequest.decode(new Fingerprints(fingerprintsFile, profilePath()).open(node, challenge,
                    ask(admin, topology, client, AdminClient.NEXT_KEYS, challenge)));
            List<String> names = HttpsNames.approved(topology, node, next.inUse());
            NodeStatus report = WireReader.leading(ask(admin, topology, client, AdminClient.STATUS, new byte[0]),
                    NodeStatus::read);
            long rankInUse = Rotation.rankInUse(topology, node, report);
            int authority = Math.max(topology.authorityInUse(), KeyRank.authority(rankInUse));
            IssuedKey issued = Rotation.issue(admin, admin.authority(authority), entry, rankInUse, next.keys(), names);
            if (issued == null) {
                throw CliException.failed("node " + node + " says that it has had " + Revocations.UNRECORDED_KEYS
                        + " keys that the directory has not recorded, and no revocation would reach another; bring the"
                        + " directory back, and run this again");
            }
            int epoch = KeyRank.epoch(issued.rank());
            String action = "enrol node " + node + " with key " + epoch;
            if (knowsCredential) {
                new AdminClient(client).announce(node, Admin.actor(), action);
            }
            var _ = ask(admin, topology, client, "install-keys", issued.encode());
            Rotation.noteNames(names, terminal());
            print(new Enrolled(node, epoch), "Enrolled node " + node + " with key " + epoch + ".");
            if (!profile.seeds().contains(entry.spec().client()) && admin.evidence().isConfirmed()) {
                ProfileFile.refreshSeeds(profilePath(), topology, terminal());
            }
            if (!admin.record(new Change.Remark(action))) {
                noteUnlisted();
                return;
            }
            if (admin.evidence().bestDirectory().topology().node(node).newestRank() < issued.rank()) {
                // A node that never reported this key could otherwise keep it through `keys revoke`.
                admin.record(new Change.IssueKey(issued));
            }
            refreshTrust(admin, issued.rank());
        }
    }

    /** A node that was cut off before the profile's credential was made, as by {@code keys recover}, gets the authority's word. */
    private byte[] ask(Admin admin, Topology topology, HawserClient client, String operation, byte[] body) {
        try {
            return client.call(node, operation, body);
        } catch (HawserException refusal) {
            if (refusal.code() != ErrorCode.BEHIND && refusal.code() != ErrorCode.UNAUTHENTICATED) {
                throw CliException.of(refusal.code(), refusal.failure().message());
            }
            knowsCredential = false;
            Id128 challenge = WireReader.whole(Admin.await(client.callAsync(node, Warrant.CALL, new byte[0])),
                    Id128::read);
            return Admin.await(client.callAsync(node, Warrant.CALL,
                    Warrant.sign(admin.cluster(), topology.authorities(), admin.authority(), node, challenge, operation,
                            body)
                            .encode()));
        }
    }

    /** The node's earlier keys are retired once the directory has seen this one in use. */
    private void refreshTrust(Admin admin, long rank) throws InterruptedException {
        Deadline deadline = new Deadline(Spread.PATIENCE);
        try {
            while (admin.directory().topology().node(node).keyFloor() < rank) {
                if (!deadline.pause()) {
                    throw CliException.failed("the directory has not yet seen the new key in use");
                }
            }
            TrustFiles.refresh(admin, profilePath(), terminal());
        } catch (CliException e) {
            terminal().note("hawser: the node is enrolled, but the trust files are as they were (" + e.getMessage()
                    + "); run `hawser trust export` later");
        }
    }
}
