package dev.hawser.engine.loop;

/**
 * How busy the cores that this process may use were in the last fifth of a second, whoever used them. The kernel counts
 * in hundredths of a second, so one reading of one core is good to about 5%: smooth it before judging by it.
 *
 * @param cores how many the process may use, by its affinity and its container's quota
 * @param idle the share of their time, 0 to 1, that the process could have had and nobody used
 * @param stolen the share for which they had work and the hypervisor ran something else
 * @param compiling the share that went to this process's optimising compiler, where that gives way to other work
 */
public record MachineLoad(double cores, double idle, double stolen, double compiling) {
    /** A core that is never idle, and loses a tenth of its time to the host. */
    private static final double NO_ROOM = -0.1;
    static final double THROTTLED = 0.08;

    public MachineLoad(double cores, double idle, double stolen) {
        this(cores, idle, stolen, 0);
    }

    /** Stands in where the system does not say, and until the first reading. It is neither short of time nor idle. */
    public static MachineLoad unknown(double cores) {
        return new MachineLoad(cores, 0.5, 0);
    }

    /** From 0 with {@code ample} room or more, to 1 with none. */
    public static double strain(double room, double ample) {
        return strain(room, ample, ample - NO_ROOM);
    }

    /** The same, reaching 1 with {@code span} less than is ample. */
    static double strain(double room, double ample, double span) {
        return Math.clamp((ample - room) / span, 0, 1);
    }

    /** Whether the host is holding the machine back, as it does one that has used up its share. */
    public boolean isThrottled() {
        return stolen >= THROTTLED;
    }

    /** The share of the time that is to spare, less what the host takes. A host takes no notice of the compiler's priority. */
    public double room() {
        return idle + (isThrottled() ? 0 : compiling) - stolen;
    }
}
