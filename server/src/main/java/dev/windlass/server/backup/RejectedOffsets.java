package dev.windlass.server.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongFunction;

/**
 * Collects which of a Kafka partition's records were rejected after a backup's window, so that a replay rejects them too. A source lists
 * them as spans {@code EPOCH:GAP:LENGTH:REASON,} in base 36, where a gap counts from the span before. A batch's memo has the latest
 * spans, and the number of full pages that came before them.
 */
final class RejectedOffsets {
    private RejectedOffsets() {}

    /**
     * Returns the pages that reach past an offset, each with a semicolon after it. If they do not fit, the earliest are left out.
     *
     * @param memo that of the partition's latest batch, which ends with {@code /PAGES/SPANS#PLACE}
     * @param pageAt gives what the key of a page holds, which is {@code PAGE/SPANS} unless a later page has taken it
     */
    static String after(long offset, String memo, LongFunction<String> pageAt, int mostChars) {
        String[] words = memo.substring(0, Math.max(0, memo.indexOf('#'))).split("/", -1);
        if (words.length < 2) {
            return "";
        }
        Deque<String> pages = new ArrayDeque<>();
        long page = Long.parseLong(words[words.length - 2]);
        String spans = words[words.length - 1];
        for (int chars = spans.length(); endOf(spans) > offset && chars <= mostChars; chars += spans.length()) {
            pages.addFirst(spans + ";");
            String stored = --page < 0 ? "" : pageAt.apply(page);
            spans = stored.startsWith(page + "/") ? stored.substring(stored.indexOf('/') + 1) : "";
        }
        return String.join("", pages);
    }

    private static long endOf(String spans) {
        long end = 0;
        for (String span : spans.split(",", -1)) {
            String[] fields = span.split(":", -1);
            if (fields.length > 2) {
                end += Long.parseLong(fields[1], Character.MAX_RADIX) + Long.parseLong(fields[2], Character.MAX_RADIX);
            }
        }
        return end;
    }
}
