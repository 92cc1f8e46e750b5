package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.sim.checks.GoneIsGone;
import dev.hawser.sim.checks.OneHistory;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.History.Fact;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and erases streams through {@link Disasters}, and purges between them. A purge may be paused across one. */
final class Erasers {
    private static final String TENANT = "mortals";

    private final World world;
    private final Dice dice;
    private final Operator operator;
    private String writer = "";
    private String eraser = "";
    /** The streams from here on are not erased. Each has one marker, so that its events in a lost history are sought too. */
    private int firstOpen;
    private int events;
    /** With their shards. */
    private final Map<String, Integer> acknowledged = new TreeMap<>();
    private final Set<String> shown = new TreeSet<>();
    private @Nullable PurgeCommand paused;
    private boolean goesOn;

    Erasers(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
        dice = world.dice;
        operator.createTenant(TENANT, world.shape.shards(), key -> {
            writer = key;
            operator.issueEraser(TENANT, other -> eraser = other);
        });
    }

    void send() {
        boolean erases = dice.oneIn(10);
        int stream = erases ? firstOpen++ : firstOpen + dice.nextInt(4);
        String marker = GoneIsGone.marker(stream);
        Request request = erases
                ? Passes.sign(new Request.Erase(eraser, TENANT, "s" + stream), world.cluster().toString(),
                        world.trueMillis())
                : new Request.Append(writer, TENANT, "s" + stream, Request.Append.ANY_VERSION,
                        List.of(Event.binary(marker + ++events, "", marker.getBytes(StandardCharsets.UTF_8))));
        Integer shard = world.history.shardOf(request);
        List.copyOf(world.network.running()).stream().filter(boot -> shard != null && boot.leads(shard))
                .forEach(boot -> world.call(boot, request, reply -> {
                    if (reply instanceof Reply.Erased) {
                        acknowledged.put("s" + stream, Objects.requireNonNull(shard));
                    }
                }));
    }

    /** For a shard that may lack, on an operator's word, the erasures that are in none of the logs that end with these entries. */
    void forgetAllBut(int shard, List<Fact> ends) {
        Set<String> made = ends.stream().flatMap(end -> OneHistory.backFrom(end).stream())
                .flatMap(fact -> fact.entry.body() instanceof RulingEntry entry
                        && entry.ruling() instanceof Removal removal
                                ? Stream.of(removal.name())
                                : Stream.empty())
                .collect(Collectors.toSet());
        acknowledged.entrySet().removeIf(each -> each.getValue() == shard && !made.contains(each.getKey()));
    }

    /** Asks every node for each stream whose erasure was acknowledged. Returns those that no node calls erased. */
    Set<String> requireHidden() {
        Set<String> unconfirmed = new TreeSet<>(acknowledged.keySet());
        for (String stream : acknowledged.keySet()) {
            List.copyOf(world.network.running()).forEach(boot -> world.call(boot,
                    new Request.Read(writer, TENANT, stream, 0, 1, true, null), reply -> {
                        if (reply instanceof Reply.Page) {
                            shown.add(stream);
                        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.ERASED) {
                            unconfirmed.remove(stream);
                        }
                    }));
        }
        world.scheduler.run(2 * SECOND);
        if (!shown.isEmpty()) {
            throw new Violation("erasure", "a recovery has undone that of " + shown);
        }
        return unconfirmed;
    }

    /** It stops before it may delete anything, since no copy from before that can be put back. */
    void beginAPurge() {
        AtomicBoolean hasWiped = new AtomicBoolean();
        goesOn = false;
        paused = new PurgeCommand(world, true, (command, step) -> {
            hasWiped.compareAndSet(false, step.equals("wipe"));
            while (hasWiped.get() && step.startsWith("commit") && !goesOn) {
                command.sleep(SECOND);
            }
        }, () -> {});
    }

    /** The cluster must be sound. */
    void purge(OneHistory check) {
        PurgeCommand earlier = paused;
        goesOn = true;
        world.scheduler.runUntil(() -> earlier == null || earlier.hasEnded(), 600 * SECOND);
        new Purger(world, operator).purgeUntilGone();
        Set<String> unconfirmed = requireHidden();
        if (!unconfirmed.isEmpty()) {
            throw new Violation("erasure", "no node says that " + unconfirmed + " are erased");
        }
        IntStream.range(0, world.shape.shards()).forEach(shard -> GoneIsGone.searchFrom(world, check.tip(shard)));
    }
}
