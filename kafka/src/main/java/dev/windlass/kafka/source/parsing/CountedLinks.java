package dev.windlass.kafka.source.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.windlass.client.Link;
import dev.windlass.kafka.source.parsing.RecordParser.Links;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The header of a dead letter that tells which of its record's links count, so that they do not count again if it is tried again. */
public final class CountedLinks {
    public static final String HEADER = "windlass-counted";

    /**
     * The header's value when it is not known which links were accepted. The cluster keeps only the reason for a
     * record's rejection, so a letter that is written later cannot name them.
     */
    public static final String UNKNOWN = "?";

    private CountedLinks() {}

    /**
     * Returns the header that lists the accepted links, together with any that the record's own header already
     * lists.
     */
    public static String with(ConsumerRecord<?, ?> record, Stream<Link> accepted) {
        return Stream.concat(in(record).stream(), accepted.map(CountedLinks::digestOf))
                .collect(joining(","));
    }

    /**
     * Returns the header that lists a record's accepted links, or nothing if none has counted before. Partial
     * letters of release 0.5.0 lack the header.
     */
    public static Optional<String> in(ConsumerRecord<?, ?> record) {
        return LetterHeaders.textOf(record, HEADER)
                .or(() -> LetterHeaders.textOf(record, LetterHeaders.REASON)
                        .filter(LetterHeaders.PARTIAL::equals)
                        .map(_ -> UNKNOWN));
    }

    /** Returns the links that have yet to count, or throws an {@link IllegalArgumentException} if there is none. */
    public static List<Link> rest(ConsumerRecord<?, ?> record, Links links) {
        String counted = in(record).orElse(null);
        if (counted == null) {
            return links.all();
        }
        if (counted.equals(UNKNOWN)) {
            throw new IllegalArgumentException(
                    "Some of its links count already, and its letter does not tell which. Write a record with only the others, and without the headers "
                            + HEADER + " and " + LetterHeaders.REASON);
        }
        List<Link> rest = links.all().stream()
                .filter(link -> !counted.contains(digestOf(link)))
                .toList();
        if (rest.isEmpty()) {
            throw new IllegalArgumentException(
                    Objects.requireNonNullElse(links.refusal(), "All of its links count already"));
        }
        return rest;
    }

    /**
     * Returns a digest that identifies a link. Its index within its record would not do, since that changes with the options, or
     * when the record is corrected.
     */
    private static String digestOf(Link link) {
        String words = String.join("\0", link.src(), link.dst(), Objects.requireNonNullElse(link.kind(), ""));
        return HexFormat.of()
                .toHexDigits(UUID.nameUUIDFromBytes(words.getBytes(UTF_8)).getLeastSignificantBits());
    }
}
