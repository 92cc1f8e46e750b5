package dev.hawser.directory.records;

import java.util.List;

/** What a credential may do for its tenants. */
public enum Access {
    READ, WRITE, READ_WRITE,
    /** Reads and writes every tenant, and sees the cluster's status. Orders also take the authority's key. */
    ADMIN, REVOKED,
    /** Signs its own orders, for the tenants that provisioners have made. It reads and writes no event. */
    PROVISIONER,
    /** Sees the cluster's status, and nothing of any tenant. */
    MONITOR,
    /** Reads, and writes only positions and groups. */
    CONSUME;

    static final List<Access> ALL = List.of(values());

    /** Whether it is for the events of tenants, and nothing else. */
    public boolean isForEvents() {
        return this == READ || this == WRITE || this == READ_WRITE || this == CONSUME;
    }

    /** Whether it is a part of an operator's rights, with none to events. */
    public boolean isRole() {
        return this == PROVISIONER || this == MONITOR;
    }
}
