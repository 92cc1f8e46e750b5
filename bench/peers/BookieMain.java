import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.Main;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;

/**
 * Runs the bookie with the given number, on the working folder, until it is killed. The first also runs ZooKeeper, which no
 * append touches.
 */
public class BookieMain {
    public static void main(String[] args) {
        try {
            serve(Integer.parseInt(args[0]));
        } catch (Exception e) {
            e.printStackTrace();
            // The servers' threads would keep the process alive.
            Runtime.getRuntime().halt(1);
        }
    }

    private static void serve(int bookie) throws Exception {
        ServerConfiguration configuration = Bookies.configure(new ServerConfiguration(), "bookie.properties")
                .setBookieId("bookie-" + bookie).setAdvertisedAddress(Bookies.address(bookie).getHostString())
                .setBookiePort(Bookies.address(bookie).getPort());
        if (bookie == 1) {
            File data = new File("zookeeper");
            ServerCnxnFactory.createFactory(Bookies.zooKeeper(), 0)
                    .startup(new ZooKeeperServer(data, data, ZooKeeperServer.DEFAULT_TICK_TIME));
            BookKeeperAdmin.initNewCluster(configuration);
        } else {
            Bookies.await("the first bookie", () -> Bookies.cpu(1));
        }
        Main.buildBookieServer(new BookieConfiguration(configuration)).start();
        reportCpu(bookie);
    }

    private static void reportCpu(int bookie) throws IOException {
        try (var listener = new ServerSocket()) {
            listener.bind(Bookies.cpuAddress(bookie));
            while (true) {
                try (Socket asker = listener.accept()) {
                    new DataOutputStream(asker.getOutputStream())
                            .writeLong(ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
                } catch (IOException askerHasGone) {
                    // That is the asker's failure, not the bookie's.
                }
            }
        }
    }
}
