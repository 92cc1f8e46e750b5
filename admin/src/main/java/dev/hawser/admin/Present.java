package dev.hawser.admin;

import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the directory stands, and what time it is, by a majority of its members.
 *
 * @param newest an entry that is no older than any acknowledged order; null below the fifth level, where orders name none
 * @param aheadMillis how far the members' clocks are ahead of this machine's
 */
public record Present(@Nullable LogPosition newest, long aheadMillis) {
    public static final String CALL = "directory-present";

    public static byte[] answer(Directory directory, long wallMillis) {
        return new WireWriter().number(wallMillis)
                .optional(directory.level() >= Build.FIFTH_LEVEL ? directory.position() : null, LogPosition::write)
                .toBytes();
    }

    /** Empty if no majority agrees on the level. A member that invents an entry only gets the order refused as outdated. */
    static Optional<Present> ask(AdminClient calls) {
        DirectoryQuorum quorum = calls.quorum();
        Function<Map<Integer, Present>, Optional<Boolean>> namesEntries = given -> quorum
                .agreed(given.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().newest != null)));
        int majority = quorum.generations().stream().mapToInt(voters -> Shards.majority(voters.size())).min().orElse(1);
        Map<Integer, Present> given = Calls.await(Answers.until(quorum.members(), node -> of(calls, node),
                some -> namesEntries.apply(some).isPresent()
                        && clocks(some).agreeOn(clocks(some).sharedBy(majority), majority),
                Duration.ZERO)).given();
        return namesEntries.apply(given).map(named -> new Present(given.values().stream()
                .flatMap(each -> Stream.ofNullable(each.newest)).max(Comparator.comparingLong(LogPosition::index))
                .filter(_ -> named).orElse(null), clocks(given).sharedBy(majority)));
    }

    private static Clocks clocks(Map<Integer, Present> given) {
        return new Clocks(given.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().aheadMillis)));
    }

    private static CompletableFuture<Present> of(AdminClient calls, int node) {
        Function<byte[], Long> ahead = Clocks.comparedFromNow();
        return calls.present(node).thenApply(answer -> answer.map(bytes -> WireReader.leading(bytes, in -> {
            in.number();
            return new Present(in.optional(LogPosition::read), ahead.apply(bytes));
        })).orElse(new Present(null, 0)));
    }
}
