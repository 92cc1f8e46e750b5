package dev.hawser.sim.client;

/** The ways to lie to a client. */
public enum Tactic {
    /** Nothing has changed and all is well: a confirmation with no retirements, the first routes, an ack. */
    REASSURE,
    /** A reply that was once true. */
    REPLAY,
    /** A reply with a lie in one field, however deep. */
    ALTER,
    /** Routes that seat only liars, signed with all their keys; a tenant on another shard; an ack. */
    FORGE,
    /** A confirmation that every other node is retired, or any refusal. */
    DENOUNCE,
    /** Any refusal. */
    REFUSE,
    /** No reply, though pings are answered. */
    IGNORE
}
