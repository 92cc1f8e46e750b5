package dev.hawser.engine.directory;

import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Reports;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.HardState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard from beginning twice. Members that were all rebuilt from their first bundles, or a restore's, cannot tell that it has begun, so its leader
 * tells the directory. A blank replica stands only once this node's copy has been current, and has lost its data if that knows its shard.
 * On the loop.
 */
public final class Foundings {
    private final ShardSet shards;
    private final Loop loop;
    private final Flusher flusher;
    private final Consumer<byte[]> reports;
    private final Consumer<Consumer<Boolean>> currency;
    private boolean anyIsBlank = true;
    private boolean hasAsked;
    private @Nullable Long answeredAt;
    private int level;
    /** Those that are not reported again before {@link #repeatAt}. */
    private final Set<Integer> reported = new HashSet<>();
    private long repeatAt;
    private boolean allAreKnown;

    /** {@code currency} says whether the copy has all that the directory had committed when it was asked. */
    public Foundings(ShardSet shards, Flusher flusher, Consumer<byte[]> reports, Consumer<Consumer<Boolean>> currency) {
        this.shards = shards;
        loop = shards.loop;
        this.flusher = flusher;
        this.reports = reports;
        this.currency = currency;
    }

    public void tick() {
        if (anyIsBlank && loop.directory.hasReachedPin()) {
            List<HostedShard> blank = loseKnownShards();
            anyIsBlank = !blank.isEmpty();
            if (anyIsBlank && !hasAsked) {
                hasAsked = true;
                currency.accept(isCurrent -> loop.later(() -> onAnswer(isCurrent)));
            }
        }
        if (!allAreKnown && loop.directory.level() >= Build.FIFTH_LEVEL) {
            report();
        }
    }

    private void onAnswer(boolean isCurrent) {
        if (isCurrent && answeredAt == null) {
            answeredAt = loop.now();
            loseUnrecordedShards();
        }
        // A new cluster's first order raises its level. A shard that began before that would serve, and then pause for its record.
        hasAsked = isCurrent && (loop.directory.level() > Build.FIRST_LEVEL || loop.directory.tenantCount() > 0
                || loop.now() - Objects.requireNonNull(answeredAt) > loop.timeouts.failure());
        if (hasAsked) {
            loseKnownShards().forEach(shard -> shards.timers.markDue(shard.id));
            shards.host.allowFounding();
        }
    }

    /** A cluster that had tenants below the fifth level may lack the record. So any shard that had one before this start counts as begun. */
    private void loseUnrecordedShards() {
        Directory directory = loop.directory;
        shards.all().stream()
                .filter(shard -> shard.id != Shards.DIRECTORY && shard.replica.isFounding()
                        && directory.eras().term() == 0 && !directory.awaitsFounding(shard.id)
                        && directory.tenants().stream().anyMatch(tenant -> tenant.shards().contains(shard.id)))
                .toList().forEach(shard -> shards.restart(shard, HardState.LOST));
    }

    /** Returns the replicas that stay blank. */
    private List<HostedShard> loseKnownShards() {
        Map<Boolean, List<HostedShard>> byKnown = shards.all().stream()
                .filter(shard -> shard.id != Shards.DIRECTORY && shard.replica.isFounding())
                .collect(Collectors.partitioningBy(shard -> loop.directory.isFounded(shard.id)));
        Objects.requireNonNull(byKnown.get(true)).forEach(shard -> shards.restart(shard, HardState.LOST));
        return Objects.requireNonNull(byKnown.get(false));
    }

    private void report() {
        if (reported.isEmpty() || loop.now() - repeatAt >= 0) {
            reported.clear();
            repeatAt = loop.now() + loop.timeouts.retry();
        }
        List<Integer> news = shards.all().stream()
                .filter(shard -> shard.id != Shards.DIRECTORY && !loop.directory.isFounded(shard.id)
                        && shard.replica.leads() && shard.committed() > 0 && !reported.contains(shard.id))
                .map(shard -> shard.id).limit(Reports.MOST_FOUNDED).toList();
        if (!news.isEmpty()) {
            reported.addAll(news);
            flusher.seal(Reports.foundedDigest(loop.cluster(), news),
                    seal -> loop.later(() -> reports.accept(Reports.founded(news, seal))));
        }
    }

    /** Call when the directory has advanced. */
    public void review() {
        if (level != loop.directory.level()) {
            level = loop.directory.level();
            shards.all().forEach(shard -> shard.replica.reviewRecord());
        }
    }

    public void eachSecond() {
        allAreKnown = shards.all().stream()
                .allMatch(shard -> shard.id == Shards.DIRECTORY || loop.directory.isFounded(shard.id));
    }
}
