package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;

/** What a hash is of. Each digest starts with its domain's tag, so one kind of statement never passes for another. */
public enum Domain {
    // @formatter:off
    GENESIS("hw1.genesis"),
    ORIGIN("hw1.origin"),
    EVENT("hw2.event"),
    BODY("hw2.body"),
    EVENT_V1("hw1.event"),
    BODY_V1("hw1.body"),
    SALT("hw2.salt"),
    CONTROL("hw1.control"),
    OWNER("hw1.owner"),
    ENTRY("hw1.entry"),
    BRANCH("hw1.branch"),
    SEAL("hw1.seal"),
    VOTE("hw1.vote"),
    RESIGNATION("hw4.resignation"),
    CHECKPOINT("hw1.checkpoint"),
    END("hw1.end"),
    ENROLMENT("hw1.enrolment"),
    VOUCH("hw1.vouch"),
    ORDER("hw1.order"),
    ABSENCE("hw1.absence"),
    CREDENTIAL("hw1.credential"),
    TOKEN("hw1.token"),
    STREAM_KEY("hw1.stream"),
    EVENT_KEY("hw1.id"),
    KEY_IN_USE("hw1.in-use"),
    ATTESTATION("hw1.attestation"),
    CLUSTER_MAP("hw2.map"),
    DIRECTORY_HEAD("hw2.head"),
    TENANT_SALT("hw2.tenant-salt"),
    TENANT_LEAF("hw2.tenant"),
    TENANT_BRANCH("hw2.tenant-branch"),
    LEVEL("hw2.level"),
    NAME_PART("hw2.name-part"),
    PAGE("hw2.page"),
    BODY_OBJECT("hw4.body-object"),
    BASE("hw2.base"),
    ARCHIVED("hw2.archived"),
    NAMED_ORDER("hw2.named-order"),
    ROLL_CALL("hw2.roll-call"),
    ROLL_QUESTION("hw2.roll-question"),
    TENANT_ID("hw2.tenant-id"),
    SIGNUP("hw2.signup"),
    WARRANT("hw2.warrant"),
    ERA_SECRET("hw3.era-secret"),
    ERA_ROOT("hw3.era-root"),
    PRESENCE("hw3.presence"),
    RECOVERY("hw4.recovery"),
    LOST_DISK("hw4.lost-disk"),
    SECTIONS("hw4.sections"),
    RULING("hw4.ruling"),
    APPROVAL("hw4.approval"),
    KEY_OFFER("hw5.key-offer"),
    FOUNDED("hw5.founded"),
    CHECKED("hw1.checked");
    // @formatter:on

    @SuppressWarnings("ImmutableEnumChecker") // never written, and never handed out
    private final byte[] tag;

    Domain(String tag) {
        this.tag = tag.getBytes(StandardCharsets.US_ASCII);
    }

    /** Starts a digest. A thread builds one at a time: compute the hashes that go into it first. */
    public WireWriter begin() {
        return begin(Sha256.local());
    }

    /** The same, for a caller that has this thread's hasher at hand. */
    public WireWriter begin(Sha256 sha) {
        return sha.statement.reset().bytes(tag);
    }
}
