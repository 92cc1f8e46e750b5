package dev.hawser.directory.records;

import java.util.List;

/** What a credential may do for its tenants. */
public enum Access {
    READ, WRITE, READ_WRITE,
    /** Reads and writes every tenant, and sees the cluster's status. Orders also take the authority's key. */
    ADMIN, REVOKED;

    static final List<Access> ALL = List.of(values());
}
