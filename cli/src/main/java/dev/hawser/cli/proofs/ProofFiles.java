package dev.hawser.cli.proofs;

import dev.hawser.cli.support.CliException;
import dev.hawser.proof.Attestation;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.trust.ProofException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Receipts and exports as evidence of how far shards had come. */
public final class ProofFiles {
    /**
     * What a file proves committed.
     *
     * @param lastAppends by shard. An export may go on with control entries, for which alone no shard is archived.
     */
    public record Proved(Attestation tenant, Map<Integer, LogPosition> lastAppends) {}

    private ProofFiles() {}

    /** Its keys may have been retired since. */
    public static Proved read(Path file, Hash cluster) throws IOException {
        if (Files.isDirectory(file)) {
            throw CliException.usage(file + " is a folder; name a receipt or an export");
        }
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            if (ExportFile.startsAt(in)) {
                ExportFile export = new ExportFile(in, TrustRoot.of(cluster));
                while (export.checkPage(_ -> {})) {
                    // Only the ends are wanted.
                }
                export.checker().finish();
                return new Proved(export.checker().head().tenant(), export.checker().lastAppends());
            }
            Receipt receipt = ReceiptJson.decode(in.readNBytes(VerifyCommand.MAX_RECEIPT_BYTES));
            receipt.verify(TrustRoot.of(cluster));
            return new Proved(receipt.proof().evidence().attestation(),
                    Map.of(receipt.body().shard(), receipt.body().position()));
        } catch (ProofException e) {
            throw CliException.failed(file + " does not verify: " + e.getMessage());
        }
    }
}
