package dev.hawser.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Shares out a node's limit of open files, so that callers leave a quarter of it to the log and the peers. */
public record OpenFiles(long limit) {
    public static OpenFiles ofProcess() {
        return new OpenFiles(
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount());
    }

    /** Those that have shown a key. The two ports' {@link Lobby lobbies} together hold as many again. */
    public long connections() {
        return limit / 4;
    }

    /** Each of two ports has so many that are silent, and so many that shake hands. HTTPS has its own in its lobby. */
    int strangers() {
        return (int) Math.min(HandshakeBudget.MAX_WAITING, limit / 16);
    }
}
