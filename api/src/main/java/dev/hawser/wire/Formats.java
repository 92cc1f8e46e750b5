package dev.hawser.wire;

/** What to say of stored data that another release wrote. */
public final class Formats {
    private Formats() {}

    /** Follows the name of the thing that cannot be read. */
    public static String unreadable(String found, int known) {
        return "is in format " + found + ", and this version of Hawser reads format " + known
                + "; run the version that wrote it, or a newer one";
    }
}
