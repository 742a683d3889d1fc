package dev.windlass.server.security;

import dev.windlass.server.http.Access;
import dev.windlass.text.Excerpts;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What a token allows. No role includes another, and a token may have several. */
enum Role {
    READ,
    INGEST,
    ADMIN;

    static Role parse(String text) {
        return Arrays.stream(values())
                .filter(role -> role.toString().equals(text))
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException(Excerpts.quote(text) + " is not one of read, ingest and admin"));
    }

    static Optional<Role> neededFor(Access access) {
        return switch (access) {
            case PUBLIC, ANY_ROLE -> Optional.empty();
            case READ, OWN_LISTS -> Optional.of(READ);
            case INGEST -> Optional.of(INGEST);
            case ADMIN -> Optional.of(ADMIN);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
