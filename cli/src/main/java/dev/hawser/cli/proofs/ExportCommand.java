package dev.hawser.cli.proofs;

import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.files.OwnerOnly;
import dev.hawser.files.Syncs;
import dev.hawser.proof.End;
import dev.hawser.proof.ExportChecker;
import dev.hawser.proof.ExportFile;
import dev.hawser.proof.ExportHead;
import dev.hawser.proof.ExportPage;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.ProofException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = {"Write all of a tenant's events, with proof that none is altered or missing.",
        "An interrupted export stays in FILE.partial, and the same command finishes it."})
public final class ExportCommand extends HawserCommand {
    private static final int SYNC_MILLIS = 20;

    record Result(String file, String tenant, long events, long removedEvents, long bytes,
            List<Verdict.Through> through,
            @Nullable String challenge) {}

    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Option(names = "--out", paramLabel = "FILE", required = true, description = "The file to write.")
    Path out = Path.of("");

    @Option(names = "--challenge", paramLabel = "TEXT", description = "A text that the auditor has just made up. The export proves that it holds all that was acknowledged before the cluster first saw it (default: a random one).")
    @Nullable
    String challenge;

    @Override
    protected void run() throws IOException, InterruptedException {
        String problem = challenge == null ? null : End.challengeProblem(challenge);
        if (problem != null) {
            throw CliException.usage(problem);
        }
        requireNoOut();
        Path partial = Path.of(out + ".partial");
        ExportChecker checker;
        try (HawserClient client = connect(Duration.ofSeconds(10))) {
            client.locate(tenant);
            try (FileChannel file = OwnerOnly.open(partial, StandardOpenOption.CREATE, StandardOpenOption.READ,
                    StandardOpenOption.WRITE)) {
                if (file.tryLock() == null) {
                    throw CliException.failed("another export is writing " + partial);
                }
                // Another export may have finished meanwhile, even with the very file that is open here.
                requireNoOut();
                OwnerOnly.tighten(partial);
                checker = write(client, file, partial);
                file.force(true);
                requireNoOut();
                Files.move(partial, out, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        Syncs.syncParents(out);
        long bytes = Files.size(out);
        print(new Result(out.toString(), tenant, checker.events(), checker.removedEvents(), bytes,
                Verdict.through(checker.head()),
                checker.head().challenge()),
                "Wrote " + checker.events() + " events to " + out + " (" + bytes + " bytes)."
                        + Verdict.ofRemoved(checker));
    }

    private void requireNoOut() {
        if (Files.exists(out)) {
            throw CliException.failed(out + " already exists; choose another --out, or delete it");
        }
    }

    private ExportChecker write(HawserClient client, FileChannel file, Path partial)
            throws IOException, InterruptedException {
        TrustRoot root = TrustRoots.ofProfile(profilePath());
        if (file.size() > 0) {
            try {
                Exporter exporter = new Exporter(client, tenant);
                ExportChecker begun = resume(client, exporter, root, file, partial);
                if (begun != null) {
                    return finish(exporter, begun, file);
                }
            } catch (HawserException | ProofException stop) {
                boolean erased = stop instanceof HawserException refusal && refusal.code() == ErrorCode.ERASED;
                if (!erased && file.size() > 0) {
                    throw stop;
                }
                terminal().note(
                        "hawser: events have been removed since " + partial + " was begun, so the export starts again");
            }
        }
        file.truncate(0);
        Exporter exporter = new Exporter(client, tenant);
        ExportChecker checker = new ExportChecker(challenge == null ? exporter.head() : exporter.head(challenge), root);
        ExportFile.writeHead(Channels.newOutputStream(file), checker.head());
        try {
            return finish(exporter, checker, file);
        } catch (ProofException unproved) {
            if (checker.lacksRemovals()) {
                terminal().note("hawser: if events have been removed since the export began, export again");
            }
            throw unproved;
        }
    }

    private ExportChecker finish(Exporter exporter, ExportChecker checker, FileChannel file)
            throws IOException, InterruptedException {
        OutputStream sink = Channels.newOutputStream(file);
        long total = checker.head().checkpoints().stream().mapToLong(each -> each.body().position().index()).sum();
        CompletableFuture<Void> syncing = CompletableFuture.completedFuture(null);
        while (!checker.unfinished().isEmpty()) {
            ExportPage page = nextPage(exporter, checker, file);
            ExportFile.declareFormat(file, page);
            ExportFile.writePage(sink, page.bytes());
            if (syncing.isDone()) {
                syncing.join();
                // The disk works while pages are fetched, and leaves little for the last sync.
                syncing = CompletableFuture.runAsync(() -> sync(file),
                        CompletableFuture.delayedExecutor(SYNC_MILLIS, TimeUnit.MILLISECONDS));
            }
            terminal().progress("exported " + checker.entries() + " of " + total + " entries");
        }
        syncing.join();
        return checker;
    }

    /** An export that a removal has overtaken can never be finished, so nothing of it is left to resume. */
    private ExportPage nextPage(Exporter exporter, ExportChecker checker, FileChannel file)
            throws IOException, InterruptedException {
        try {
            ExportPage page = exporter.page(checker.unfinished(), checker.nextIndex());
            checker.accept(page, _ -> {});
            return page;
        } catch (HawserException refusal) {
            if (refusal.code() == ErrorCode.ERASED) {
                file.truncate(0);
            }
            throw refusal;
        } catch (ProofException unproved) {
            if (checker.lacksRemovals()) {
                file.truncate(0);
            }
            throw unproved;
        }
    }

    private static void sync(FileChannel file) {
        try {
            file.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns null if what the file has begun no longer holds, or would not answer this command's challenge. */
    private @Nullable ExportChecker resume(HawserClient client, Exporter exporter, TrustRoot root, FileChannel file,
            Path partial)
            throws IOException, InterruptedException {
        if (!ExportFile.startsAt(new BufferedInputStream(Channels.newInputStream(file)))) {
            throw CliException.failed(partial + " is not an export; move it away, or choose another --out");
        }
        Exporter scout = new Exporter(client, tenant);
        ExportHead now = scout.head();
        TrustRoot current = TrustRoots.updated(root, Objects.requireNonNull(client.provenMap()), now.evidence());
        try {
            ExportFile begun = new ExportFile(Channels.newInputStream(file.position(0)), current);
            if (!begun.checker().head().tenant().tenant().equals(tenant)) {
                throw CliException
                        .failed("cannot resume " + partial + ": it is another tenant's; delete it to start again");
            }
            String answered = begun.checker().head().challenge();
            if (answered == null || (challenge != null && !challenge.equals(answered))) {
                terminal().note("hawser: " + partial + " was not begun for this challenge, so the export starts again");
                return null;
            }
            for (Checkpoint checkpoint : begun.checker().head().checkpoints()) {
                ProofException.require(exporter.isInLog(checkpoint.body(), answered),
                        "shard " + checkpoint.body().shard() + " no longer has the entries that it began with");
            }
            ProofException.require(now.tenant().id().equals(begun.checker().head().tenant().id()),
                    "it is of an earlier tenant with this name");
            ProofException.require(!scout.hasErasure(begun.checker().head(), now), "a stream has been erased since");
            terminal().note("hawser: resuming " + partial + ", up to the position at which it began");
            while (begun.checkPage(_ -> {})) {
                terminal().progress("checked " + begun.checker().entries() + " entries");
            }
            file.truncate(begun.checkedBytes());
            return begun.checker();
        } catch (ProofException e) {
            terminal().note("hawser: " + partial + " cannot be resumed, so the export starts again: "
                    + Terminal.printable(String.valueOf(e.getMessage())));
            return null;
        }
    }
}
