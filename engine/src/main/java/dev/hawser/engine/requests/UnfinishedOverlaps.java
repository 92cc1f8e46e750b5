package dev.hawser.engine.requests;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's comparisons that did not end in time, as beside a slow archive, so that each retry gets further. It hashes appends, so it is not for the loop. */
final class UnfinishedOverlaps {
    private static final Reply.Failure UNFINISHED = Reply.Failure.ofTheArchive(
            "this append is still being compared with its stored events; send it again, and that goes on");
    private static final int MOST = 64;

    private record Key(long term, Id128 stream, @Nullable StoredPrefix stored, Hash events) {
        static Key of(long term, PendingAppend append) {
            WireWriter out = new WireWriter().bool(append.guard.comparesMetadata());
            for (Event event : append.unsequenced.events()) {
                event.writeWithoutMetadata(out);
                if (append.guard.comparesMetadata()) {
                    out.bytes(event.metadata());
                }
            }
            return new Key(term, append.unsequenced.streamKey(), append.stored, Sha256.of(out));
        }
    }

    private final LinkedHashMap<Key, Overlap.Progress> kept = new LinkedHashMap<>();

    /** Returns the append's reply. */
    Reply keep(long term, PendingAppend append, Overlap overlap) {
        Reply conflict = overlap.conflict();
        if (conflict != null) {
            return conflict;
        }
        Key key = Key.of(term, append);
        synchronized (this) {
            kept.merge(key, overlap.progress(), (old, next) -> next.compared() > old.compared() ? next : old);
            if (kept.size() > MOST) {
                kept.pollFirstEntry();
            }
        }
        return UNFINISHED;
    }

    void resume(long term, PendingAppend append, Overlap overlap) {
        Overlap.Progress progress = hasAny(append.unsequenced.streamKey()) ? find(Key.of(term, append)) : null;
        if (progress != null) {
            overlap.resume(progress);
        }
    }

    private synchronized boolean hasAny(Id128 stream) {
        return kept.keySet().stream().anyMatch(key -> key.stream.equals(stream));
    }

    private synchronized Overlap.@Nullable Progress find(Key key) {
        return kept.get(key);
    }
}
