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
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Looks for the cluster that a restore would replace. */
final class ReplacedCluster {
    private static final int CONNECT_MILLIS = 3000;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private ReplacedCluster() {}

    /** Whether a majority of its directory can be reached from the profile's seeds, or from the archived members. */
    static boolean stillAnswers(Profile admin, Topology archived) {
        List<String> seeds = listening(
                Stream.concat(admin.seeds().stream(), archived.placement(Shards.DIRECTORY).hosts()
                        .stream().map(node -> archived.node(node).spec().client())).distinct().toList());
        if (seeds.isEmpty()) {
            return false;
        }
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
        InetSocketAddress named = Addresses.parse(address);
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(named.getHostString(), named.getPort()), CONNECT_MILLIS);
            return true;
        } catch (IOException unreachable) {
            return false;
        }
    }
}
