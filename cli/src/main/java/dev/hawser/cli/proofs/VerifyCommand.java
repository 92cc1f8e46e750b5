package dev.hawser.cli.proofs;

import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.node.http.EventJson;
import dev.hawser.proof.ExportChecker;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.ExportHead;
import dev.hawser.proof.FolderAudit;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.trust.ProofException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Check a receipt, an export or a node's data folder, offline. Names the first bad entry.")
public final class VerifyCommand extends HawserCommand {
    static final int MAX_RECEIPT_BYTES = 32 << 20;

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "A receipt or an export.")
    @Nullable
    Path file;

    @Option(names = "--data", paramLabel = "DIR", description = "A stopped node's data folder, or a copy of one.")
    @Nullable
    Path data;

    @Option(names = "--trust", paramLabel = "ROOT", description = "The cluster's trust.root, its ca.pem or a profile, which know of retired keys; or its genesis file or id, which do not (default: the profile).")
    @Nullable
    String trust;

    @Option(names = "--challenge", paramLabel = "TEXT", description = "Require an export that was made with this challenge.")
    @Nullable
    String challenge;

    @Option(names = "--events", description = "If FILE verifies, print its events as lines of JSON.")
    boolean events;

    @Override
    protected void run() throws IOException {
        if ((file == null) == (data == null) || (events && file == null)) {
            throw CliException.usage("name either a FILE, with or without --events, or a folder with --data");
        }
        if (challenge != null && file == null) {
            throw CliException.usage("--challenge is for an export, not a folder");
        }
        if (trust == null && !hasProfile()) {
            throw CliException.usage("say which cluster to trust, with --trust ROOT (see 'hawser verify --help')");
        }
        TrustRoot root = TrustRoots.of(trust == null ? profilePath().toString() : trust);
        Path subject = Objects.requireNonNullElse(file, data);
        try {
            if (file == null) {
                verifyFolder(subject, root);
            } else {
                verifyFile(subject, root);
            }
        } catch (ProofException e) {
            if (json()) {
                print(new Verdict.Invalid(false, String.valueOf(e.getMessage())), "");
            }
            throw CliException.failed(subject + " does not verify: " + e.getMessage());
        }
    }

    private void verifyFile(Path path, TrustRoot root) throws IOException {
        if (Files.isDirectory(path)) {
            throw CliException.usage(path + " is a folder; for a node's data, use --data");
        }
        try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
            if (ExportFile.startsAt(in)) {
                verifyExport(path, new ExportFile(in, root), root);
            } else {
                ProofException.require(challenge == null, "it is not an export, so it answers no challenge");
                verifyReceipt(ProofFiles.receipt(in), root);
            }
        }
    }

    private void verifyReceipt(Receipt receipt, TrustRoot root) {
        receipt.verify(root);
        Verdict.Through entry = Verdict.Through.of(receipt.body());
        List<Integer> signers = receipt.proof().checkpoint().seals().stream().map(Seal::node).sorted().toList();
        String cluster = receipt.proof().evidence().cluster().toString();
        report(new Verdict.OfReceipt(true, "receipt", cluster, receipt.tenant(), receipt.stream(), receipt.version(),
                receipt.event().id(), entry, signers, Verdict.Known.of(root)), root,
                "Verified: event " + receipt.event().id() + " is version " + receipt.version() + " of "
                        + receipt.tenant() + "/" + receipt.stream() + ", committed as entry " + entry.index()
                        + " of shard " + entry.shard() + " and signed by nodes " + signers + ".");
        if (events) {
            printEvent(new StoredEvent(receipt.tenant(), receipt.stream(), receipt.version(),
                    entry.index(), receipt.timeMillis(), receipt.event()));
        }
    }

    private void verifyExport(Path path, ExportFile export, TrustRoot root) throws IOException {
        if (events && !Files.isRegularFile(path)) {
            throw CliException.usage("--events reads an export twice, so it needs a file and not a pipe");
        }
        ExportChecker checker = export.checker();
        if (challenge != null) {
            checker.head().requireChallenge(challenge);
        }
        while (export.checkPage(_ -> {})) {
            terminal().progress("checked " + checker.entries() + " entries");
        }
        checker.finish();
        String tenant = checker.head().tenant().tenant();
        List<Verdict.Through> through = Verdict.through(checker.head());
        ExportHead.Completeness completeness = checker.head().completeness();
        String ends = through.stream().map(each -> "entry " + each.index() + " of shard " + each.shard())
                .collect(Collectors.joining(", "));
        report(new Verdict.OfExport(true, "export", checker.head().evidence().cluster().toString(), tenant,
                checker.events(), checker.removedEvents(), through, completeness != null, checker.head().challenge(),
                completeness == null ? null : completeness.asOfMillis(), Verdict.Known.of(root)), root,
                completeness == null
                        ? "Verified: " + checker.events() + " events of " + tenant + ", unaltered, through " + ends
                                + ". An export of format 1 cannot show that no shard ends early; export again for that."
                        : "Verified: all " + checker.events() + " events of " + tenant
                                + ", with none altered or missing, as of "
                                + Instant.ofEpochMilli(completeness.asOfMillis())
                                + ", when the cluster saw the challenge \""
                                + completeness.challenge() + "\"; through " + ends + "." + Verdict.ofRemoved(checker));
        if (events) {
            printEvents(path, root, checker.head());
        }
    }

    /** A second pass, so that nothing is printed from a file that turns out to be bad. */
    private void printEvents(Path path, TrustRoot root, ExportHead verified) throws IOException {
        try (InputStream in = Files.newInputStream(path)) {
            ExportFile export = new ExportFile(in, root);
            ProofException.require(Verdict.through(export.checker().head()).equals(Verdict.through(verified)),
                    "it was replaced while it was read");
            while (export.checkPage(this::printEvents)) {
                terminal().flush();
            }
            export.checker().finish();
        }
    }

    private void printEvents(Entry entry) {
        entry.events().forEach(this::printEvent);
    }

    private void printEvent(StoredEvent event) {
        terminal().printBuffered(EventJson.line(event));
    }

    private void verifyFolder(Path folder, TrustRoot root) throws IOException {
        FolderAudit.Summary found = FolderAudit.verify(folder, root,
                entries -> terminal().progress("checked " + entries + " entries"));
        report(new Verdict.OfData(true, "data", found.cluster().toString(), found.node(), found.shards(),
                found.entries(), found.events(), Verdict.Known.of(root)), root,
                "Verified: node " + found.node() + " holds " + found.entries() + " entries with " + found.events()
                        + " events in " + found.shards() + " shards; every link, seal and election holds.");
    }

    private void report(Verdict verdict, TrustRoot root, String finding) {
        String text = Terminal.printable(finding) + "\n" + Verdict.Known.of(root).describe();
        if (events) {
            terminal().note(text);
        } else {
            print(verdict, text);
        }
    }
}
