package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.LeaseClock;
import dev.hawser.client.trust.Rounds;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Identity;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessesTest {
    private static LongStream keys(List<Integer> nodes) {
        return IntStream.range(Shards.DIRECTORY, 4096).boxed()
                .flatMapToLong(shard -> nodes.stream().mapToLong(node -> Witnesses.grantKey(shard, node)));
    }

    /** A shared key would let one shard's lease on a node stand for another's. */
    @Test
    void noTwoLeasesShareAKey() {
        List<Integer> nodes = List.of(1, 2, 3, 255, 256, 257, 600, 4096, 4097, 65_536, 65_537, Integer.MAX_VALUE);
        assertEquals(4097L * nodes.size(), keys(nodes).distinct().count());
    }

    /** The test's thread stands in for the client's, so no witness is ever heard. Every look reads the application's routes. */
    @Test
    void callsThatWaitForOneLeaseShareOneLookAtIt() throws IOException {
        AtomicLong nanos = new AtomicLong();
        AtomicLong looks = new AtomicLong();
        Io io = (Io) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[]{Io.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "nanos" -> nanos.get();
                    case "wallMillis" -> nanos.get() / 1_000_000;
                    case "random" -> new SplittableRandom(1);
                    default -> new CompletableFuture<>();
                });
        try (MockCluster cluster = new MockCluster(3)) {
            Profile profile = cluster.profile(1);
            Shared shared = new Shared(profile.cluster(), profile.seeds(), profile.retirements(),
                    ClientOptions.defaults().withRoutes(() -> {
                        looks.incrementAndGet();
                        return cluster.routes();
                    }), new Locations((key, tenant) -> null));
            SharedRounds rounds = new SharedRounds(profile.seeds(), new LeaseClock(io::nanos, io::wallMillis));
            rounds.tell(machine -> machine.learn(ProvenRoutes.founding(Hash.parse(profile.cluster()),
                    cluster.authority.genesis.encode(), profile.retirements())));
            IoThread thread = new IoThread(shared, rounds, io);
            Witnesses witnesses = new Witnesses(thread, shared, rounds,
                    new RoutingTable(shared, io, new Router(thread, shared, rounds)));
            Identity node = new Identity(profile.cluster(), Identity.Role.NODE, 1, 1);
            for (int call = 0; call < 1000; call++) {
                assertEquals(Rounds.Verdict.PENDING, witnesses.judge(0, node));
            }
            long before = looks.get();
            assertTrue(before < 10, before + " looks");
            nanos.addAndGet(20_000_000);
            witnesses.judge(0, node);
            assertEquals(before + 1, looks.get());
        }
    }

    /** Netty's map is at most half full, takes the low bits of {@link Long#hashCode}, and probes linearly. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 60})
    void theKeysSpreadOverTheMap(int nodes) {
        long[] keys = keys(IntStream.rangeClosed(1, nodes).boxed().toList()).toArray();
        int mask = 4 * Integer.highestOneBit(keys.length) - 1;
        BitSet taken = new BitSet();
        long steps = 0;
        for (long key : keys) {
            int home = Long.hashCode(key) & mask;
            int slot = taken.nextClearBit(home);
            taken.set(slot);
            steps += slot - home;
        }
        assertTrue(steps < 2L * keys.length, steps + " steps for " + keys.length + " keys");
    }
}
