package dev.hawser.transport;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Who a certificate says its holder is. It is written as a URI among the certificate's alternative names.
 *
 * @param cluster the cluster's id, in hex
 * @param node 0 for a client
 * @param rank see {@link KeyRank}
 */
public record Identity(String cluster, Role role, int node, long rank) {
    /** A node's certificates have names under this domain, and the one for HTTPS has no URI. */
    public static final String HTTPS_DOMAIN = "hawser.invalid";

    private static final int URI_NAME = 6;
    private static final Pattern URI = Pattern
            .compile("urn:hawser:([0-9a-f]{64}):(node|client):(\\d{1,9}):(\\d{1,18})");

    /** A client's certificate opens only the client port, and grants nothing there: each request carries a key. */
    public enum Role {
        NODE, CLIENT
    }

    public String uri() {
        return "urn:hawser:" + cluster + ":" + role.name().toLowerCase(Locale.ROOT) + ":" + node + ":" + rank;
    }

    /** Reads the claim without checking who signed it. */
    public static Identity of(X509Certificate certificate) throws PeerRefusedException {
        Collection<List<?>> names;
        try {
            names = certificate.getSubjectAlternativeNames();
        } catch (CertificateParsingException e) {
            throw new PeerRefusedException(Refusal.UNTRUSTED,
                    "the certificate's names do not parse: " + e.getMessage());
        }
        for (List<?> name : names == null ? List.<List<?>>of() : names) {
            Matcher uri = URI.matcher(String.valueOf(name.get(1)));
            if (name.get(0).equals(URI_NAME) && uri.matches()) {
                return new Identity(uri.group(1), uri.group(2).equals("node") ? Role.NODE : Role.CLIENT,
                        Integer.parseInt(uri.group(3)), Long.parseLong(uri.group(4)));
            }
        }
        if (names != null && names.stream().anyMatch(name -> String.valueOf(name.get(1)).endsWith(HTTPS_DOMAIN))) {
            throw new PeerRefusedException(Refusal.WRONG_ROLE, "that is not a Hawser client port or peer port, but an"
                    + " HTTPS one; a profile's seeds are the nodes' client addresses");
        }
        throw new PeerRefusedException(Refusal.UNTRUSTED, "the certificate is not a Hawser certificate");
    }
}
