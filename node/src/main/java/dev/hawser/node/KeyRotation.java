package dev.hawser.node;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Challenges;
import dev.hawser.admin.Warrant;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.Fingerprint;
import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.admin.pki.KeyRequest;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.Engine;
import dev.hawser.node.config.HttpsSettings;
import dev.hawser.node.keys.FloorInquiry;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.keys.NodeRemovedException;
import dev.hawser.node.keys.RelayGuard;
import dev.hawser.node.operations.Operations;
import dev.hawser.node.peers.PeerLinks;
import dev.hawser.node.runtime.Alarms;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's keys and trust in step with the directory, and serves the operations that give it new keys. When the
 * node is removed, it erases the keys and stops the node.
 */
final class KeyRotation {
    private static final Duration EXPIRY_WARNING = Duration.ofDays(30);
    /** A removed node may be the first to know, and passes the order on meanwhile. It already serves nothing. */
    private static final long FAREWELL_MILLIS = 300;

    final RelayGuard relays;

    private final Node.Parts parts;
    private final int node;
    private final KeyRing keys;
    private final KnownTrust trust;
    private final Directory directory;
    private final PeerLinks links;
    private final Engine engine;
    private final Executor files;
    private final Alarms alarms;
    private final Challenges challenges = new Challenges(System::nanoTime);
    private final AtomicBoolean saveQueued = new AtomicBoolean();
    private @Nullable Topology seen;
    private volatile boolean copyIsOutdated = true;

    KeyRotation(Node.Parts parts, PeerLinks links, Engine engine) {
        this.parts = parts;
        this.links = links;
        this.engine = engine;
        node = parts.config().node();
        keys = parts.keys();
        trust = parts.trust();
        directory = engine.directory();
        files = parts.threads().keys();
        alarms = parts.alarms();
        relays = new RelayGuard(trust, directory);
    }

    /** Starts asking other nodes about this node's key, whenever it is out of touch. */
    FloorInquiry inquireWhenOutOfTouch() {
        return new FloorInquiry(node, directory, keys, trust, parts.threads().network().next(),
                () -> links.linked().isEmpty() || !engine.isCurrent(),
                floor -> learn(new KnownTrust.Facts(List.of(), 0, Map.of(node, floor))));
    }

    boolean isKeyRetired() {
        return keys.current().rank() < trust.keyFloor(node);
    }

    /** See {@link KnownTrust#isAheadOf}. */
    boolean isCopyOutdated() {
        return copyIsOutdated;
    }

    String trustTrouble() {
        String lost = copyIsOutdated && engine.isCurrent() ? trust.beyondInWords(directory.topology(), node) : "";
        return lost.isEmpty()
                ? ""
                : "this node forwards no HTTPS requests, since its keys/trust has what the directory lacks: " + lost;
    }

    void register(Operations operations) {
        writeFingerprint();
        operations.registerForAdmins(Fingerprint.CALL,
                (_, call) -> new Reply.Result(Fingerprint.sign(parts.ofFingerprint(), call.body(), new byte[0])));
        operations.registerForAdmins("next-keys", (_, call) -> {
            IssuedKey inUse = keys.current().issued();
            byte[] request = new KeyRequest(keys.next(), HttpsNames.of(inUse).isEmpty() ? null : inUse).encode();
            return new Reply.Result(
                    call.body().length == 0 ? request : Fingerprint.sign(parts.ofFingerprint(), call.body(), request));
        });
        operations.registerForAdmins(AdminClient.KEY_IN_USE,
                (_, _) -> new Reply.Result(keys.current().issued().encode()));
        operations.registerForAdmins("install-keys", (_, call) -> install(IssuedKey.decode(call.body())));
        operations.registerKeyless(Warrant.CALL, (_, call) -> {
            if (call.body().length == 0) {
                return new Reply.Result(challenges.fresh().write(new WireWriter()).toBytes());
            }
            Warrant warrant = Warrant.decode(call.body());
            if (!challenges.isOpen(warrant.challenge())) {
                return Reply.Failure.of(ErrorCode.FORBIDDEN, "the authority's word has expired; run the command again");
            }
            return warrant.holds(directory.cluster(), node, directory.topology().authorities().getLast())
                    ? operations.callAsAdmin(warrant.operation(), warrant.body())
                    : Reply.Failure.of(ErrorCode.FORBIDDEN, "that is not signed by this cluster's newest authority");
        });
    }

    private void writeFingerprint() {
        String line = new Fingerprint(node, parts.ofFingerprint().publicKey()).line();
        try {
            PrivateFiles.replace(parts.config().bundle().fingerprint(), line + "\n");
        } catch (IOException e) {
            alarms.log("cannot write the bundle's `fingerprint` file, whose line would be: " + line);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes, and is too large to compare.
    synchronized void directoryChanged() {
        Topology topology = directory.topology();
        if (topology != seen) {
            seen = topology;
            KnownTrust.Facts facts = KnownTrust.Facts.of(topology);
            learn(directory.level() >= Build.THIRD_LEVEL ? facts.withDirectoryMembers(topology) : facts);
        }
        copyIsOutdated = trust.isAheadOf(directory, node);
        if (trust.pin(directory.pinned()) || newlyIssued() != null) {
            queueSave();
        }
    }

    /** Retirements take effect here, at once; whatever needs the disk follows on another thread. */
    private synchronized void learn(KnownTrust.Facts facts) {
        boolean wasRemoved = trust.isRemoved(node);
        boolean learned = trust.learn(facts);
        engine.learnKeyFloor(trust.keyFloor(node));
        if (learned) {
            links.keysChanged();
            relays.closeRetired();
            queueSave();
        }
        if (trust.isRemoved(node) && !wasRemoved) {
            files.execute(this::leave);
        }
    }

    private void queueSave() {
        if (saveQueued.compareAndSet(false, true)) {
            files.execute(this::save);
        }
    }

    /** The saved trust is what refuses a later start, and has the keys erased then if this is cut short. */
    private void leave() {
        save();
        try {
            keys.erase();
            alarms.log("this node has been removed, and has erased its keys");
        } catch (IOException e) {
            alarms.raise("cannot erase this removed node's keys: " + e.getMessage());
        }
        var _ = parts.threads().heartbeats().schedule(() -> parts.died().accept(new NodeRemovedException(node)),
                FAREWELL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Repeats the warnings that still apply, and retries what a full disk made fail. */
    void review() {
        NodeKeys current = keys.current();
        reviewNames();
        if (parts.config().https().own() == null && Instant.now().plus(EXPIRY_WARNING).isAfter(current.expiry())) {
            alarms.raise("HTTPS clients refuse this node's certificate from " + current.expiry()
                    + "; renew it with `hawser keys rotate --node " + node + "`");
        }
        if (!trust.persisted() || newlyIssued() != null) {
            files.execute(this::save);
        }
    }

    /** Only the authority can add a name. A copy of the directory that is not current may have an old host. */
    private synchronized void reviewNames() {
        HttpsSettings https = parts.config().https();
        Topology topology = directory.topology();
        List<String> wanted = https.own() == null && engine.isCurrent() && topology.hasNode(node)
                ? Authority.hostsOf(topology.node(node).spec(), https.names())
                : https.names();
        String alarm = "this node's HTTPS certificate lacks its host or one of its `https-names`; run"
                + " `hawser keys rotate --node " + node
                + (https.names().isEmpty() ? "`" : " --https-names LIST`, with all the names that it should have");
        if (wanted.stream().allMatch(keys.current()::names)) {
            alarms.clear(alarm);
        } else {
            alarms.raise(alarm);
        }
    }

    private @Nullable IssuedKey newlyIssued() {
        IssuedKey issued = engine.issuedKey();
        return issued != null && issued.rank() > keys.current().rank() && !trust.isRemoved(node) ? issued : null;
    }

    private void save() {
        saveQueued.set(false);
        try {
            trust.persist();
            IssuedKey issued = newlyIssued();
            if (issued != null) {
                adopt(issued);
            }
        } catch (IOException | PeerRefusedException | MalformedException e) {
            alarms.raise("cannot update the keys folder: " + e.getMessage());
        }
    }

    private Reply install(IssuedKey issued) throws IOException {
        VerifyingKey authority = directory.authority(KeyRank.authority(issued.rank()));
        // An authority that this node slept through is vouched for by the certificate's chain instead.
        if (authority != null
                && !authority.signed(issued.keyCertificate().digest(directory.cluster()),
                        issued.keyCertificate().signature())) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "the enrolment is not signed by this cluster's authority");
        }
        try {
            adopt(issued);
            return new Reply.Result(new WireWriter().number(keys.current().rank()).toBytes());
        } catch (PeerRefusedException e) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "the keys are refused: " + e.getMessage());
        }
    }

    private void adopt(IssuedKey issued) throws IOException, PeerRefusedException {
        if (keys.adopt(issued)) {
            alarms.log("now using key " + KeyRank.epoch(issued.rank()) + " of authority "
                    + KeyRank.authority(issued.rank()));
            links.keysChanged();
            reviewNames();
            // Sealing with the new key retires the old one, which closes every link that still shows it.
            links.afterRekeying(() -> {
                alarms.clear(PeerLinks.KEY_RETIRED);
                engine.useSigner(keys.current().signer());
            });
        }
    }
}
