package dev.hawser.node.keys;

import dev.hawser.admin.pki.Authority;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Trust;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which authorities and keys a node accepts. It only ever moves forward, and is kept in the bundle, so that an emptied
 * or restored data folder does not bring retired keys back. Thread-safe.
 */
public final class KnownTrust {
    private static final String FILE = "trust";

    /**
     * {@code authorities} is indexed by epoch; {@code floors} leaves out the nodes that have retired no key.
     *
     * @param directoryMembers by generation, from {@code directoryGeneration} on. None below the third level, since the
     *     builds of those would not start on a file that has them.
     */
    public record Facts(List<X509Certificate> authorities, int authorityFloor, Map<Integer, Long> floors,
            int directoryGeneration, Map<Integer, List<Integer>> directoryMembers) {
        public Facts(List<X509Certificate> authorities, int authorityFloor, Map<Integer, Long> floors) {
            this(authorities, authorityFloor, floors, 0, Map.of());
        }

        public static Facts of(Topology topology) {
            return new Facts(topology.authorities().stream().map(each -> Der.certificate(each.certificate())).toList(),
                    topology.authorityFloor(),
                    topology.nodes().stream().filter(node -> node.keyFloor() > KeyRank.of(0, 1))
                            .collect(Collectors.toMap(NodeEntry::id, NodeEntry::keyFloor)),
                    topology.placement(Shards.DIRECTORY).settled(), Map.of());
        }

        public Facts withDirectoryMembers(Topology topology) {
            return new Facts(authorities, authorityFloor, floors, directoryGeneration,
                    topology.retirements(0).directoryMembers());
        }

        Facts merge(Facts other) {
            Map<Integer, Long> merged = new TreeMap<>(floors);
            other.floors.forEach((node, floor) -> merged.merge(node, floor, Math::max));
            int generation = Math.max(directoryGeneration, other.directoryGeneration);
            TreeMap<Integer, List<Integer>> members = new TreeMap<>(directoryMembers);
            members.putAll(other.directoryMembers);
            return new Facts(other.authorities.size() > authorities.size() ? other.authorities : authorities,
                    Math.max(authorityFloor, other.authorityFloor), merged, generation, members.tailMap(generation));
        }
    }

    private final Path folder;
    private final Trust peers;
    private final Trust clients;
    private final Trust operators;
    private final Object saving = new Object();
    private boolean fallenBack;
    private volatile Facts facts;
    private volatile Facts saved;
    private volatile @Nullable LogPosition pin;
    private volatile @Nullable LogPosition savedPin;

    public KnownTrust(Path folder, Hash cluster) throws IOException {
        this.folder = folder;
        SettingsFile file = new SettingsFile(folder.resolve(FILE), "trust file",
                List.of("authority", "authority-floor", "key-floor", "directory-generation", "directory-members",
                        "directory-position"));
        List<X509Certificate> authorities = file.atLeastOne("authority", SettingsFile::certificate);
        Map<Integer, Long> floors = new TreeMap<>();
        file.all("key-floor", KnownTrust::floor).forEach(floor -> floors.put(floor.getKey(), floor.getValue()));
        Map<Integer, List<Integer>> members = new TreeMap<>();
        file.all("directory-members", KnownTrust::numbers)
                .forEach(line -> members.put(line.getFirst(), line.subList(1, line.size())));
        facts = new Facts(authorities, file.required("authority-floor", Integer::parseUnsignedInt), floors,
                file.optional("directory-generation", Integer::parseUnsignedInt, 0), members);
        saved = facts;
        pin = file.<Optional<LogPosition>>optional("directory-position", text -> Optional.of(position(text)),
                Optional.empty()).orElse(null);
        savedPin = pin;
        peers = new Trust(cluster.toString(), Set.of(Identity.Role.NODE), this::inForce);
        // No profile's certificate grants anything on the client port, so profiles outlive the authority that issued them.
        // Nodes connect there too, to pass requests on.
        clients = new Trust(cluster.toString(), Set.of(Identity.Role.values()), () -> facts.authorities());
        operators = new Trust(cluster.toString(), Set.of(Identity.Role.CLIENT), this::inForce);
    }

    public static void save(Path folder, Facts facts, @Nullable LogPosition pin) throws IOException {
        StringBuilder text = new StringBuilder("# What this node has learned from the directory. The node edits it.\n");
        facts.authorities().forEach(ca -> text.append("authority = ").append(SettingsFile.encode(ca)).append('\n'));
        text.append("authority-floor = ").append(facts.authorityFloor()).append('\n');
        if (facts.directoryGeneration() > 0) {
            text.append("directory-generation = ").append(facts.directoryGeneration()).append('\n');
        }
        facts.directoryMembers().forEach((generation, members) -> text.append("directory-members = " + generation + " "
                + members.stream().map(String::valueOf).collect(Collectors.joining(" ")) + "\n"));
        if (pin != null) {
            text.append("directory-position = " + pin.term() + " " + pin.index() + " " + pin.hash() + "\n");
        }
        facts.floors().forEach((node, floor) -> text.append("key-floor = " + node + " " + floor + "\n"));
        PrivateFiles.replace(folder.resolve(FILE), text.toString());
    }

    public Trust peers() {
        return peers;
    }

    public Trust clients() {
        return clients;
    }

    /** Whether a caller's certificate is one that the holder of an authority in force made for itself. */
    public boolean showsAuthority(List<X509Certificate> chain) {
        try {
            return KeyRank.epoch(operators.check(chain).rank()) == Authority.HOLDER;
        } catch (PeerRefusedException retired) {
            return false;
        }
    }

    public Facts facts() {
        return facts;
    }

    /** A position in the directory's log that any true copy reaches. Bundles of earlier releases have none. */
    public Optional<LogPosition> pinned() {
        return Optional.ofNullable(pin);
    }

    /** Returns whether it is further on than the last. Follow it with {@link #persist}. */
    public synchronized boolean pin(LogPosition position) {
        boolean further = position.index() > pinned().map(LogPosition::index).orElse(0L);
        pin = further ? position : pin;
        return further;
    }

    /** The lowest key rank that a node may still use. */
    public long keyFloor(int node) {
        Facts known = facts;
        return Math.max(known.floors().getOrDefault(node, 0L), KeyRank.of(known.authorityFloor(), 0));
    }

    /**
     * Whether a copy of the directory still honours signers that this node knows to be retired or replaced, as on a new
     * or emptied disk. They could prove anything to it. The node may hear of its own floor before its copy does.
     */
    public boolean isAheadOf(Directory directory, int self) {
        return directory.version() < pinned().map(LogPosition::index).orElse(0L)
                || !beyondInWords(directory.topology(), self).isEmpty();
    }

    public boolean lacks(AuthorityKey authority) {
        return !facts.authorities().contains(Der.certificate(authority.certificate()));
    }

    /** What this node knows and the copy does not, and what to do if the cluster has lost it for good. Empty if nothing. */
    public String beyondInWords(Topology copy, int self) {
        Facts known = facts;
        if (copy.authorityFloor() < known.authorityFloor()) {
            return "a retirement of the authority. Put back the whole bundle";
        }
        if (copy.placement(Shards.DIRECTORY).settled() < known.directoryGeneration()) {
            return "a move of the directory. If you have put back every data folder, run"
                    + " `hawser node vouch --accept-loss --put-back`. If only this node missed a recovery, run"
                    + " `hawser node vouch --accept-loss "
                    + self
                    + "`";
        }
        return known.floors().entrySet().stream()
                .filter(floor -> floor.getKey() != self && copy.hasNode(floor.getKey())
                        && copy.node(floor.getKey()).keyFloor() < floor.getValue())
                .map(floor -> floor.getValue() == KeyRank.NONE_VALID
                        ? "the removal of node %1$d. Run `hawser node remove %1$d`".formatted(floor.getKey())
                        : ("a retired key of node %1$d. Start that node; if it has no newer key, run"
                                + " `hawser keys enrol --node %1$d`").formatted(floor.getKey()))
                .findFirst().orElse("");
    }

    /**
     * For a node that is about to restart, on the authority's word that the directory ends at this position. That takes the
     * place of the pin and of the directory's members. Retired keys stay retired. Nothing is saved afterwards.
     */
    public void fallBackTo(LogPosition end) throws IOException {
        synchronized (saving) {
            Facts known = facts;
            save(folder, new Facts(known.authorities(), known.authorityFloor(), known.floors()), end);
            fallenBack = true;
        }
    }

    /** Only the keys of the restores that led to this node, since no proof leads to a drill's. A restore lists its root twice. */
    public Retirements eraAuthorities() {
        var roots = facts.authorities();
        return new Retirements(0, 0, Map.of(),
                IntStream.range(1, roots.size()).filter(epoch -> roots.get(epoch).equals(roots.get(epoch - 1))).boxed()
                        .collect(Collectors.toMap(epoch -> epoch, epoch -> namedKey(roots.get(epoch)))),
                Map.of(), 0);
    }

    /** What a copy of the directory shows, with all that this node knows beyond it, to check a proof of routes by. */
    Retirements beyond(Retirements copy) {
        Facts known = facts;
        Map<Integer, Long> floors = new TreeMap<>(copy.keyFloors());
        known.floors().forEach((node, floor) -> floors.merge(node, floor, Math::max));
        Map<Integer, String> authorityKeys = new TreeMap<>(copy.authorityKeys());
        for (int epoch = known.authorityFloor(); epoch < known.authorities().size(); epoch++) {
            authorityKeys.put(epoch, namedKey(known.authorities().get(epoch)));
        }
        Map<Integer, List<Integer>> members = new TreeMap<>(copy.directoryMembers());
        members.putAll(known.directoryMembers());
        return new Retirements(copy.version(), Math.max(copy.authorityFloor(), known.authorityFloor()), floors,
                authorityKeys, members, Math.max(copy.directoryGeneration(), known.directoryGeneration()));
    }

    public boolean isRemoved(int node) {
        return keyFloor(node) == KeyRank.NONE_VALID;
    }

    /** Takes effect at once, and returns whether anything was new. Follow it with {@link #persist}. */
    public synchronized boolean learn(Facts learned) {
        Facts before = facts;
        Facts merged = before.merge(learned);
        if (merged.equals(before)) {
            return false;
        }
        facts = merged;
        return true;
    }

    public boolean persisted() {
        return facts.equals(saved) && Objects.equals(pin, savedPin);
    }

    /** Waits for the disk if there is anything to write. */
    public void persist() throws IOException {
        synchronized (saving) {
            Facts known = facts;
            LogPosition position = pin;
            if (!persisted() && !fallenBack) {
                save(folder, known, position);
                saved = known;
                savedPin = position;
            }
        }
    }

    private List<X509Certificate> inForce() {
        Facts known = facts;
        return known.authorities().stream().skip(known.authorityFloor()).toList().reversed();
    }

    private static LogPosition position(String value) {
        if (!value.matches("[0-9]+ [0-9]+ [0-9a-f]{64}")) {
            throw new IllegalArgumentException("expected a term, an index and a hash");
        }
        List<String> parts = List.of(value.split(" ", -1));
        return new LogPosition(Long.parseLong(parts.get(0)), Long.parseLong(parts.get(1)), Hash.parse(parts.get(2)));
    }

    /** An authority's certificate has its signing key in its name. One that does not gives a text that is no key. */
    private static String namedKey(X509Certificate authority) {
        return authority.getSubjectX500Principal().getName().replaceFirst("^CN=Hawser authority [0-9]+,OU=", "");
    }

    private static List<Integer> numbers(String value) {
        if (!value.matches("[0-9]+( [0-9]+)+")) {
            throw new IllegalArgumentException("expected a generation and its nodes");
        }
        return Stream.of(value.split(" ", -1)).map(Integer::valueOf).toList();
    }

    private static Map.Entry<Integer, Long> floor(String value) {
        if (!value.matches("[0-9]+ [0-9]+")) {
            throw new IllegalArgumentException("expected a node and a key rank");
        }
        int space = value.indexOf(' ');
        return Map.entry(Integer.parseInt(value.substring(0, space)), Long.parseLong(value.substring(space + 1)));
    }
}
