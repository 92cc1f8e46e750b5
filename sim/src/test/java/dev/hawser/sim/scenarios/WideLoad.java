package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Appends of 2 KB to every shard in turn. Each is sent to whoever leads, again and again until it is acknowledged. */
final class WideLoad {
    final Stage s;
    /** Every answer but success, so far. */
    final Set<ErrorCode> refusals = EnumSet.noneOf(ErrorCode.class);
    int rate = 75;
    int eventBytes = 2000;
    List<Integer> shards;
    private final List<String> streams;
    private String key;
    private int sent;
    private int waiting;
    private long slowest;

    WideLoad(Stage s) {
        this.s = s;
        shards = IntStream.range(0, s.world.shape.shards()).boxed().toList();
        s.operator.createTenant("wide", shards.size(), issued -> key = issued);
        s.until("the tenant exists", () -> key != null);
        s.settle();
        ShardRange range = s.world.history.directory().tenant("wide").shards();
        streams = shards.stream().map(shard -> IntStream.iterate(0, i -> i + 1).mapToObj(i -> "s" + i)
                .filter(name -> range.shardOf(name) == shard).findFirst().orElseThrow()).toList();
        s.run(5 * SECOND);
    }

    static void play(Shape shape, BiConsumer<Stage, WideLoad> script) {
        Stage.play(Integer.getInteger("plays", 1), shape, s -> script.accept(s, new WideLoad(s)));
    }

    long led(Machine node) {
        return node.boot() == null ? 0 : IntStream.range(0, streams.size()).filter(node.boot()::leads).count();
    }

    List<Long> led() {
        return s.nodes.stream().map(this::led).toList();
    }

    /** Returns the time that the slowest append took, in ms. */
    long run(double seconds) {
        slowest = 0;
        for (int i = 0; i < rate * seconds; i++) {
            int shard = shards.get(s.world.dice.nextInt(shards.size()));
            waiting++;
            send(shard, new Request.Append(key, "wide", streams.get(shard), Request.Append.ANY_VERSION,
                    List.of(Event.binary("w" + ++sent, "", new byte[eventBytes]))), s.world.scheduler.now());
            s.run(SECOND / rate);
        }
        s.until("all are acknowledged", () -> waiting == 0);
        return slowest / MILLI;
    }

    long movesIn(double seconds) {
        long before = s.world.timesReached(Landmark.ELECTION);
        run(seconds);
        return s.world.timesReached(Landmark.ELECTION) - before;
    }

    private void send(int shard, Request append, long since) {
        Runnable again = () -> s.world.scheduler.after(5 * MILLI, () -> send(shard, append, since));
        s.nodes.stream().filter(node -> node.boot() != null && node.boot().leads(shard)).findFirst()
                .ifPresentOrElse(node -> s.world.call(node.boot(), append, reply -> {
                    if (reply instanceof Reply.Failure failure) {
                        refusals.add(failure.code());
                        again.run();
                    } else {
                        waiting--;
                        slowest = Math.max(slowest, s.world.scheduler.now() - since);
                    }
                }), again);
    }
}
