package dev.hawser.directory.accounts;

import dev.hawser.api.EraseOrder;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * When holds lately ended. An erasure is good for some minutes, and one that a hold refused must not be carried out once that
 * has gone. One thread edits; any thread reads.
 */
public final class Releases {
    private static final long KEPT_MILLIS = TimeUnit.MINUTES.toMillis(2L * EraseOrder.VALID_MINUTES);

    record Release(String tenant, String prefix, long timeMillis) {
        boolean isNear(long millis) {
            return Math.abs(millis - timeMillis) <= KEPT_MILLIS;
        }
    }

    private volatile List<Release> recent = List.of();

    void add(Release release) {
        recent = Stream.concat(recent.stream().filter(each -> each.isNear(release.timeMillis)), Stream.of(release))
                .toList();
    }

    /** Whether a hold on the stream has ended since an order was signed. */
    public boolean wasHeldSince(String tenant, String stream, long signedMillis) {
        return notBeforeRelease(tenant, stream, signedMillis) > signedMillis;
    }

    /** That time, or if a hold on the stream ended a little later, then. So a slow clock can date an order that follows the release. */
    public long notBeforeRelease(String tenant, String stream, long millis) {
        return recent.stream()
                .filter(each -> each.tenant.equals(tenant) && stream.startsWith(each.prefix) && each.isNear(millis))
                .mapToLong(Release::timeMillis).reduce(millis, Math::max);
    }

    /** Returns a writer of these as they are now, for a base. */
    public Consumer<WireWriter> capture() {
        List<Release> all = recent;
        return out -> out.list(all, (each, to) -> to.string(each.tenant).string(each.prefix).number(each.timeMillis));
    }

    public void load(WireReader in) {
        recent = in.list(Integer.MAX_VALUE, from -> new Release(from.string(), from.string(), from.number()));
    }
}
