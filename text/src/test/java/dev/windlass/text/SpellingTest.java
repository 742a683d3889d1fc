package dev.windlass.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingTest {
    @ParameterizedTest
    @CsvSource({"0s,0", "500ms,500", "2s,2000", "90s,90000", "1m,60000", "1h,3600000", "1d,86400000"})
    void readsAndWritesDurations(String text, long millis) {
        assertThat(Durations.parse(text)).hasMillis(millis);
        assertThat(Durations.format(Duration.ofMillis(millis))).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "5", "s", "-1s", "1.5s", "1w", "1 s", "999999999999d"})
    void refusesOtherDurations(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Durations.parse(text));
    }

    @ParameterizedTest
    @CsvSource({
        "60000,60000",
        "-1,-1",
        "1970-01-01T00:01:00Z,60000",
        "1970-01-01t00:00:59.9999z,59999",
        "1970-01-01 01:01:00+01:00,60000",
        "1970-01-01T00:00:59.999999999999Z,59999",
        "1972-06-30T23:59:60Z,78796799000",
        "1972-06-30T15:59:60.5-08:00,78796799500"
    })
    void readsTimes(String text, long millis) {
        assertThat(Times.parseMillis(text)).isEqualTo(millis);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1.5",
                "9223372036854775808",
                "1970-01-01",
                "1970-01-01T00:00:00",
                "2026-02-30T00:00:00Z",
                "2026-01-31T12:00:60Z"
            })
    void refusesOtherTimes(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Times.parseMillis(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1969-12-31T23:59:59.9995Z", "0001-01-01T00:00:00Z", "1970-01-01T00:00:00+01:00"})
    void saysThatADateIsBefore1970(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Times.parseMillis(text))
                .withMessageContaining("before 1970");
    }

    @Test
    void theQuickReadingOfATimeAgreesWithTheFullOne() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> ends = List.of("Z", ".5Z", ".123456789012Z", "+01:00", ".25-08:30", "+18:00", "+0100", "+01", "");
        String replacements = "0123456789:-+.TZtz ";
        for (int round = 0; round < 20_000; round++) {
            StringBuilder text = new StringBuilder(random.nextBoolean() ? "1970-01-01T00:30:00" : "2024-02-29T23:59:50")
                    .append(ends.get(random.nextInt(ends.size())));
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                text.setCharAt(
                        random.nextInt(text.length()), replacements.charAt(random.nextInt(replacements.length())));
            }

            assertThat(outcomeOf(Times::parseMillis, text.toString()))
                    .as(text.toString())
                    .isEqualTo(outcomeOf(Times::parseInFull, text.toString()));
        }
    }

    private static String outcomeOf(ToLongFunction<String> parser, String text) {
        try {
            return Long.toString(parser.applyAsLong(text));
        } catch (IllegalArgumentException e) {
            return String.valueOf(e.getMessage());
        }
    }

    @Test
    void excerptsAreShortAndPrintable() {
        assertThat(Excerpts.quote("a\nb")).isEqualTo("'a?b'");
        assertThat(Excerpts.quote("x".repeat(40))).isEqualTo("'" + "x".repeat(40) + "'");
        assertThat(Excerpts.quote("x".repeat(41))).isEqualTo("'" + "x".repeat(40) + "...'");
    }
}
