package dev.hawser.proof;

import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.recovery.FolderScan;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/** Verifies all that a node has stored, from the trust root up, and changes nothing. */
public final class FolderAudit {
    /** {@code shards} and {@code events} leave out the directory's. */
    public record Summary(Hash cluster, int node, int shards, long entries, long events) {}

    static final String UNCONFIRMED = "from here on it rests on retired keys. If the folder is a copy from before their"
            + " retirement, check it against a trust root of its time";

    private static final int REMEMBERED_SIGNATURES = 1 << 18;
    private static final int MOST_LANES = 8;
    private static final int PROGRESS_EVERY = 64;

    private final Directory directory;
    private final Proofs proofs;
    private final Signers signers;
    private final DirectoryAudit deltas;
    private final Map<Integer, ChainAudit> chains = new ConcurrentHashMap<>();
    private final LongAdder entries = new LongAdder();
    private final LongAdder events = new LongAdder();

    private FolderAudit(Genesis genesis, TrustRoot root) {
        directory = new Directory(genesis);
        signers = new Signers(root.retirements());
        deltas = new DirectoryAudit(directory, signers);
        proofs = new Proofs(directory, REMEMBERED_SIGNATURES);
    }

    /** Throws {@link ProofException} at the first bad entry. {@code progress} gets the number checked so far, on any thread. */
    public static Summary verify(Path folder, TrustRoot root, LongConsumer progress) throws IOException {
        Genesis genesis = genesis(folder);
        root.requirePins(genesis);
        FolderAudit audit = new FolderAudit(genesis, root);
        try (FileDisk disk = FileDisk.openForReading(folder)) {
            FolderScan scan = FolderScan.of(disk);
            ProofException.require(scan.cluster().equals(genesis.cluster()),
                    "its log is from cluster " + scan.cluster());
            // A node that started from the directory's base has stored the older deltas after newer ones.
            scan.directoryRecords().stream()
                    .map(note -> WireReader.whole(note, in -> Delta.read(genesis.cluster(), in)))
                    .sorted(Comparator.comparingLong(delta -> delta.entries().getFirst().index()))
                    .forEach(audit.deltas::accept);
            for (int shard : scan.shards()) {
                StoredBase base = scan.base(shard);
                if (base != null) {
                    audit.chain(shard).startFrom(base);
                }
            }
            List<FolderScan.Damage> damage = scan.damage().stream().filter(each -> !each.known()).toList();
            try {
                scan.forEachBatch(Math.min(Runtime.getRuntime().availableProcessors(), MOST_LANES), (batch, _) -> {
                    audit.accept(batch);
                    if (batch.first().index() % PROGRESS_EVERY == 0) {
                        progress.accept(audit.entries.sum());
                    }
                });
            } catch (ProofException e) {
                throw damage.isEmpty() ? e : new ProofException(describe(damage) + "; then " + e.getMessage());
            }
            if (!damage.isEmpty()) {
                // Damaged bytes cannot say whose they were; the gap that they leave in a chain can, unless
                // older damage has left gaps too.
                throw scan.gaps().entrySet().stream().filter(_ -> damage.equals(scan.damage())).findFirst()
                        .map(gap -> ProofException.at(gap.getKey(), gap.getValue(), "damaged: " + describe(damage)))
                        .orElseGet(() -> new ProofException(describe(damage)));
            }
            audit.deltas.finish();
            new TreeMap<>(audit.chains).values().forEach(ChainAudit::finish);
            int shards = (int) audit.chains.keySet().stream().filter(shard -> shard != Shards.DIRECTORY).count();
            return new Summary(genesis.cluster(), scan.node(), shards, audit.entries.sum(), audit.events.sum());
        } catch (MalformedException e) {
            throw new ProofException("a stored record does not decode: " + e.getMessage());
        }
    }

    private static Genesis genesis(Path folder) throws IOException {
        Path file = folder.resolve("genesis");
        if (!Files.exists(file)) {
            throw new IOException(
                    folder + (Files.isDirectory(folder) ? " is not a node's data folder" : " does not exist"));
        }
        try {
            return Genesis.decode(Files.readAllBytes(file));
        } catch (MalformedException e) {
            throw new ProofException("its genesis file cannot be read: " + e.getMessage());
        }
    }

    private static String describe(List<FolderScan.Damage> damage) {
        FolderScan.Damage first = damage.getFirst();
        return first.bytes() + " bytes in " + first.file() + ", from log address " + first.address()
                + ", fail their checksum";
    }

    private ChainAudit chain(int shard) {
        return chains.computeIfAbsent(shard, _ -> new ChainAudit(directory, proofs, signers, shard));
    }

    private void accept(SealedBatch batch) {
        chain(batch.shard()).accept(batch);
        for (Entry entry : batch.entries()) {
            entries.increment();
            if (entry.shard() != Shards.DIRECTORY) {
                events.add(entry.body().eventCount());
            }
        }
    }
}
