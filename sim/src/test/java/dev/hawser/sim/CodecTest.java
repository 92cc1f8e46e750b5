package dev.hawser.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.engine.Engine;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Token;
import dev.hawser.sim.hostile.Lies;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Keys;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded properties of every format, on values that a running cluster made and on changes to them. */
class CodecTest {
    private static final Samples SAMPLES = new Samples();
    private static final Hash CLUSTER = SAMPLES.world.cluster();
    private static final int ROUNDS = 20_000;

    private final Dice dice = new Dice(1);
    private final Lies lies = new Lies(CLUSTER, dice);

    static List<Codec<?>> codecs() {
        return Codec.all(CLUSTER);
    }

    @Test
    void theSamplesHoldEveryKindOfValue() {
        Set<Class<?>> seen = Stream.concat(SAMPLES.values.stream(),
                SAMPLES.of(Frame.class).stream().flatMap(frame -> frame.messages().stream())).map(Object::getClass)
                .collect(Collectors.toSet());
        assertEquals(List.of(),
                Stream.of(Message.class, Message.ForShard.class, Request.class, Reply.class, Change.class)
                        .flatMap(family -> Stream.of(family.getPermittedSubclasses()))
                        .filter(kind -> kind.isRecord() && !seen.contains(kind)).toList());
    }

    @ParameterizedTest
    @MethodSource("codecs")
    void valuesRoundTrip(Codec<?> codec) {
        assertFalse(SAMPLES.of(codec.type()).isEmpty());
        SAMPLES.of(codec.type()).forEach(value -> assertNotNull(codec.check(codec.encode(value))));
    }

    /** With the round trip, this shows that no field is dropped or confused with another. */
    @ParameterizedTest
    @MethodSource("codecs")
    void everyFieldIsInTheEncoding(Codec<?> codec) {
        List<?> values = SAMPLES.of(codec.type());
        for (int round = 0; round < ROUNDS / 10; round++) {
            Object value = dice.pick(values);
            if (value instanceof Record && value.getClass().getRecordComponents().length == 0) {
                continue;
            }
            Lies.Lie lie = dice.pick(lies.about(value));
            byte[] changed;
            try {
                changed = codec.encode(lie.tell().get());
            } catch (IllegalArgumentException | MalformedException numberOutOfRange) {
                continue;
            }
            assertFalse(Arrays.equals(codec.encode(value), changed), lie.field());
            codec.check(changed);
        }
    }

    @ParameterizedTest
    @MethodSource("codecs")
    void hostileBytesAreMalformedOrCanonical(Codec<?> codec) {
        List<?> values = SAMPLES.of(codec.type());
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            refused += codec.check(lies.garble(codec.encode(dice.pick(values)))) == null ? 1 : 0;
        }
        assertTrue(refused > 0 && refused < ROUNDS, "both outcomes occur");
    }

    private static List<StoredEvent> untimed(List<StoredEvent> events) {
        return events.stream().map(stored -> new StoredEvent(stored.tenant(), stored.stream(), stored.version(),
                stored.index(), stored.timeMillis(), stored.event().withOccurredAt(null))).toList();
    }

    @ParameterizedTest
    @MethodSource("codecs")
    void noPrefixOfAnEncodingDecodes(Codec<?> codec) {
        List<?> values = SAMPLES.of(codec.type());
        for (int round = 0; round < 10; round++) {
            assertNoPrefixDecodes(codec, dice.pick(values));
        }
        values.stream().filter(value -> earlierForms(value).anyMatch(form -> !form.equals(value))).limit(20)
                .forEach(page -> assertNoPrefixDecodes(codec, page));
    }

    private static void assertNoPrefixDecodes(Codec<?> codec, Object value) {
        byte[] bytes = codec.encode(value);
        List<byte[]> earlier = earlierForms(value).map(codec::encode).toList();
        IntStream.range(0, bytes.length).mapToObj(end -> Arrays.copyOf(bytes, end))
                .filter(prefix -> earlier.stream().noneMatch(form -> Arrays.equals(prefix, form)))
                .forEach(prefix -> assertNull(codec.check(prefix)));
    }

    /** A page may end just before a field that a later release added, and only the envelope's length shows that. */
    private static Stream<Reply> earlierForms(Object value) {
        return switch (value) {
            case Reply.FeedPage page -> {
                Reply.FeedPage first = new Reply.FeedPage(untimed(page.events()), page.through(), page.more(),
                        page.anchors());
                yield Stream.of(first, first.in(page.history()), new Reply.FeedPage(first.events(), page.through(),
                        page.more(), page.anchors(), page.history(), page.breaks()));
            }
            case Reply.Page page ->
                Stream.of(new Reply.Page(untimed(page.events()), page.next(), page.head(), page.token(),
                        page.servedBy()));
            default -> Stream.of();
        };
    }

    @Test
    void aTokenHasOneSpellingAndOneOwner() {
        for (int round = 0; round < ROUNDS; round++) {
            Id128 tenant = Id128.random(dice);
            Token token = new Token(dice.nextInt(Integer.MAX_VALUE),
                    new LogPosition(dice.spread(1, WireReader.MAX_NUMBER),
                            dice.spread(1, WireReader.MAX_NUMBER), new Hash(dice.nextLong(), 1, 2, dice.nextLong())));
            String text = token.encode(CLUSTER, tenant);
            assertEquals(token, Token.decode(text, CLUSTER, tenant));
            assertNull(Token.decode(text, CLUSTER, Id128.random(dice)));
            assertNull(Token.decode(text, Hash.ZERO, tenant));
            String garbled = garble(text);
            assertTrue(garbled.equals(text) || Token.decode(garbled, CLUSTER, tenant) == null, garbled);
        }
    }

    @Test
    void aBearerKeyHasOneSpelling() {
        for (int round = 0; round < ROUNDS; round++) {
            BearerKey key = Keys.credential(dice);
            String text = key.text(round);
            assertEquals(key.hash(), BearerKey.parse(text).hash());
            assertEquals(round, BearerKey.parse(text).notBefore());
            String garbled = garble(text);
            assertTrue(garbled.equals(text) || BearerKey.parse(garbled) == null, garbled);
        }
    }

    @Test
    void aChangedGenesisIsMalformedOrAnotherCluster() {
        byte[] bytes = SAMPLES.world.keys.genesis().encode();
        assertEquals(CLUSTER, Genesis.decode(bytes).cluster());
        for (int round = 0; round < ROUNDS; round++) {
            byte[] garbled = lies.garble(bytes);
            try {
                assertEquals(Arrays.equals(bytes, garbled), Genesis.decode(garbled).cluster().equals(CLUSTER));
            } catch (MalformedException refused) {
                assertFalse(Arrays.equals(bytes, garbled));
            }
        }
    }

    @Test
    void aChangedDirectoryRecordIsNeverWanted() {
        Directory fresh = new Directory(SAMPLES.world.keys.genesis());
        int wanted = 0;
        for (Delta delta : SAMPLES.of(Delta.class)) {
            if (delta.entries().getLast().body() instanceof EventBatch eventBatch
                    && delta.entries().getLast().index() > fresh.version()) {
                byte[] record = eventBatch.unsequenced().events().getFirst().data();
                wanted += fresh.wantsReport(record) ? 1 : 0;
                for (int round = 0; round < 200; round++) {
                    byte[] garbled = lies.garble(record);
                    assertTrue(Arrays.equals(record, garbled) || !fresh.wantsReport(garbled));
                }
            }
            fresh.apply(delta);
        }
        assertTrue(wanted > 3);
    }

    @Test
    void aGarbledHeartbeatIsCountedOrHarmless() {
        Engine engine = new Samples().world.machine(2).boot().engine();
        byte[] heartbeat = engine.failureDetector().heartbeat(1);
        for (int round = 0; round < ROUNDS; round++) {
            engine.failureDetector().heard(new Peer(1, KeyRank.of(1, 2)), ByteBuffer.wrap(lies.garble(heartbeat)));
            engine.step();
        }
        long malformed = engine.counters().rejections().total(Rejection.MALFORMED);
        assertTrue(malformed > 0 && malformed < ROUNDS);
    }

    private String garble(String text) {
        return new String(lies.garble(text.getBytes(StandardCharsets.ISO_8859_1)), StandardCharsets.ISO_8859_1);
    }
}
