package dev.windlass.server.links;

import dev.windlass.api.Rows;
import java.util.ArrayList;
import java.util.List;

/** The links of one request, in order: the valid ones as rows, and what is wrong with each of the others. */
public final class Batch {
    public static final int MAX_INVALID = 100_000;

    /** Later invalid links share one detail, so that a small body of rubbish cannot take much memory. */
    private static final int MAX_DETAILS = 10_000;

    private static final String NO_DETAIL = "Only the first " + MAX_DETAILS + " invalid links get a detail";

    /** A link that is not valid. Its index counts all links of the request, from 0. */
    public record Invalid(int index, String detail) {}

    /** A body decodes to more than the limit. */
    public static final class TooLarge extends RuntimeException {
        private TooLarge(long maxBytes, int links) {
            super("The body holds too many links for one batch: its first %d take more than the limit of %d bytes"
                    .formatted(links, maxBytes));
        }
    }

    private final Rows rows;
    private final long maxBytes;
    private final List<Invalid> invalid = new ArrayList<>();

    Batch(int width, long maxBytes) {
        this.maxBytes = maxBytes;
        this.rows = new Rows(width);
    }

    /** Returns the valid links, as rows of the job's source. */
    public Rows rows() {
        return rows;
    }

    public List<Invalid> invalid() {
        return invalid;
    }

    /** Returns the number of links, valid or not. */
    public int size() {
        return rows.size() + invalid.size();
    }

    /** Comes after each link, since a text can decode to several times its size. */
    void requireWithinLimit() {
        if (rows.encodedBytes() > maxBytes) {
            throw new TooLarge(maxBytes, size());
        }
    }

    void addInvalid(IllegalArgumentException cause) {
        if (invalid.size() == MAX_INVALID) {
            Invalid first = invalid.getFirst();
            throw new IllegalArgumentException("More than %d links are invalid. The first is link %d: %s"
                    .formatted(MAX_INVALID, first.index(), first.detail()));
        }
        invalid.add(new Invalid(size(), invalid.size() < MAX_DETAILS ? String.valueOf(cause.getMessage()) : NO_DETAIL));
    }
}
