package dev.windlass.server.http;

/** Who may make a call on a node that asks for tokens. */
public enum Access {
    /** Anybody. The reply says nothing about the cluster. */
    PUBLIC,
    /** Every token. The reply names no account. */
    ANY_ROLE,
    READ,
    /** For calls that tell how far a change has come, which the admin who made it must be able to learn. */
    READ_OR_ADMIN,
    /** As for a read, but the call changes a watchlist. */
    OWN_LISTS,
    INGEST,
    /** A change of data that a sender of links or an administrator may make. */
    INGEST_OR_ADMIN,
    ADMIN;

    public boolean isRead() {
        return this == READ || this == READ_OR_ADMIN;
    }

    /** Tells whether a call with this method only reads. A lookup does, although it is a POST. */
    boolean changesNothingBy(String method) {
        return this == READ || method.equals("GET") || method.equals("HEAD");
    }
}
