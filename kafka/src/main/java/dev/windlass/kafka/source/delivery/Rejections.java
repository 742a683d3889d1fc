package dev.windlass.kafka.source.delivery;

import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.parsing.LetterHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which of a partition's records were rejected, as spans of offsets, in order. With these, dead letters can be written at any later
 * time: after an outage of their topic, or when a restore of Kafka has lost them.
 *
 * @param pages how many full pages of spans come before the latest ones. {@link BookmarkStore} keeps those.
 * @param latest the latest spans. It is empty only if there are no pages.
 */
public record Rejections(long pages, List<Span> latest) {
    public static final Rejections NONE = new Rejections(0, List.of());

    /**
     * How many ranges of rejected offsets go into one stored page. They take up to 2,700 of a key's 4,096
     * characters.
     */
    public static final int SPANS_PER_PAGE = 128;

    /** The {@linkplain Letter#cause causes} of a rejection. Each is stored as its index in this list. */
    public static final List<String> REASONS = List.of(
            Letter.INVALID,
            "late",
            "future",
            "denied",
            Letter.UNCONFIRMED,
            LetterHeaders.PARTIAL,
            Letter.REMOVED,
            Letter.COUNTS,
            Letter.BACKED_UP);

    /** Offsets of one leader epoch, or of {@linkplain Position#NO_EPOCH any}, whose records were rejected for one reason. */
    public record Span(int epoch, long from, long until, String reason) {
        Span endingAt(long offset) {
            return new Span(epoch, from, offset, reason);
        }
    }

    public static List<Span> spansOf(List<Letter> letters) {
        List<Span> spans = new ArrayList<>();
        for (Letter letter : letters) {
            Position end = Position.after(letter.record());
            long from = end.offset() - 1;
            if (!spans.isEmpty()
                    && spans.getLast().until() == from
                    && spans.getLast().reason().equals(letter.cause())) {
                from = spans.removeLast().from();
            }
            spans.add(new Span(end.epoch(), from, end.offset(), letter.cause()));
        }
        return spans;
    }

    /** Returns the offset after the last rejected record. */
    public long until() {
        return latest.isEmpty() ? 0 : latest.getLast().until();
    }

    public Rejections with(List<Span> later) {
        return later.isEmpty()
                ? this
                : new Rejections(
                        pages, Stream.concat(latest.stream(), later.stream()).toList());
    }

    /**
     * Returns the full pages of rejected ranges that must be stored separately, so that
     * {@linkplain #paged the rest} fits a bookmark.
     */
    List<List<Span>> newPages() {
        List<List<Span>> full = new ArrayList<>();
        for (int end = SPANS_PER_PAGE; end < latest.size(); end += SPANS_PER_PAGE) {
            full.add(latest.subList(end - SPANS_PER_PAGE, end));
        }
        return full;
    }

    public Rejections paged() {
        int more = newPages().size();
        return new Rejections(pages + more, List.copyOf(latest.subList(more * SPANS_PER_PAGE, latest.size())));
    }

    /**
     * Writes {@code EPOCH:OFFSET:LENGTH:REASON,} for each span, in base 36. Epochs and offsets count from the span
     * before.
     */
    public static String wordOf(List<Span> spans) {
        StringBuilder word = new StringBuilder();
        Span before = new Span(0, 0, 0, "");
        for (Span span : spans) {
            word.append(Long.toString((long) span.epoch() - before.epoch(), Character.MAX_RADIX))
                    .append(':')
                    .append(Long.toString(span.from() - before.until(), Character.MAX_RADIX))
                    .append(':')
                    .append(Long.toString(span.until() - span.from(), Character.MAX_RADIX))
                    .append(':')
                    // A later release of the cluster may give unknown reasons, which are stored as the first.
                    .append(Math.max(0, REASONS.indexOf(span.reason())))
                    .append(',');
            before = span;
        }
        return word.toString();
    }

    public static List<Span> spansOf(String word) {
        List<Span> spans = new ArrayList<>();
        Span before = new Span(0, 0, 0, "");
        for (long[] fields : numbersOf(word)) {
            long from = before.until() + fields[1];
            before = new Span(before.epoch() + (int) fields[0], from, from + fields[2], REASONS.get((int) fields[3]));
            spans.add(before);
        }
        return spans;
    }

    /** Reads groups of numbers in base 36, with colons inside a group and a comma after each. */
    static List<long[]> numbersOf(String word) {
        return Stream.of(word.split(",", -1))
                .filter(group -> !group.isEmpty())
                .map(group -> Stream.of(group.split(":", -1))
                        .mapToLong(number -> Long.parseLong(number, Character.MAX_RADIX))
                        .toArray())
                .toList();
    }
}
