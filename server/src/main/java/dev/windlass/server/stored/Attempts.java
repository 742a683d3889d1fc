package dev.windlass.server.stored;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the number of the latest attempt at each change that clients have lately had to send again. Any node can
 * then tell that a request which it still holds is an earlier, superseded attempt.
 */
public final class Attempts {
    static final int REMEMBERED_CHANGES = 2_000;

    private static final StoredFormat<Latest> FORMAT =
            new StoredFormat<>("record of repeated changes", Latest.class, "LatestAttempts");

    /** One try at a change, which is named by a hash. Part of the stored format. */
    public record Attempt(long change, int number) {
        private static final Pattern FORM = Pattern.compile("([A-Za-z0-9_-]{1,64})/([1-9][0-9]{0,8})");

        /** Reads {@code ID/NUMBER}. The same id from two tokens names two different changes. */
        public static Attempt parse(String text, @Nullable String token) {
            Matcher parts = FORM.matcher(text);
            if (!parts.matches()) {
                throw new IllegalArgumentException(
                        "it must be ID/N, with an id of 1 to 64 ASCII letters, digits, - and _, and a number from 1");
            }
            UUID hash = UUID.nameUUIDFromBytes((parts.group(1) + "/" + token).getBytes(UTF_8));
            return new Attempt(
                    hash.getMostSignificantBits() ^ hash.getLeastSignificantBits(), Integer.parseInt(parts.group(2)));
        }
    }

    record Latest(List<Attempt> attempts) {
        int numberOf(long change) {
            return attempts.stream()
                    .filter(attempt -> attempt.change() == change)
                    .mapToInt(Attempt::number)
                    .findAny()
                    .orElse(1);
        }

        Latest with(Attempt next) {
            if (numberOf(next.change()) >= next.number()) {
                return this;
            }
            return new Latest(Stream.concat(
                            Stream.of(next), attempts.stream().filter(other -> other.change() != next.change()))
                    .limit(REMEMBERED_CHANGES)
                    .toList());
        }
    }

    private final StoredValue<Latest> latest;

    public Attempts(Metadata metadata) {
        this.latest = new StoredValue<>(metadata, "server.attempts", FORMAT, new Latest(List.of()));
    }

    /** Supersedes all earlier attempts at the same change. A first attempt has none, and costs no write. */
    public void begin(Attempt attempt) {
        if (attempt.number() > 1) {
            var _ = latest.update(known -> known.with(attempt));
        }
    }

    public boolean isSuperseded(Attempt attempt) {
        return latest.read().numberOf(attempt.change()) > attempt.number();
    }
}
