package dev.hawser.cli.archive;

import dev.hawser.admin.Names;
import dev.hawser.api.Retirements;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.proofs.ProofFiles;
import dev.hawser.cli.support.Parallel;
import dev.hawser.cli.support.Terminal;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.restore.ArchivedDirectory;
import dev.hawser.restore.Cut;
import dev.hawser.restore.CutFinder;
import dev.hawser.restore.EraChoice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Reads an archive with no cluster's help, for {@code archive verify} and for a restore. */
public final class Survey {
    /**
     * What the archive proves.
     *
     * @param damage what it names and cannot give
     * @param lacking what {@code --expect} proves, and it does not have
     */
    public record Found(ArchivedDirectory archived, List<Cut> cuts, List<String> damage, List<String> lacking) {}

    /** What one check of a volume holds at most: the volume, its rows and the tables that it merges. */
    private static final long HEAP_BYTES_EACH = 96 << 20;
    private static final int MOST_AT_ONCE = 32;

    @Option(names = "--expect", paramLabel = "FILE", order = 920, description = "A receipt or an export that was kept elsewhere. Fail unless the archive has all that it proves. May be repeated.")
    private List<Path> expected = new ArrayList<>();

    @Option(names = "--quick", order = 921, description = "Check only each shard's newest state, and not every volume.")
    private boolean quick;

    @Option(names = "--era", paramLabel = "N", order = 922, description = "Which history to read, if the archive has two. Each restore begins the next, from 0.")
    private @Nullable Integer era;

    public boolean isQuick() {
        return quick;
    }

    public ArchivedDirectory directory(ObjectStore store, Hash cluster, Terminal terminal) {
        terminal.progress("reading the directory");
        return EraChoice.read(store, cluster, era);
    }

    /** {@code known} are the retirements that the operator's own files show. */
    public Found cuts(ArchivedDirectory archived, Retirements known, Terminal terminal)
            throws IOException, InterruptedException {
        List<Map<Integer, LogPosition>> proved = new ArrayList<>();
        for (Path file : expected) {
            proved.add(ProofFiles.lastAppends(file, archived.directory().cluster()));
        }
        if (known.version() > archived.directory().version()) {
            terminal.note("hawser: warning: your trust root has seen version " + known.version()
                    + " of the directory, and the archive ends at " + archived.directory().version());
        }
        Cut[] cuts = new Cut[archived.directory().shardCount()];
        AtomicLong bytes = new AtomicLong();
        AtomicLong done = new AtomicLong();
        Runnable progress = () -> terminal
                .progress(
                        "checked " + done + " of " + Names.count(cuts.length, "shard") + ", " + Sizes.of(bytes.get()));
        CutFinder finder = new CutFinder(archived, known, !quick, more -> {
            bytes.addAndGet(more);
            progress.run();
        });
        Parallel.forEach(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH, 1, MOST_AT_ONCE),
                IntStream.range(0, cuts.length).boxed().toList(), shard -> {
                    cuts[shard] = finder.find(shard);
                    done.incrementAndGet();
                    progress.run();
                });

        List<String> lacking = new ArrayList<>();
        for (int at = 0; at < proved.size(); at++) {
            for (Map.Entry<Integer, LogPosition> last : proved.get(at).entrySet()) {
                Cut cut = cuts[last.getKey()];
                if (!finder.holds(cut, last.getValue())) {
                    lacking.add(expected.get(at) + " proves entry " + last.getValue().index() + " of shard "
                            + last.getKey() + ", and the archive "
                            + (cut.end().index() < last.getValue().index()
                                    ? "ends at entry " + cut.end().index()
                                    : "has another entry there"));
                }
            }
        }
        return new Found(archived, List.of(cuts), Stream.concat(Stream.ofNullable(archived.damage()), Stream.of(cuts)
                .filter(cut -> cut.damage() != null).map(cut -> "shard " + cut.shard() + ": " + cut.damage())).toList(),
                lacking);
    }
}
