package dev.hawser.cli.proofs;

import dev.hawser.api.Retirements;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Profile;
import dev.hawser.client.files.TrustRootFile;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.proof.TrustEvidence;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Makes a trust root of whatever a user has: {@code trust.root}, a profile, {@code ca.pem}, the genesis or the id. */
public final class TrustRoots {
    private static final String FORMS = "give the cluster's trust.root, a profile, its ca.pem, its genesis file or its id";
    private static final Pattern FIRST_AUTHORITY = Pattern.compile("CN=Hawser authority 0,OU=([0-9a-f]{64})");
    private static final Pattern CLUSTER_REMARK = Pattern.compile("# Hawser cluster ([0-9a-f]{64})");
    private static final Pattern CLUSTER_SETTING = Pattern.compile("cluster *= *[0-9a-f]{64}");
    private static final int MAX_BYTES = 16 << 20;

    private TrustRoots() {}

    public static Hash clusterOf(TrustRoot root) {
        if (root instanceof TrustRoot.ClusterId named) {
            return named.cluster();
        }
        throw CliException.usage("a ca.pem of release 0.1.0 does not name its cluster; give the trust.root, or the id");
    }

    public static TrustRoot of(String argument) throws IOException {
        if (argument.matches("[0-9a-fA-F]{64}")) {
            return TrustRoot.of(Hash.parse(argument));
        }
        Path file = Path.of(argument);
        if (!Files.isRegularFile(file) || Files.size(file) > MAX_BYTES) {
            throw CliException.usage(argument + " is not a trust root: " + FORMS);
        }
        byte[] bytes = Files.readAllBytes(file);
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        int pem = text.indexOf("-----BEGIN CERTIFICATE");
        if (pem >= 0) {
            TrustRootFile root = TrustRootFile.ofRemarks(file, text);
            if (root != null) {
                return of(root);
            }
            Matcher remark = CLUSTER_REMARK.matcher(text);
            return remark.find()
                    ? TrustRoot.of(Hash.parse(remark.group(1)))
                    : firstAuthority(file, Arrays.copyOfRange(bytes, pem, bytes.length));
        }
        if (text.contains("certificate-key")) {
            return ofProfile(file);
        }
        if (CLUSTER_SETTING.matcher(text).find()) {
            return of(TrustRootFile.load(file));
        }
        try {
            return TrustRoot.of(Genesis.decode(bytes).cluster());
        } catch (MalformedException e) {
            throw CliException.usage(file + " is not a trust root: " + FORMS);
        }
    }

    private static TrustRoot of(TrustRootFile root) {
        return TrustRoot.of(Hash.parse(root.cluster()), root.retirements());
    }

    static TrustRoot ofProfile(Path file) throws IOException {
        Profile profile = Profile.load(file);
        return TrustRoot.of(Hash.parse(profile.cluster()), profile.retirements());
    }

    /**
     * With the retired keys and the growth that signed routes show. Only an operator's own profile is told of those.
     *
     * @param fresh gives the directory's past members, whose handovers would otherwise be judged by today's keys and size
     */
    static TrustRoot updated(TrustRoot root, ClusterMap proven, TrustEvidence fresh) {
        Retirements known = root.retirements();
        Map<Integer, Long> floors = new HashMap<>(known.keyFloors());
        IntStream.rangeClosed(1, proven.nodes().size()).filter(node -> proven.keyFloor(node) > known.keyFloor(node))
                .forEach(node -> floors.put(node, proven.keyFloor(node)));
        ClusterMap.Seating directory = proven.seating(Shards.DIRECTORY);
        Map<Integer, List<Integer>> members = new HashMap<>(known.directoryMembers());
        members.putIfAbsent(directory.settled(), directory.generations().getFirst());
        fresh.membershipProofs().stream().map(handover -> handover.controlEntry().configuration())
                .forEach(next -> members.putIfAbsent(next.target(), next.incoming()));
        int signers = IntStream.range(0, proven.shardCount())
                .map(shard -> Shards.majority(proven.seating(shard).generations().getFirst().size())).min().orElse(0);
        return TrustRoot.of(clusterOf(root),
                new Retirements(Math.max(known.version(), proven.version()), known.authorityFloor(), floors,
                        known.authorityKeys(), members, Math.max(known.directoryGeneration(), directory.settled()),
                        known.routesVersion(), signers));
    }

    private static TrustRoot firstAuthority(Path file, byte[] pem) {
        try {
            for (var certificate : CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(pem))) {
                Matcher name = FIRST_AUTHORITY
                        .matcher(((X509Certificate) certificate).getSubjectX500Principal().getName());
                if (name.matches()) {
                    return new TrustRoot.FirstAuthority(new VerifyingKey(Hash.parse(name.group(1))));
                }
            }
        } catch (CertificateException e) {
            throw CliException.usage(file + " is damaged: " + e.getMessage());
        }
        throw CliException.usage(file + " does not hold the certificate of a cluster's first authority: " + FORMS);
    }
}
