package dev.hawser.lab.torture.check;

/** Each way in which a history can break a promise. */
public enum Rule {
    // @formatter:off
    LOST("P1", "an acknowledged event is gone"),
    UNSYNCED("P1", "an event committed while no majority could sync"),
    NOT_READ_BACK("P1", "the audit did not read an acknowledged event"),
    BAD_POSITION("P1", "a named position is not the one that was last saved"),
    FORK("P2", "one place in a log held two things"),
    TORN("P2", "only part of an append is in its stream"),
    UNBALANCED("P2", "money is not conserved at the end of an append"),
    REORDERED("P2", "an append went before one that had already finished"),
    BATCH_ORDER("P2", "a batch's append was saved ahead of an earlier one to its stream"),
    BAD_PAGE("P2", "a page has a gap, a repeat or the wrong range"),
    BAD_FEED("P2", "a feed has a gap, a repeat or the wrong order"),
    REWOUND("P2", "a stale reader moved a named position back"),
    SKIPPED("P2", "a group passed an event that no worker had handled"),
    UNFENCED("P2", "a worker that had been replaced could still save"),
    BAD_RECEIPT("P2", "a receipt does not verify"),
    BAD_EXPORT("P2", "an export does not verify, or differs from the log"),
    INVENTED("P3", "an event that nobody sent is in a stream"),
    STALE("P4", "a fresh answer misses an event that had already been seen"),
    BAD_LOOKUP("P4", "a read by id misses an acknowledged event, or gives another"),
    BEHIND_TOKEN("P4", "a read misses what its token stands for"),
    WRONG_REFUSAL("P4", "a valid key, token or request was refused as invalid"),
    MINORITY_ANSWERED("P5", "a cut-off minority answered for the log"),
    FAILED_BUT_SAVED("P5", "an append that was reported as failed is in its stream"),
    DOUBLED("P6", "an event was saved twice"),
    WRONG_METADATA("P6", "an event's metadata is not that of the attempt that saved it"),
    FALSE_DUPLICATE("P6", "a first attempt was called a duplicate"),
    FALSE_CONFLICT("P6", "a conflict was reported that the log does not bear out"),
    CONDITION_IGNORED("P6", "an append was saved at another version than it expected"),
    TRESPASS("P7", "a request was served that its credential or token does not allow"),
    FREEZE_IGNORED("P7", "a frozen tenant took a new event"),
    LEAK("P7", "a reply reveals another tenant's data, name or existence"),
    REPLICA_DIFFERS("P8", "a replica's own copy differs from the log"),
    REMOVED_ANSWERED("P9", "a removed node served a request"),
    LIE_BELIEVED("P9", "a client believed an answer from a retired key"),
    OVERHEARD("P9", "a tenant's request was sent to a retired key"),
    RETIRED_KEY("P9", "an entry committed under a key after its retirement"),
    REMOVED_UNORDERED("P11", "an event went without an order"),
    HOLD_IGNORED("P11", "an event went under a hold"),
    CAME_BACK("P11", "a removed event was read again"),
    NOT_GONE("P11", "a file has a removed event after a purge"),
    DISTURBED("progress", "a call failed while only planned work was under way"),
    STALLED("progress", "a shard stalled for 2 s longer than its frames were held"),
    STUCK("progress", "the cluster did not recover");
    // @formatter:on

    private final String promise;
    private final String meaning;

    Rule(String promise, String meaning) {
        this.promise = promise;
        this.meaning = meaning;
    }

    public String promise() {
        return promise;
    }

    public String meaning() {
        return meaning;
    }
}
