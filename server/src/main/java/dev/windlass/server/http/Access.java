package dev.windlass.server.http;

/** Who may make a call on a node that asks for tokens. */
public enum Access {
    /** Anybody. The reply says nothing about the cluster. */
    PUBLIC,
    /** Every token. The reply names no account. */
    ANY_ROLE,
    READ,
    /** How far a change has come, which its maker must be able to learn. */
    READ_OR_ADMIN,
    /** As for a read, but the call changes a watchlist. */
    OWN_LISTS,
    INGEST,
    /** A change of data that a feed or an administrator may make. */
    INGEST_OR_ADMIN,
    ADMIN;

    public boolean isRead() {
        return this == READ || this == READ_OR_ADMIN;
    }

    /** A lookup is a read by POST. */
    boolean changesNothingBy(String method) {
        return this == READ || method.equals("GET") || method.equals("HEAD");
    }
}
