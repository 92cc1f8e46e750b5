package dev.hawser.cli.proofs;

import dev.hawser.cli.support.CliException;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.trust.ProofException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Receipts and exports as evidence of how far shards had come. */
public final class ProofFiles {
    private ProofFiles() {}

    /** The places that a file proves committed. Its keys may have been retired since. */
    public static List<CheckpointBody> checkpoints(Path file, Hash cluster) throws IOException {
        if (Files.isDirectory(file)) {
            throw CliException.usage(file + " is a folder; name a receipt or an export");
        }
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            if (ExportFile.startsAt(in)) {
                return new ExportFile(in, TrustRoot.of(cluster)).checker().head().checkpoints().stream()
                        .map(Checkpoint::body).toList();
            }
            Receipt receipt = ReceiptJson.decode(in.readNBytes(VerifyCommand.MAX_RECEIPT_BYTES));
            receipt.verify(TrustRoot.of(cluster));
            return List.of(receipt.body());
        } catch (ProofException e) {
            throw CliException.failed(file + " does not verify: " + e.getMessage());
        }
    }
}
