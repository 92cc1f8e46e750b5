package dev.hawser.pools;

import org.jspecify.annotations.Nullable;

/** Whose share of the pools a request or a connection uses. */
public final class Payer {
    /** Admin credentials, when they act for no one tenant, and the cluster's own nodes. */
    public static final Payer OPERATORS = new Payer(Kind.OPERATORS, "");
    /** All callers that have shown no valid key. */
    public static final Payer STRANGERS = new Payer(Kind.STRANGERS, "");

    public enum Kind {
        TENANT, CREDENTIAL, OPERATORS, STRANGERS
    }

    private final Kind kind;
    private final String name;
    /** Kept here, since the name has left the cache by the time that a request ends. */
    private final int hash;

    private Payer(Kind kind, String name) {
        this.kind = kind;
        this.name = name;
        hash = 31 * name.hashCode() + kind.ordinal();
    }

    public static Payer tenant(String name) {
        return new Payer(Kind.TENANT, name);
    }

    /** A credential for several tenants, when it acts for no one of them. */
    public static Payer credential(String name) {
        return new Payer(Kind.CREDENTIAL, name);
    }

    public Kind kind() {
        return kind;
    }

    public String name() {
        return name;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Payer payer && hash == payer.hash && kind == payer.kind && name.equals(payer.name);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return kind + " " + name;
    }
}
