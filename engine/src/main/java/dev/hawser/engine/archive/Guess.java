package dev.hawser.engine.archive;

import dev.hawser.archive.shard.Recipe;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One way in which a base may have been made. Only its digest shows which it was. */
record Guess(boolean byTenant, Recipe recipe) {
    static Guess of(Base base) {
        return new Guess(base.isByTenant(), Recipe.of(base));
    }

    /** All that can follow a base, the likelier first. */
    static List<Guess> after(@Nullable Base previous) {
        List<Guess> guesses = new ArrayList<>();
        if (previous == null || !previous.isByTenant()) {
            guesses.add(new Guess(false, new Recipe(false, false)));
        }
        if (previous == null || !previous.isOfFifthLevel()) {
            guesses.add(new Guess(true, new Recipe(false, false)));
            guesses.add(new Guess(true, new Recipe(true, false)));
        }
        LongStream.concat(LongStream.of(0),
                previous == null ? LongStream.empty() : previous.index().stream().mapToLong(Table::lastIndex))
                .forEach(unmerged -> {
                    guesses.add(new Guess(true, new Recipe(false, true, unmerged, List.of())));
                    guesses.add(new Guess(true, new Recipe(true, true, unmerged, List.of())));
                });
        return guesses;
    }
}
