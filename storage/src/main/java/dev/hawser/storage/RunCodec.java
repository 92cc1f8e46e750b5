package dev.hawser.storage;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A run as the body of a log record: the bytes of {@link Run#write}, with each entry's place in the record noted. */
final class RunCodec {
    /** {@code offsets} says where each entry starts, and then where the last one ends. */
    record Decoded(Run run, int[] offsets) {}

    private RunCodec() {}

    /** Begins a record in {@code out}, and returns the offsets. */
    static int[] encode(Run run, WireWriter out) {
        List<Entry> entries = run.entries();
        int[] offsets = new int[entries.size() + 1];
        offsets[0] = LogRecord.begin(out).number(entries.size()).size();
        for (int i = 0; i < entries.size(); i++) {
            entries.get(i).write(out);
            offsets[i + 1] = out.size();
        }
        run.seal().write(out);
        return offsets;
    }

    static Decoded decode(Hash cluster, LogRecord record) {
        ByteBuffer body = record.body();
        WireReader in = new WireReader(body);
        int count = in.smallNumber();
        List<Entry> entries = new ArrayList<>(count);
        int[] offsets = new int[count + 1];
        offsets[0] = LogRecord.HEADER_BYTES + body.position();
        for (int i = 0; i < count; i++) {
            entries.add(Entry.read(cluster, in));
            offsets[i + 1] = LogRecord.HEADER_BYTES + body.position();
        }
        return new Decoded(new Run(entries, Seal.read(in)), offsets);
    }

    /** Reads only the start of the first entry, and hashes nothing. */
    static long firstIndex(LogRecord record) {
        WireReader in = new WireReader(record.body());
        in.number(); // the count
        Shards.read(in);
        in.number(); // the term
        return in.number();
    }
}
