package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Calls;
import dev.hawser.admin.DirectoryPoll;
import dev.hawser.api.ErrorCode;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import dev.hawser.transport.Trust;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** Looks for the cluster that a restore would replace. */
final class ReplacedCluster {
    private static final int CONNECT_MILLIS = 3000;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int AT_ONCE = 32;

    /** The archived nodes that answer, at the profile's seeds or at their own addresses. */
    private final List<Integer> answering;
    private final List<String> listening;
    private final Profile admin;
    private final Topology archived;

    /** A profile from before a restore or a rotation cannot call those nodes. But the archive has the roots of their certificates. */
    ReplacedCluster(Profile admin, Topology archived) {
        this.admin = admin;
        this.archived = archived;
        listening = listening(
                Stream.concat(admin.seeds().stream(), archived.members().stream().map(node -> node.spec().client()))
                        .distinct().toList());
        Trust trust = new Trust(admin.cluster(), Set.of(Identity.Role.NODE), () -> archived.authorities().stream()
                .skip(archived.authorityFloor()).map(authority -> Der.certificate(authority.certificate())).toList());
        answering = listening.stream().gather(Gatherers.mapConcurrent(AT_ONCE, address -> nodeAt(address, trust)))
                .filter(archived::hasNode).distinct().sorted().toList();
    }

    List<Integer> answering() {
        return answering;
    }

    /** Whether a majority of its directory or of any shard can be reached. A shard takes appends without the directory. */
    boolean mayStillServe() {
        return archived.shards().mapToObj(shard -> archived.placement(shard).current())
                .anyMatch(members -> members.stream().filter(answering::contains).count() >= Shards
                        .majority(members.size()))
                || (!listening.isEmpty() && confirms(admin, listening));
    }

    /** Or 0. A node shows its certificate before it asks for the caller's. */
    static int nodeAt(String address, Trust trust) {
        try {
            SSLContext tls = SSLContext.getInstance("TLSv1.3");
            tls.init(null, new TrustManager[]{trust}, null);
            try (SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket()) {
                connect(socket, address);
                return Identity.of((X509Certificate) socket.getSession().getPeerCertificates()[0]).node();
            }
        } catch (IOException | GeneralSecurityException noSuchNode) {
            return 0;
        }
    }

    private static void connect(Socket socket, String address) throws IOException {
        InetSocketAddress named = Addresses.parse(address);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.connect(new InetSocketAddress(named.getHostString(), named.getPort()), CONNECT_MILLIS);
    }

    private static boolean confirms(Profile admin, List<String> seeds) {
        try (HawserClient client = HawserClient.connect(admin.withSeeds(seeds))) {
            return Calls.await(new DirectoryPoll(new AdminClient(client.withTimeout(PATIENCE))).take(null)).confirmed();
        } catch (HawserException refusal) {
            // A node refuses a key only if it is in touch with the directory.
            return refusal.code() == ErrorCode.UNAUTHENTICATED || refusal.code() == ErrorCode.FORBIDDEN;
        }
    }

    /** A client would retry the others for its whole timeout, and so delay every real restore. */
    private static List<String> listening(List<String> addresses) {
        return addresses.stream()
                .map(address -> CompletableFuture.supplyAsync(
                        () -> Stream.ofNullable(accepts(address) ? address : null),
                        Thread::startVirtualThread))
                .toList().stream().flatMap(CompletableFuture::join).toList();
    }

    private static boolean accepts(String address) {
        try (Socket socket = new Socket()) {
            connect(socket, address);
            return true;
        } catch (IOException unreachable) {
            return false;
        }
    }
}
