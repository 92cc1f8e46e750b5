package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.peer.message.Frame;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Token;
import dev.hawser.sim.Codec;
import dev.hawser.sim.Samples;
import dev.hawser.sim.world.Boot;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.impl.LogStore;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The targets of {@code sim/fuzz}. Jazzer calls {@link #fuzzerTestOneInput}; {@link #main} writes the first inputs. */
public final class Fuzz {
    /** Frames and requests go on into a running cluster, which is replaced before it grows large. */
    private static final int INPUTS_PER_CLUSTER = 100_000;

    private static String target;
    private static Samples samples;
    private static long inputs;

    private Fuzz() {}

    public static void main(String[] arguments) throws IOException {
        fuzzerInitialize(arguments);
        Path corpus = Files.createDirectories(Path.of(arguments[1]));
        List<byte[]> seeds = seeds();
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(corpus.resolve("seed-" + i), seeds.get(i));
        }
    }

    public static void fuzzerInitialize(String[] arguments) {
        target = arguments[0];
        samples = new Samples();
    }

    public static List<byte[]> seeds() {
        SimulatedDisk disk = samples.world.machine(2).disk;
        return switch (target) {
            case "frames" -> samples.of(Frame.class).stream().map(codec(Frame.class)::encode).toList();
            case "requests" -> samples.of(Request.class).stream().map(codec(Request.class)::encode).toList();
            case "tokens" -> samples.of(Reply.Appended.class).stream()
                    .map(appended -> appended.token().getBytes(StandardCharsets.UTF_8)).toList();
            case "files" -> IntStream.range(0, disk.names().size())
                    .mapToObj(i -> new WireWriter().u8(i).raw(disk.contents(disk.names().get(i))).toBytes()).toList();
            default -> throw new IllegalArgumentException("the targets are frames, requests, tokens and files");
        };
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        if (++inputs % INPUTS_PER_CLUSTER == 0) {
            samples = new Samples();
        }
        switch (target) {
            case "frames" -> frame(input);
            case "requests" -> request(input);
            case "tokens" -> token(new String(input, StandardCharsets.UTF_8));
            default -> file(input);
        }
    }

    private static Codec<?> codec(Class<?> type) {
        return Codec.all(samples.world.cluster()).stream().filter(codec -> codec.type() == type).findFirst()
                .orElseThrow();
    }

    private static void frame(byte[] input) {
        codec(Frame.class).check(input);
        for (int node : List.of(2, 3)) {
            Boot boot = samples.world.machine(node).boot();
            samples.world.network.deliver(Stage.peer(samples.world.machine(1).signer()), boot, input);
            boot.drain();
        }
        samples.world.scheduler.run(100 * MICRO);
        samples.values.clear();
    }

    private static void request(byte[] input) {
        if (codec(Request.class).check(input) instanceof Request request && !(request instanceof Request.Call)) {
            samples.world.network.running()
                    .forEach(boot -> samples.world.call(boot, request, codec(Reply.class)::encode));
            samples.world.scheduler.run(5 * MILLI);
            samples.values.clear();
        }
    }

    private static void token(String text) {
        Id128 tenant = samples.world.history.directory().tenant("tenant-1").id();
        Token token = Token.decode(text, samples.world.cluster(), tenant);
        assertTrue(token == null || samples.world.history.fact(token.position().hash()) != null,
                "a token was invented");
        BearerKey.parse(text);
    }

    /** The first byte picks one of a node's files, and the rest takes its place. */
    private static void file(byte[] input) throws IOException {
        if (input.length == 0) {
            return;
        }
        SimulatedDisk disk = samples.world.machine(2).disk.copy();
        Disk.Output file = disk.mount().open(disk.names().get((input[0] & 0xff) % disk.names().size()),
                Disk.Access.CACHED);
        file.resize(0);
        file.write(0, ByteBuffer.wrap(input, 1, input.length - 1));
        Store store;
        try {
            store = LogStore.open(disk.mount(), samples.world.cluster(), 2, StoreSettings.TINY,
                    new StoreHost(_ -> {}, _ -> {}, () -> {}));
        } catch (IOException refusedWithAReason) {
            return;
        }
        store.takeRecovered().forEach((shard, saved) -> {
            for (long index = 1; index <= saved.committed().index(); index++) {
                readBack(store, shard, index);
            }
        });
    }

    private static void readBack(Store store, int shard, long index) {
        Hash committed = samples.world.history.log(shard).get((int) index - 1).entry.hash();
        try {
            assertEquals(committed, store.entry(shard, index).hash());
        } catch (DamagedException damage) {
            assertEquals(shard, damage.shard());
        }
    }
}
