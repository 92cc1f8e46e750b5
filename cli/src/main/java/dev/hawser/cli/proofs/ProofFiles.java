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
     * @param firstIndex of the entries that it proves, in any shard
     */
    public record Proved(Attestation tenant, Map<Integer, LogPosition> lastAppends, long firstIndex) {}

    private ProofFiles() {}

    /** It must be all that the stream has, since other programs would show the rest as if that were proved too. */
    static Receipt receipt(InputStream in) throws IOException {
        byte[] bytes = in.readNBytes(VerifyCommand.MAX_RECEIPT_BYTES);
        ProofException.require(in.read() < 0, "it is longer than any receipt");
        return ReceiptJson.decode(bytes);
    }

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
                return new Proved(export.checker().head().tenant(), export.checker().lastAppends(), 1);
            }
            Receipt receipt = receipt(in);
            receipt.verify(TrustRoot.of(cluster));
            return new Proved(receipt.proof().evidence().attestation(),
                    Map.of(receipt.body().shard(), receipt.body().position()), receipt.body().position().index());
        } catch (ProofException e) {
            throw CliException.failed(file + " does not verify: " + e.getMessage());
        }
    }
}
