package dev.windlass.server.security;

import dev.windlass.server.http.Access;
import dev.windlass.text.Excerpts;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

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

    /** Returns the roles of which a call needs one. */
    static List<Role> allowedFor(Access access) {
        return switch (access) {
            case PUBLIC, ANY_ROLE -> List.of(values());
            case READ, OWN_LISTS -> List.of(READ);
            case READ_OR_ADMIN -> List.of(READ, ADMIN);
            case INGEST -> List.of(INGEST);
            case INGEST_OR_ADMIN -> List.of(INGEST, ADMIN);
            case ADMIN -> List.of(ADMIN);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
