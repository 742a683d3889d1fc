package dev.windlass.server.files;

import java.math.BigDecimal;

/** What a time that is a number counts. */
enum TimeScale {
    S("seconds", "1000"),
    MS("milliseconds", "1"),
    US("microseconds", "0.001"),
    NS("nanoseconds", "0.000001"),
    /** Days since 30 December 1899, as spreadsheets count them. */
    EXCEL("spreadsheet days", "86400000");

    /** In seconds this is March 1973. Each finer scale starts a thousand times higher, so their ranges do not meet. */
    static final double LEAST_EPOCH = 1e8;

    private final String words;
    private final BigDecimal millis;

    TimeScale(String words, String millis) {
        this.words = words;
        this.millis = new BigDecimal(millis);
    }

    String words() {
        return words;
    }

    BigDecimal millis() {
        return millis;
    }

    /** Returns the scale on which a number of at least {@link #LEAST_EPOCH} is a time between 1973 and 5138. */
    static TimeScale ofEpoch(double magnitude) {
        if (magnitude < 1e14) {
            return magnitude < 1e11 ? S : MS;
        }
        return magnitude < 1e17 ? US : NS;
    }

    static boolean looksLikeEpoch(String value) {
        return Sample.isNumber(value) && magnitude(value) >= LEAST_EPOCH;
    }

    static double magnitude(String number) {
        return Math.abs(Double.parseDouble(number.replace(',', '.')));
    }
}
