package dev.hawser.sim.world;

/** A broken promise. */
public final class Violation extends RuntimeException {
    private final String check;

    public Violation(String check, String what) {
        super(check + ": " + what);
        this.check = check;
    }

    /** The name of the check that failed. */
    public String check() {
        return check;
    }
}
