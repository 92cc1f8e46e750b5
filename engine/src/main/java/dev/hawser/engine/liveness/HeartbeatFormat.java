package dev.hawser.engine.liveness;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** How a heartbeat gives its sender's {@link Condition}, in each version of the peer protocol. */
public enum HeartbeatFormat {
    /** Flags, and no room. A node that has such a peer is never {@link NodeHealth#BUSY}, as it would undo the relief. */
    VERSION_2 {
        private static final long LATE_NANOS = 5_000_000;

        @Override
        void write(Condition said, WireWriter out) {
            NodeHealth health = said.health();
            out.bool(health.grade() != NodeHealth.Grade.DOWN).bool(said.diskFull())
                    .bool(health == NodeHealth.CLIENT_PORT || health == NodeHealth.FAILED_REQUEST)
                    .bool(said.congested()).bool(health.standing() == NodeHealth.Standing.SLOW).number(said.delay())
                    .number(said.lateness());
        }

        @Override
        Condition read(WireReader in) {
            boolean moving = in.bool();
            boolean diskFull = in.bool();
            boolean standsAside = in.bool();
            boolean congested = in.bool();
            boolean lagging = in.bool();
            Condition said = new Condition(NodeHealth.WELL, diskFull, false, congested, in.number(), in.number(),
                    Double.NaN);
            if (!moving) {
                return said.with(NodeHealth.LOOP_STUCK);
            } else if (diskFull || standsAside) {
                return said.with(diskFull ? NodeHealth.DISK_FULL : NodeHealth.CLIENT_PORT);
            } else if (lagging) {
                return said.with(NodeHealth.SLOW_LINKS);
            }
            return congested || said.lateness() > LATE_NANOS ? said.with(NodeHealth.BEHIND) : said;
        }
    },
    VERSION_3 {
        private static final int PERCENT = 100;

        @Override
        void write(Condition said, WireWriter out) {
            out.u8(said.health().ordinal()).bool(said.diskFull()).bool(said.diskWaiting()).bool(said.congested())
                    .number(said.delay()).number(said.lateness()).u8((int) Math.round(PERCENT * (1 + said.room())));
        }

        @Override
        Condition read(WireReader in) {
            return new Condition(in.choice(NodeHealth.ALL), in.bool(), in.bool(), in.bool(), in.number(), in.number(),
                    Math.min(1, (double) in.u8() / PERCENT - 1));
        }
    };

    boolean hasDirectoryHash() {
        return this != VERSION_2;
    }

    abstract void write(Condition said, WireWriter out);

    abstract Condition read(WireReader in);
}
