package dev.hawser.node.config;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.Revocations;
import dev.hawser.client.files.TrustRootFile;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Der;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** The public files from which HTTPS callers and auditors learn whom to trust. */
public final class TrustFolder {
    public static final String CA = "ca.pem";
    public static final String CRL = "crl.pem";
    public static final List<String> FILES = List.of(CA, CRL, TrustRootFile.NAME);

    private TrustFolder() {}

    /** The files of a new cluster. */
    public static void write(Path folder, Hash cluster, Topology topology, long version, List<Authority> authorities)
            throws IOException {
        write(folder, cluster, topology, version, authorities, new Revocations(topology, () -> true));
    }

    /** Replaces each file in one step. {@code authorities} are all those in force. */
    public static void write(Path folder, Hash cluster, Topology topology, long version, List<Authority> authorities,
            Revocations revoked) throws IOException {
        TrustRootFile root = new TrustRootFile(cluster.toString(), topology.retirements(version));
        replace(folder.resolve(CA),
                heading(cluster) + root.remarks() + Der.pem(authorities.stream().map(revoked::root).toList()));
        replace(folder.resolve(CRL), authorities.stream()
                .map(authority -> Der.pem("X509 CRL", revoked.list(authority, version))).collect(Collectors.joining()));
        replace(folder.resolve(TrustRootFile.NAME), new String(root.bytes(), StandardCharsets.UTF_8));
    }

    /** Whether the folder's {@code ca.pem} is this cluster's. Release 0.1.0 wrote the first authority, with no heading. */
    public static boolean isOf(Path folder, Hash cluster, Topology topology) throws IOException {
        String text = Files.readString(folder.resolve(CA), StandardCharsets.ISO_8859_1);
        return text.startsWith(heading(cluster))
                || text.equals(Der.pem(List.of(Der.certificate(topology.authorities().getFirst().certificate()))));
    }

    /** PEM allows text outside its blocks. It lets {@code verify} name the cluster once the first authority is gone. */
    private static String heading(Hash cluster) {
        return "# Hawser cluster " + cluster + "\n";
    }

    private static void replace(Path file, String text) throws IOException {
        Path temporary = file.resolveSibling(".writing-" + UUID.randomUUID());
        try {
            Files.writeString(temporary, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }
}
