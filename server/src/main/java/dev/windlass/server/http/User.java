package dev.windlass.server.http;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who makes a call.
 *
 * @param name the name of the caller's token, or null on a cluster that has no tokens
 * @param tokenHash tells that token from an earlier or later one of the same name. No reply shows it
 */
public record User(
        @Nullable String name,
        boolean isAdmin,
        @JsonIgnore @Nullable String tokenHash) {
    /** Whoever can reach a node that asks for no token may do everything. */
    public static final User WITHOUT_TOKEN = new User(null, true);

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");

    public User(@Nullable String name, boolean isAdmin) {
        this(name, isAdmin, null);
    }

    /** Returns a name that a token may have, and throws {@link IllegalArgumentException} for any other. */
    public static String checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a token's name is a letter or digit, and then up to 63 of those and . _ @ -");
        }
        return name;
    }
}
