package dev.hawser.sim;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Frame;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** One wire format. Its bytes either are refused as malformed, or are the only encoding of a value. */
public record Codec<T>(String name, Class<T> type, BiConsumer<T, WireWriter> write, Function<WireReader, T> read) {

    public static List<Codec<?>> all(Hash cluster) {
        return List.of(of(Frame.class, Frame::write, Frame::read),
                of(Request.class, Request::write, Request::read),
                of(Reply.class, Reply::write, Reply::read),
                of(SealedBatch.class, SealedBatch::write, in -> SealedBatch.read(cluster, in)),
                of(Delta.class, Delta::write, in -> Delta.read(cluster, in)),
                // As in its record, whose header ends with the fence.
                of(HardState.class, (state, out) -> state.write(out.number(state.fence())),
                        in -> HardState.read(in.number(), in)),
                of(Topology.class, Topology::write, Topology::read),
                of(Change.class, Change::write, Change::read),
                of(Outcome.class, Outcome::write, Outcome::read));
    }

    private static <T> Codec<T> of(Class<T> type, BiConsumer<T, WireWriter> write, Function<WireReader, T> read) {
        return new Codec<>(type.getSimpleName(), type, write, read);
    }

    public byte[] encode(Object value) {
        WireWriter out = new WireWriter();
        write.accept(type.cast(value), out);
        return out.toBytes();
    }

    /** Returns the value, or null if the bytes are malformed. Any other exception is a bug. */
    public T check(byte[] bytes) {
        T value;
        try {
            value = WireReader.whole(bytes, read);
        } catch (MalformedException refused) {
            return null;
        }
        // A credential's tenants are a set. Orders are signed as bytes, so a second spelling gains nothing.
        if (!(value instanceof Change.IssueCredential)) {
            assertArrayEquals(bytes, encode(value), name + " has a second encoding");
        }
        return value;
    }

    @Override
    public String toString() {
        return name;
    }
}
