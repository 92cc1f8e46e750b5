package dev.hawser.engine.archive;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether an outage of the store is only this node's, which should then lead nothing, since only a leader archives. It goes by
 * calls that it and its peers all make. That a peer has no trouble says nothing: it may not have tried yet. On the loop.
 */
final class StoreTrials {
    private static final String PROBES = "probes/";
    private static final long CONVINCING_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A peer's trials have passed from one time to another, and none of this node's has. */
    private record Passes(long from, long until) {}

    private final ShardSet set;
    private final Loop loop;
    private final Map<Integer, Passes> passes = new HashMap<>();
    private final Set<Integer> askers = new TreeSet<>();
    private boolean isTrying;
    private boolean hasPassed = true;
    private boolean isAlone;

    StoreTrials(ShardSet set) {
        this.set = set;
        loop = set.loop;
    }

    void onTrial(int from, Message.StoreTrial trial) {
        if (trial.passed()) {
            passes.merge(from, new Passes(loop.now(), loop.now()), (old, last) -> new Passes(old.from, last.until));
        } else {
            askers.add(from);
        }
    }

    void eachSecond(ObjectStore store) {
        if (loop.directory.level() < Build.FIFTH_LEVEL) {
            return;
        }
        passes.values().removeIf(each -> loop.now() - each.until >= GAP_NANOS);
        boolean doubts = isAlone || set.histories.health.hasOutage();
        List<Integer> asked = doubts && !hasPassed ? set.failureDetector.peers(_ -> true) : List.of();
        asked.forEach(peer -> set.host.send(peer, new Message.StoreTrial(false)));
        isAlone = 2 * asked.stream().map(passes::get)
                .filter(each -> each != null && each.until - each.from >= CONVINCING_NANOS).count() > asked.size();
        set.failureDetector.setLacksStore(isAlone);
        if (!isTrying && (doubts || !askers.isEmpty())) {
            isTrying = true;
            hasPassed = false;
            loop.platform.offloadUrgentArchive(() -> {
                boolean passed = answers(store);
                loop.post(() -> onOwnTrial(passed));
            });
        }
    }

    private boolean answers(ObjectStore store) {
        try {
            // A store with no probe was never made an archive, and must stay empty for restarted members to see that.
            if (!store.list(PROBES, "").isEmpty()) {
                store.put(probeName(), Content.of(new byte[1]));
            }
            return true;
        } catch (StoreException _) {
            return false;
        } catch (RuntimeException | InternalError unexpected) {
            loop.platform.requestFailed(unexpected);
            return false;
        }
    }

    /** A name that is taken may not test the right to write, and a node deletes nothing. So each minute has one. */
    private String probeName() {
        return PROBES + "node-" + loop.self() + "-" + TimeUnit.MILLISECONDS.toMinutes(loop.platform.wallMillis());
    }

    private void onOwnTrial(boolean passed) {
        isTrying = false;
        hasPassed = passed;
        if (passed) {
            passes.clear();
            askers.forEach(peer -> set.host.send(peer, new Message.StoreTrial(true)));
        }
        askers.clear();
    }
}
