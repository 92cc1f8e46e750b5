package dev.hawser.node.keys;

import dev.hawser.admin.pki.NodeChains;
import dev.hawser.admin.pki.PublicKeys;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Protocol;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.TlsKey;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's private keys, in its bundle: the ones in use, and the next ones if it has been asked for them. */
public final class KeyRing {
    private static final String CURRENT = "current.key";
    private static final String NEXT = "next.key";
    private static final int MOST_OFFERS_KEPT = 16;

    private final Path folder;
    private final Hash cluster;
    private final int node;
    private final KnownTrust trust;
    /** Newest first. A rotation that overlaps with a later one may yet issue them. */
    private final Deque<SecretKeys> offeredBefore = new ArrayDeque<>();
    private SecretKeys secrets;
    private boolean erased;
    private volatile NodeKeys current;

    /** Throws {@link NodeRemovedException} for a removed node, having finished erasing its keys. */
    public KeyRing(Path folder, Hash cluster, int node, KnownTrust trust) throws IOException {
        this.folder = folder;
        this.cluster = cluster;
        this.node = node;
        this.trust = trust;
        if (trust.isRemoved(node)) {
            erase();
            throw new NodeRemovedException(node);
        }
        SettingsFile file = read(CURRENT);
        secrets = secrets(file);
        IssuedKey issued = file.required("issued", value -> IssuedKey.decode(SettingsFile.decode(value)));
        Identity identity;
        try {
            identity = Identity.of(Der.chain(issued.certificates()).getFirst());
        } catch (PeerRefusedException | MalformedException e) {
            throw new IOException(folder.resolve(CURRENT) + " is damaged: " + e.getMessage(), e);
        }
        if (identity.node() != node || !identity.cluster().equals(cluster.toString())) {
            throw new IOException(folder.resolve(CURRENT) + " is the key of node " + identity.node() + " in cluster "
                    + identity.cluster() + ", but the configuration is for node " + node + " in cluster " + cluster);
        }
        if (!secrets.match(issued)) {
            throw new IOException(folder.resolve(CURRENT) + " is damaged: its keys are not the ones certified");
        }
        current = prepare(secrets, issued);
    }

    /** Writes the keys in use, replacing any earlier ones. */
    public static void save(Path folder, SecretKeys secrets, IssuedKey issued) throws IOException {
        PrivateFiles.replace(folder.resolve(CURRENT),
                text(secrets) + "issued = " + SettingsFile.encode(issued.encode()) + "\n");
    }

    public NodeKeys current() {
        return current;
    }

    /**
     * New keys for this node to use next, which are on disk before this returns. None is offered twice: whoever asks may
     * know that the folder has been copied since.
     */
    public synchronized PublicKeys next() throws IOException {
        requireNotErased();
        SecretKeys before = storedNext();
        SecretKeys next = SecretKeys.generate();
        PrivateFiles.replace(folder.resolve(NEXT), text(next));
        if (before != null) {
            offeredBefore.addFirst(before);
        }
        if (offeredBefore.size() > MOST_OFFERS_KEPT) {
            offeredBefore.removeLast();
        }
        return next.publicKeys();
    }

    /**
     * Starts using issued keys, and forgets the ones before them. Returns false if it already uses these or later ones.
     *
     * @throws PeerRefusedException if they are not this node's, or no authority that it trusts issued them
     */
    public synchronized boolean adopt(IssuedKey issued) throws IOException, PeerRefusedException {
        requireNotErased();
        Identity identity = trust.peers().check(NodeChains.of(issued).links());
        if (identity.node() != node || issued.keyCertificate().node() != node || identity.rank() != issued.rank()) {
            throw new PeerRefusedException(Refusal.WRONG_NODE, "the keys were not issued to node " + node);
        }
        if (issued.rank() <= current.rank()) {
            return false;
        }
        SecretKeys next = storedNext();
        // An earlier release offered the same keys to two rotations that overlapped, so those in use can be issued again.
        SecretKeys adopted = Stream.concat(Stream.of(secrets, next), offeredBefore.stream())
                .filter(each -> each != null && each.match(issued)).findFirst().orElse(null);
        if (adopted == null) {
            throw new PeerRefusedException(Refusal.WRONG_NODE,
                    "node " + node + " does not hold the private halves of the keys issued to it; rotate them again");
        }
        NodeKeys prepared = prepare(adopted, issued);
        save(folder, adopted, issued);
        secrets = adopted;
        current = prepared;
        offeredBefore.removeIf(each -> each.match(issued));
        if (next != null && next.match(issued)) {
            offeredBefore.clear();
            PrivateFiles.delete(folder.resolve(NEXT));
        }
        return true;
    }

    /** Deletes the private keys from the bundle, for good. */
    public synchronized void erase() throws IOException {
        erased = true;
        offeredBefore.clear();
        PrivateFiles.delete(folder.resolve(NEXT));
        PrivateFiles.delete(folder.resolve(CURRENT));
        deleteLeftovers();
    }

    /** A crash can leave keys in a half-written file. Call it while nothing else writes to the folder. */
    public synchronized void deleteLeftovers() throws IOException {
        PrivateFiles.deleteLeftovers(folder);
    }

    private void requireNotErased() throws NodeRemovedException {
        if (erased) {
            throw new NodeRemovedException(node);
        }
    }

    private @Nullable SecretKeys storedNext() throws IOException {
        if (!Files.exists(folder.resolve(NEXT))) {
            return null;
        }
        SecretKeys next = secrets(read(NEXT));
        // A crash in the middle of adopting leaves the keys in use in both files.
        return next.signing().publicKey().equals(secrets.signing().publicKey()) ? null : next;
    }

    private NodeKeys prepare(SecretKeys keys, IssuedKey issued) {
        NodeChains chains = NodeChains.of(issued);
        TlsKey tls = new TlsKey(keys.tls().getPrivate(), chains.links());
        return new NodeKeys(new Signer(cluster, issued.keyCertificate(), keys.signing()), issued, tls,
                new TlsKey(tls.key(), chains.https()), tls.dialling(trust.peers()), tls.dialling(trust.clients()),
                tls.accepting(trust.peers(), Protocol.PEER), tls.accepting(trust.clients(), Protocol.CLIENT));
    }

    private SettingsFile read(String name) throws IOException {
        return new SettingsFile(folder.resolve(name), "key file", List.of("secret", "issued"));
    }

    private static SecretKeys secrets(SettingsFile file) throws IOException {
        return file.required("secret", value -> SecretKeys.decode(SettingsFile.decode(value)));
    }

    private static String text(SecretKeys secrets) {
        return "# A Hawser node's private keys. They never leave this node.\nsecret = "
                + SettingsFile.encode(secrets.encode()) + "\n";
    }
}
