package dev.windlass.server.security;

import java.util.List;

/** What a cluster knows of a token, which is all but its secret. */
record Token(String name, List<Role> roles, long createdAt, String sha256) {
    Token {
        roles = roles.stream().distinct().sorted().toList();
    }
}
