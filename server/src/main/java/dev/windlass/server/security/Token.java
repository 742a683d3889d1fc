package dev.windlass.server.security;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a cluster knows of a token, which is all but its secret. */
record Token(
        String name,
        List<Role> roles,
        long createdAt,
        @Nullable Long expiresAt,
        String sha256) {
    Token {
        roles = roles.stream().distinct().sorted().toList();
    }

    /** A token that never expires. */
    Token(String name, List<Role> roles, long createdAt, String sha256) {
        this(name, roles, createdAt, null, sha256);
    }

    boolean hasExpired(long nowMillis) {
        return expiresAt != null && nowMillis >= expiresAt;
    }
}
