package dev.hawser.lab.torture.faults;

import dev.hawser.directory.topology.Genesis;
import dev.hawser.lab.torture.rig.Rig;
import dev.hawser.lab.torture.rig.S3Front;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Everything that can be done to the cluster. */
public enum FaultKind {
    // @formatter:off
    KILL(Group.PROCESS, step -> ProcessFaults.kill(step, step.victims(1))),
    KILL_TWO(Group.PROCESS, step -> ProcessFaults.kill(step, step.victims(2))),
    KILL_ALL(Group.PROCESS, step -> ProcessFaults.kill(step, step.rig.everyone())),
    PAUSE(Group.PROCESS, ProcessFaults::pause),
    STUTTER(Group.PROCESS, ProcessFaults::stutter),
    EMPTY_DISK(Group.DATA_LOSS, step -> step.disks.empty(step)),
    OLD_DISK(Group.DATA_LOSS, step -> step.disks.rollBack(step)),
    FLIPPED_BITS(Group.DATA_LOSS, step -> step.disks.flipBits(step)),
    KILL_ALL_BAD_DISKS(Group.DATA_LOSS, step -> step.disks.spoilWhileAllAreDown(step)),
    PARTITION(Group.NETWORK, NetworkFaults::partition),
    PARTIAL_PARTITION(Group.NETWORK, NetworkFaults::partial),
    ONE_WAY_PARTITION(Group.NETWORK, NetworkFaults::oneWay),
    DELAY(Group.NETWORK, NetworkFaults::delay),
    REGIONS(Group.NETWORK, NetworkFaults::regions),
    CHOKED_LEADER(Group.NETWORK, NetworkFaults::choke),
    RESET(Group.NETWORK, NetworkFaults::reset),
    FULL_DISK(Group.SHIM, ShimFaults::fill),
    STALLED_DISK(Group.SHIM, ShimFaults::stall),
    SLOW_SYNCS(Group.SHIM, ShimFaults::slowSyncs),
    STALLED_MAJORITY(Group.SHIM, ShimFaults::stallMajority),
    CLOCK_JUMP(Group.SHIM, ShimFaults::jumpClocks),
    ROTATE(Group.CHANGE, planned(Changes::rotate)),
    ROTATE_AUTHORITY(Group.CHANGE, planned(Changes::rotateAuthority)),
    FREEZE(Group.CHANGE, planned(TenantFaults::freeze)),
    MOVE(Group.CHANGE, planned(Changes::move)),
    DRAIN(Group.CHANGE, planned(Changes::drain)),
    REMOVE(Group.CHANGE, Retirements::remove),
    FLUSH(Group.STORE, planned(ArchiveFaults::flush)),
    PURGE(Group.STORE, planned(ArchiveFaults::purge)),
    LOST_STORE(Group.STORE, ArchiveFaults::unmount),
    LYING_STORE(Group.STORE, ArchiveFaults::lie),
    SLOW_STORE(Group.STORE, ShimFaults::slowStore),
    FULL_STORE(Group.STORE, ShimFaults::fillStore),
    HUNG_STORE(Group.STORE, step -> ArchiveFaults.misbehave(step, S3Front.Mood.HUNG)),
    ODD_STORE(Group.STORE, step -> ArchiveFaults.misbehave(step, S3Front.Mood.ODD)),
    REVOKE(Group.ALONE, planned(Changes::revoke)),
    REVOKE_CUT_OFF(Group.ALONE, Changes::revokeWhileCutOff),
    REVOKE_KEYS(Group.ALONE, Retirements::revokeKeys),
    BLOCKED_CLIENT_PORT(Group.ALONE, NetworkFaults::blockClientPort),
    GREEDY_TENANT(Group.ALONE, TenantFaults::flood),
    ADD(Group.ALONE, planned(Changes::add)),
    REPAIR(Group.ALONE, Changes::repair),
    RETIRE(Group.ALONE, Retirements::drainAndRemove),
    EVICT(Group.ALONE, Retirements::removeHonest),
    VOUCH(Group.ALONE, ProcessFaults::vouch),
    LOST_NODE(Group.ALONE, ProcessFaults::lose),
    RACING_ORDERS(Group.ALONE, RacingOrders::race),
    FORGED_FRAMES(Group.ALONE, NetworkFaults::forge);
    // @formatter:on

    private enum Group {
        PROCESS, DATA_LOSS, NETWORK, SHIM, CHANGE, STORE, ALONE
    }

    interface Action {
        /** Causes the fault, lets it last, and undoes it. */
        void on(Step step) throws IOException, InterruptedException;
    }

    private final Group group;
    @SuppressWarnings("ImmutableEnumChecker") // The actions hold no state.
    private final Action action;

    FaultKind(Group group, Action action) {
        this.group = group;
        this.action = action;
    }

    static Action planned(Action work) {
        return step -> {
            step.beginPlannedWork(List.of());
            work.on(step);
        };
    }

    Action action() {
        return action;
    }

    /** Its name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public boolean needsArchive() {
        return group == Group.STORE;
    }

    public boolean needsS3() {
        return this == HUNG_STORE || this == ODD_STORE;
    }

    boolean mayRemoveANode() {
        return this == REMOVE || this == RETIRE || this == EVICT;
    }

    boolean possibleOn(Rig rig) {
        return switch (this) {
            case ADD -> rig.hasSparePorts();
            case REMOVE, RETIRE, EVICT -> rig.hasSparePorts() || rig.members().size() > Genesis.DEFAULT_REPLICAS;
            case DRAIN, REPAIR -> rig.members().size() > Genesis.DEFAULT_REPLICAS;
            case SLOW_STORE, FULL_STORE -> rig.hasShim() && !rig.hasFront();
            case HUNG_STORE, ODD_STORE -> rig.hasFront();
            default -> group != Group.SHIM || rig.hasShim();
        };
    }

    /** Two lost disks and a removal would take three of a shard's five, which nothing promises to survive. */
    boolean mixesWith(FaultKind other) {
        return group != other.group && toleratesOneSidedly(other) && other.toleratesOneSidedly(this);
    }

    private boolean toleratesOneSidedly(FaultKind other) {
        // A removal could empty the zone that is about to be preferred.
        return group != Group.ALONE && !(this == REGIONS && other == REMOVE)
                && !(group == Group.DATA_LOSS && (other.group == Group.PROCESS || other == REMOVE));
    }
}
