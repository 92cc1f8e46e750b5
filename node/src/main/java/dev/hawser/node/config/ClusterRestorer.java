package dev.hawser.node.config;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.admin.pki.RosterFile;
import dev.hawser.api.KeyRank;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Roster;
import dev.hawser.files.OwnerOnly;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.restore.ArchivedDirectory;
import dev.hawser.restore.Cut;
import dev.hawser.restore.EraFounder;
import dev.hawser.restore.ErasuresPastCut;
import dev.hawser.restore.RestoreException;
import dev.hawser.restore.Restored;
import dev.hawser.transport.Der;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Makes a restored cluster's files: the same that {@link ClusterFounder} makes for a new one. */
public final class ClusterRestorer {
    private final Hash cluster;
    private final Profile admin;
    private final Authority authority;
    private final EraFounder founder;
    private final ArchivedDirectory archived;
    private final boolean drill;

    /**
     * Throws {@link RestoreException} unless {@code held} has the archive's newest authority, or one that only restores
     * have replaced since.
     */
    public ClusterRestorer(ArchivedDirectory archived, Profile admin, List<Authority> held, boolean drill) {
        this.archived = archived;
        this.admin = admin;
        this.drill = drill;
        cluster = archived.directory().cluster();
        int newest = archived.directory().topology().authorities().size() - 1;
        SigningKey key = EraFounder.newestAuthority(archived.directory(),
                held.stream().map(Authority::signingKey).toList());
        if (key == null) {
            throw lacks(newest, held);
        }
        founder = new EraFounder(archived, newest, key, new SecureRandom(), drill);
        authority = Authority.of(founder.heirEpoch(), founder.heir());
    }

    private static RestoreException lacks(int epoch, List<Authority> held) {
        return new RestoreException(
                "the archive's directory needs the secret of its authority " + epoch + ", and this file"
                        + " has " + held.stream().map(Authority::epoch).toList() + "; use the authority file from "
                        + (held.getLast().epoch() < epoch
                                ? "after `hawser keys rotate --authority`"
                                : "before the rotation or the restore that made this one"));
    }

    /**
     * Writes the files, and then adds the era to the archive.
     *
     * @param machines with any ids: the nodes get the next unused ones, in this order
     * @param settings a node's own configuration lines, given its place in {@code machines}
     */
    public Restored restore(Path out, List<NodeSpec> machines, Function<NodeSpec, Map<String, String>> settings,
            List<Cut> cuts, List<ErasuresPastCut> erasures, ArchiveLocation location, String actor) throws IOException {
        int first = founder.firstNodeId();
        List<NodeSpec> nodes = IntStream.range(0, machines.size()).mapToObj(at -> machines.get(at).withId(first + at))
                .toList();
        List<Bundle.FirstKeys> keys = nodes.parallelStream()
                .map(node -> Bundle.FirstKeys.issue(cluster, authority, node, KeyRank.epoch(founder.keyRank()),
                        settings.apply(machines.get(node.id() - first))))
                .toList();
        List<Change> also = new ArrayList<>(List.of(new Change.SetArchive(location)));
        // The profile's credential may be from after the cut, and a cluster that nobody can operate is not restored.
        // A drill's files must hold no key that the real cluster takes.
        Credential known = archived.directory().unrevoked(admin.key());
        BearerKey fresh = !drill && known != null && known.lastingAdmin()
                ? null
                : new BearerKey(Passes.newKey(new SecureRandom()));
        if (fresh != null) {
            also.add(new Change.IssueCredential(Credential.of(fresh.hash(), Access.ADMIN, List.of(), "restore")));
        }
        Restored restored = founder.found(nodes, id -> signer(keys.get(id - first)), Der.bytes(authority.ca()), cuts,
                also, actor,
                System.currentTimeMillis());

        Directory directory = restored.directory();
        byte[] genesis = directory.genesis().encode();
        OwnerOnly.createFolders(out);
        for (int at = 0; at < nodes.size(); at++) {
            NodeSpec node = nodes.get(at);
            Bundle bundle = Bundle.create(ClusterFounder.bundleFolder(out, node.id()), cluster, genesis,
                    directory.topology(), directory.position(), keys.get(at), node, settings.apply(machines.get(at)));
            PrivateFiles.replace(bundle.seed(), restored.seed(node.id()).encode());
            for (ErasuresPastCut past : erasures) {
                if (!past.kept().isEmpty() && directory.hosts(past.shard(), node.id())) {
                    new KeptRemovalsFile(past.shard(), past.kept()).saveIn(bundle.folder());
                }
            }
        }
        List<Authority> inForce = List.of(authority);
        TrustFolder.write(out, cluster, directory.topology(), directory.version(), inForce);
        Path profile = ClusterFounder.adminProfile(out);
        AuthorityFile.save(AuthorityFile.beside(profile), admin.cluster(), inForce);
        RosterFile.beside(profile, cluster)
                .add(Roster.of(directory.topology(), RosterEntries.appliedIn(directory.audit())));
        // What the old profile knew of the directory may be from after the cut.
        new Profile(admin.cluster(), ClusterFounder.seeds(nodes), inForce.stream().map(Authority::ca).toList(),
                authority.issueClient(cluster), fresh == null ? admin.key() : fresh.text(directory.version()),
                List.of(),
                directory.topology().retirements(directory.version())).save(profile);
        restored.publish(archived.catalog().store(), new SecureRandom());
        return restored;
    }

    private Signer signer(Bundle.FirstKeys keys) {
        return new Signer(cluster, keys.issued().keyCertificate(), keys.secrets().signing());
    }
}
