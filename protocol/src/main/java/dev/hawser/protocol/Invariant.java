package dev.hawser.protocol;

/** Checks that stay on in production. A failure is a bug in this program; remote bytes never reach one. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String what) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + what);
        }
    }
}
