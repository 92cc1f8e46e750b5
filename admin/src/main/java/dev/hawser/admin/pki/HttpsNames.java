package dev.hawser.admin.pki;

import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import io.netty.util.NetUtil;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;
import org.jspecify.annotations.Nullable;

/**
 * The names that an operator has approved for a node's HTTPS certificate, beside its hosts. A key's certificates are the
 * record of that: the HTTPS leaf has the names, and the other leaf does not. A node's word adds none.
 */
public final class HttpsNames {
    /** An order holds the certificates of many nodes. */
    private static final int MOST_CHARACTERS = 1000;
    private static final int MOST_IN_A_NAME = 253;
    private static final String LABEL = "[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?";

    private HttpsNames() {}

    /** Parses names and addresses between commas; throws {@link IllegalArgumentException} with the cause. */
    public static List<String> parse(String text) {
        if (text.length() > MOST_CHARACTERS) {
            throw new IllegalArgumentException("the names may have " + MOST_CHARACTERS + " characters in all");
        }
        return Stream.of(text.split("[,\\h]+")).filter(name -> !name.isEmpty()).map(HttpsNames::name).distinct()
                .toList();
    }

    private static String name(String text) {
        String name = text.toLowerCase(Locale.ROOT).replaceFirst("^\\[(.*)]$", "$1");
        boolean isHost = name.length() <= MOST_IN_A_NAME && name.matches("(" + LABEL + "\\.)*" + LABEL);
        if (!isHost && !(name.matches("[0-9a-f:.]+") && NetUtil.isValidIpV6Address(name))) {
            throw new IllegalArgumentException("\"" + text + "\" is not a host name or IP address; give no scheme,"
                    + " port or wildcard");
        }
        if (name.endsWith(Identity.HTTPS_DOMAIN)) {
            throw new IllegalArgumentException("names under " + Identity.HTTPS_DOMAIN + " are Hawser's own");
        }
        return name;
    }

    /**
     * The names that a node's next key inherits: those of the newest key that the directory has for it.
     *
     * @param shown the key that the node shows. It counts only until the directory has one, since a bundle's is not there.
     */
    public static List<String> approved(Topology topology, int node, @Nullable IssuedKey shown) {
        IssuedKey recorded = topology.node(node).issued();
        IssuedKey key = recorded != null ? recorded : shown;
        try {
            return key != null && isGenuine(key, node, topology) ? of(key) : List.of();
        } catch (GeneralSecurityException | RuntimeException forged) {
            return List.of();
        }
    }

    /** The names that a new node gets: those that are {@link #approved} for most of the others, as a proxy's is. */
    public static List<String> shared(Topology topology, Map<Integer, IssuedKey> shown) {
        List<NodeEntry> members = topology.members();
        Map<String, Integer> holders = new TreeMap<>();
        members.forEach(
                node -> approved(topology, node.id(), shown.get(node.id()))
                        .forEach(name -> holders.merge(name, 1, Integer::sum)));
        // A lone node's names are its own.
        return holders.entrySet().stream().filter(each -> each.getValue() > Math.max(1, members.size() / 2))
                .map(Map.Entry::getKey).toList();
    }

    /** The names in a key's certificates, whoever signed them. */
    public static List<String> of(IssuedKey key) {
        NodeChains chains = NodeChains.of(key);
        List<String> hosts = hostsIn(chains.links().getFirst());
        return hostsIn(chains.https().getFirst()).stream().filter(name -> !hosts.contains(name)).toList();
    }

    /** Whether an authority that is in force signed both leaves, for one key of this node. */
    private static boolean isGenuine(IssuedKey key, int node, Topology topology) throws GeneralSecurityException {
        int authority = KeyRank.authority(key.rank());
        if (authority < topology.authorityFloor() || authority >= topology.authorities().size()) {
            return false;
        }
        PublicKey signer = Der.certificate(topology.authorities().get(authority).certificate()).getPublicKey();
        NodeChains chains = NodeChains.of(key);
        List<X509Certificate> leaves = List.of(chains.links().getFirst(), chains.https().getFirst());
        for (X509Certificate leaf : leaves) {
            leaf.verify(signer);
        }
        return leaves.stream().allMatch(leaf -> hostsIn(leaf).containsAll(KeyNames.of(node, key.rank()))
                && leaf.getPublicKey().equals(leaves.getFirst().getPublicKey()));
    }

    private static List<String> hostsIn(X509Certificate leaf) {
        try {
            return Stream.ofNullable(leaf.getSubjectAlternativeNames()).flatMap(Collection::stream)
                    .filter(name -> !name.getFirst().equals(GeneralName.uniformResourceIdentifier))
                    .map(name -> String.valueOf(name.get(1))).toList();
        } catch (CertificateParsingException e) {
            throw new IllegalArgumentException(e);
        }
    }
}
