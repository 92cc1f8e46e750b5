import dev.hawser.lab.bench.Peer;
import dev.hawser.lab.bench.PeerLoad;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;

/** A ledger for each shard and an entry for each event, sent to five bookies and acknowledged by three. */
public class BookKeeperPeer implements Peer {
    private static final int REPLICAS = Bookies.HOSTS.size();
    private static final int MAJORITY = REPLICAS / 2 + 1;
    private static final byte[] NO_PASSWORD = {};
    /** The caller of an add sends its five copies, and one thread fell behind at about 15,000 a second. */
    private static final int SENDERS = 4;

    private final List<ExecutorService> senders = Stream.generate(Executors::newSingleThreadExecutor).limit(SENDERS)
            .toList();
    private final Map<Integer, LedgerHandle> ledgers = new HashMap<>();
    private BookKeeper client;

    public static void main(String[] args) {
        PeerLoad.runAndExit(new BookKeeperPeer(), args);
    }

    @Override
    public void open(int[] shards) throws Exception {
        Bookies.await("the bookies", this::serverCpu);
        client = new BookKeeper(Bookies.configure(new ClientConfiguration(), "bookkeeper-client.properties"));
        List<CompletableFuture<WriteHandle>> created = IntStream.of(shards)
                .mapToObj(_ -> client.newCreateLedgerOp().withEnsembleSize(REPLICAS).withWriteQuorumSize(REPLICAS)
                        .withAckQuorumSize(MAJORITY).withDigestType(DigestType.CRC32C).withPassword(NO_PASSWORD)
                        .execute())
                .toList();
        for (int i = 0; i < shards.length; i++) {
            ledgers.put(shards[i], (LedgerHandle) created.get(i).get());
        }
    }

    @Override
    public void append(int shard, byte[] event, Consumer<Throwable> done) {
        LedgerHandle ledger = ledgers.get(shard);
        senders.get((int) (ledger.getId() % SENDERS)).execute(() -> ledger.asyncAddEntry(event,
                (code, _, _, _) -> done.accept(code == BKException.Code.OK ? null : BKException.create(code)), null));
    }

    @Override
    public Duration serverCpu() {
        Duration sum = Duration.ZERO;
        for (int bookie = 1; bookie <= REPLICAS; bookie++) {
            try {
                sum = sum.plus(Bookies.cpu(bookie));
            } catch (IOException e) {
                throw new UncheckedIOException("bookie " + bookie + " does not answer", e);
            }
        }
        return sum;
    }

    /** Recovers each ledger as a new owner would, which finds its end from the bookies. It would not see a gap. */
    @Override
    public long stored() {
        List<CompletableFuture<ReadHandle>> recovered = ledgers.values().stream()
                .map(ledger -> client.newOpenLedgerOp().withLedgerId(ledger.getId()).withDigestType(DigestType.CRC32C)
                        .withPassword(NO_PASSWORD).withRecovery(true).execute())
                .toList();
        return recovered.stream().mapToLong(ledger -> ledger.join().getLastAddConfirmed() + 1).sum();
    }
}
