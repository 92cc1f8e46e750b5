package dev.hawser.pools;

/** Whose share of the pools a request or a connection uses. */
public record Payer(Kind kind, String name) {
    /** Admin credentials, when they act for no one tenant, and the cluster's own nodes. */
    public static final Payer OPERATORS = new Payer(Kind.OPERATORS, "");
    /** All callers that have shown no valid key. */
    public static final Payer STRANGERS = new Payer(Kind.STRANGERS, "");

    public enum Kind {
        TENANT, CREDENTIAL, OPERATORS, STRANGERS
    }

    public static Payer tenant(String name) {
        return new Payer(Kind.TENANT, name);
    }

    /** A credential for several tenants, when it acts for no one of them. */
    public static Payer credential(String name) {
        return new Payer(Kind.CREDENTIAL, name);
    }
}
