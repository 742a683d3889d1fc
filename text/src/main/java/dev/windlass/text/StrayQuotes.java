package dev.windlass.text;

import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.regex.Pattern;

/** Tells whether the quotes of a row of {@code src,dst,time[,kind]} that spans lines may be plain text of several rows. */
public final class StrayQuotes {
    private static final int TIME = 2;
    private static final int MOST_FIELDS = 4;
    private static final Duration FURTHEST_NEIGHBOUR = Duration.ofDays(3_653);

    /** Wider than a valid time, since a hidden row may be invalid too. */
    private static final Pattern LIKE_A_TIME = Pattern.compile("[-+ ]*+[0-9][-+ 0-9.:/TZtz]*+");

    private StrayQuotes() {}

    /** Tells whether a line starts as a row does. That of an address does not. */
    public static boolean startsLikeARow(String line) {
        String[] parts = line.replace("\"", "").split(",", MOST_FIELDS);
        return parts.length > TIME && LIKE_A_TIME.matcher(parts[TIME]).matches();
    }

    /** Tells whether a row has just two quotes, and its lines would be valid rows by themselves, with times as near as neighbours' are. */
    public static boolean mayJoinRows(String row) {
        if (row.chars().filter(c -> c == '"').count() != 2) {
            return false;
        }
        List<String[]> lines = row.lines()
                .filter(line -> !line.isEmpty())
                .map(line -> line.replace("\"", "").split(",", -1))
                .toList();
        if (lines.size() < 2 || !lines.stream().allMatch(StrayQuotes::areFieldsOfALink)) {
            return false;
        }
        try {
            LongSummaryStatistics times = lines.stream()
                    .mapToLong(fields -> Times.parseMillis(fields[TIME]))
                    .summaryStatistics();
            return times.getMin() >= 0 && times.getMax() - times.getMin() <= FURTHEST_NEIGHBOUR.toMillis();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static boolean areFieldsOfALink(String[] fields) {
        return fields.length > TIME && fields.length <= MOST_FIELDS && !fields[0].isEmpty() && !fields[1].isEmpty();
    }
}
