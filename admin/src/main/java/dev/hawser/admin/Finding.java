package dev.hawser.admin;

/**
 * Something that an operator should know.
 *
 * @param advice what to do about it, or empty if it needs nothing
 */
public record Finding(Level level, String what, String advice) {
    /** How grave a finding is, the gravest first. */
    public enum Level {
        /** Some shards take no writes. */
        DOWN,
        /** Every shard may be serving, but something needs attention. */
        WARNING,
        /** Work under way. */
        NOTE
    }
}
