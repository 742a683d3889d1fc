package dev.windlass.server.security;

import java.util.List;
import java.util.regex.Pattern;

/** What a cluster knows of a token, which is all but its secret. */
record Token(String name, List<Role> roles, long createdAt, String sha256) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");

    Token {
        roles = roles.stream().distinct().sorted().toList();
    }

    static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a token's name is a letter or digit, and then up to 63 of those and . _ @ -");
        }
        return name;
    }
}
