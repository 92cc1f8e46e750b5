package dev.hawser.storage.index;

import dev.hawser.storage.StoreSettings;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses files to write again without waiting for a merge: those that are mostly dead, and files of positions if they are too many. */
final class Purges {
    private static final int SAMPLES = 32;
    /** Trims empty the oldest files of positions, and drops any. A look samples so many of the oldest, and so many others in turn. */
    private static final int POSITION_FILES_A_LOOK = 8;

    private final int mergeWidth;
    private final int mostPositionFiles;
    private final Predicate<List<IndexTable>> areFree;
    /** By these, the last look found nothing. */
    private @Nullable LiveRows lookedWith;
    private int turn;

    Purges(StoreSettings settings, Predicate<List<IndexTable>> areFree) {
        this.areFree = areFree;
        mergeWidth = settings.mergeWidth();
        mostPositionFiles = settings.positionFiles();
    }

    /** Neighbours of one kind, newest first, or none. */
    List<IndexTable> choose(IndexView view, LiveRows live) {
        if (live.equals(lookedWith)) {
            return List.of();
        }
        List<IndexTable> positions = view.tables(TableLayout.Kind.POSITIONS);
        List<IndexTable> chosen = !live.isAnyDead()
                ? List.of()
                : TableLayout.Kind.ALL.stream().map(kind -> mostlyDead(view.tables(kind), live))
                        .filter(files -> !files.isEmpty()).findFirst().orElse(List.of());
        if (chosen.isEmpty() && positions.size() > mostPositionFiles) {
            chosen = IntStream.rangeClosed(0, positions.size() - mergeWidth)
                    .mapToObj(at -> positions.subList(at, at + mergeWidth))
                    .min(Comparator.comparingLong(Purges::bytes)).orElseThrow();
        }
        lookedWith = chosen.isEmpty() ? live : null;
        return chosen;
    }

    static long bytes(List<IndexTable> tables) {
        return tables.stream().mapToLong(table -> table.layout.fileBytes()).sum();
    }

    private List<IndexTable> mostlyDead(List<IndexTable> tables, LiveRows live) {
        boolean sampled = tables.size() > 2 * POSITION_FILES_A_LOOK
                && tables.getFirst().layout.kind() == TableLayout.Kind.POSITIONS;
        for (int look = 0; look < (sampled ? 2 * POSITION_FILES_A_LOOK : tables.size()); look++) {
            int at = sampled && look >= POSITION_FILES_A_LOOK
                    ? Math.floorMod(turn++, tables.size())
                    : tables.size() - 1 - look;
            IndexTable table = tables.get(at);
            // What is left of the files before it goes along, so that they do not pile up.
            boolean joins = at + 1 < tables.size()
                    && 2 * tables.get(at + 1).layout.fileBytes() <= table.layout.fileBytes();
            List<IndexTable> inputs = tables.subList(at, joins ? at + 2 : at + 1);
            if (areFree.test(inputs) && isMostlyDead(table, live)) {
                return inputs;
            }
        }
        return List.of();
    }

    /** By its largest section. */
    private static boolean isMostlyDead(IndexTable table, LiveRows live) {
        Section largest = Collections.max(table.layout.sections(),
                Comparator.comparingLong(each -> table.layout.rows(each) * each.words));
        TableSection section = table.section(largest);
        int alive = 0;
        for (int sample = 0; sample < SAMPLES && 4 * alive <= SAMPLES; sample++) {
            long[] row = section.row(section.rows() * sample / SAMPLES, new long[0], 0);
            alive += row != null && live.test(largest, row, 0) ? 1 : 0;
        }
        return 4 * alive <= SAMPLES;
    }
}
