package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.export.LinksCsv;
import dev.windlass.text.CommandFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeColumnTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1706708096                      | 2024-01-31T13:34:56Z
            1706708099.9999999              | 2024-01-31T13:34:59.999Z
            1706708096,5                    | 2024-01-31T13:34:56.500Z
            1.706708096e9                   | 2024-01-31T13:34:56Z
            1706708096789                   | 2024-01-31T13:34:56.789Z
            1706708096789999                | 2024-01-31T13:34:56.789Z
            1706708096789999999             | 2024-01-31T13:34:56.789Z
            59999                           | 1970-01-01T00:00:59.999Z
            2016-12-31T23:59:60Z            | 2016-12-31T23:59:59Z
            2016-12-31 15:59:60.5-08:00     | 2016-12-31T23:59:59.500Z
            2024-01-31T13:34:56.789999999999Z | 2024-01-31T13:34:56.789Z
            2024/1/31 13:34:56.789999999999 | 2024-01-31T13:34:56.789Z
            2024-01-31T13:34:56.789123Z     | 2024-01-31T13:34:56.789Z
            2024-01-31t13:34:56z            | 2024-01-31T13:34:56Z
            2024-01-31 19:04:56+05:30       | 2024-01-31T13:34:56Z
            2024-01-31 14:34:56 +0100       | 2024-01-31T13:34:56Z
            2024-01-31 14:34:56.5+01        | 2024-01-31T13:34:56.500Z
            2024-01-31 13:34:56 UTC         | 2024-01-31T13:34:56Z
            2024-01-31 01:34:56 PM          | 2024-01-31T13:34:56Z
            2024-01-31 12:34:56 AM          | 2024-01-31T00:34:56Z
            2024/1/31 13:34                 | 2024-01-31T13:34:00Z
            2024-01-31                      | 2024-01-31T00:00:00Z
            20240131                        | 2024-01-31T00:00:00Z
            20240131133456                  | 2024-01-31T13:34:56Z
            01.02.2024 13:34                | 2024-02-01T13:34:00Z
            31/01/2024 13:34:56             | 2024-01-31T13:34:56Z
            1/31/2024 1:34 PM               | 2024-01-31T13:34:00Z
            1/31/24 9:15                    | 2024-01-31T09:15:00Z
            12/31/99                        | 1999-12-31T00:00:00Z
            31.01.24 13:34                  | 2024-01-31T13:34:00Z
            31-Jan-24                       | 2024-01-31T00:00:00Z
            31-JAN-2024                     | 2024-01-31T00:00:00Z
            2024.01.31                      | 2024-01-31T00:00:00Z
            01.31.2024                      | 2024-01-31T00:00:00Z
            31-JAN-24 01.34.56.000000000 PM | 2024-01-31T13:34:56Z
            20240131T133456Z                | 2024-01-31T13:34:56Z
            2024-01-31 01:34:56.123 PM      | 2024-01-31T13:34:56.123Z
            1/31/2024, 1:34:56\u202fPM      | 2024-01-31T13:34:56Z
            2024-01-31 13:34:56,789         | 2024-01-31T13:34:56.789Z
            2024-01-31 08:34:56 America/New_York | 2024-01-31T13:34:56Z
            2024-01-31T14:34:56+01:00[Europe/Berlin] | 2024-01-31T13:34:56Z
            January 31, 2024 13:34          | 2024-01-31T13:34:00Z
            """)
    void readsATime(String text, Instant expected) throws IOException {
        assertThat(times(List.of(text))).containsExactly(expected.toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-02-30",
                "2024-01-31T25:00:00Z",
                "2024-01-31T13:61:00Z",
                "2024-01-31T13:34:60Z",
                "1.7E+12",
                "1,706,708,096.5",
                "1706708096000",
                "1e99",
                "n/a"
            })
    void refusesATimeAndNamesIt(String text) throws IOException {
        Reading reading = Reading.timed("src;dst;time\n1;2;1706708096\n1;2;1706708097\n1;2;" + text);

        assertThat(reading.told()).contains("line 4: invalid: the time '" + text + "'", "2 accepted");
    }

    @Test
    void neverGuessesBetweenTwoReadings() throws IOException {
        assertThatThrownBy(() -> times(List.of("01/02/2024")))
                .hasMessageContaining("'01/02/2024'")
                .hasMessageContaining("--date-order");
        assertThatThrownBy(() -> times(List.of("45322.5"))).hasMessageContaining("--time-unit excel");
        assertThatThrownBy(() -> times(List.of("60000", "120000000", "180000000")))
                .hasMessageContaining("--time-unit ms");

        assertThat(times(List.of("01/02/2024"), "--date-order", "mdy")).containsExactly(millis("2024-01-02T00:00:00Z"));
        assertThat(times(List.of("01/02/2024", "13/02/2024"))).startsWith(millis("2024-02-01T00:00:00Z"));
        assertThat(times(List.of("45322.5"), "--time-unit", "excel")).containsExactly(millis("2024-01-31T12:00:00Z"));
    }

    /** Later rows would follow the order of the first, which may be of one day, or of one day in each month or year. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "24.03.24",
                "24.10.01 24.11.01 24.12.01 25.01.01",
                "19.12.01 20.01.01",
                "19/11/25 19/12/25 20/01/25",
                "23.12.31 24.12.31",
                "24.03.01 24.03.02 00.00.00 24.03.03",
                "24.03.01 24.03.02 24.03.32",
                "01.01.1970 24.03.01 24.03.02",
                "24-Jan-15 24-Jan-16"
            })
    void firstRowsThatMayStartWithTheirYearShowNoOrder(String dates) {
        assertThatThrownBy(() -> times(List.of(dates.split(" ", -1)))).hasMessageContaining("--date-order");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2024-10-27 02:30:00 CET                  | Europe/Berlin      | 2024-10-27T01:30:00Z
            2024-10-27 02:30:00 CEST                 | Europe/Berlin      | 2024-10-27T00:30:00Z
            2025-07-15 12:00:00 CET                  | Africa/Algiers     | 2025-07-15T11:00:00Z
            2025-07-15 12:00:00 EET                  | Europe/Kaliningrad | 2025-07-15T10:00:00Z
            2025-07-15 12:00:00 CET                  | Europe/Berlin      | 2025-07-15T10:00:00Z
            2024-10-27 02:30:00+01:00Europe/Berlin   | UTC                | 2024-10-27T01:30:00Z
            2025-01-15 12:00:00 CET                  | UTC                | 2025-01-15T11:00:00Z
            2024-10-27 02:30:00 +0100 Europe/Berlin  | UTC                | 2024-10-27T01:30:00Z
            2024-10-27 02:30:00.5 +01:00 CET         | UTC                | 2024-10-27T01:30:00.5Z
            """)
    void aTimeThatNamesItsOffsetIsOnSummerTimeOnlyIfItsZoneMustBe(String text, String zone, String utc)
            throws IOException {
        assertThat(times(List.of(text), "--zone", zone)).containsExactly(millis(utc));
    }

    @Test
    void aShortYearThatComesFirstIsBetween1970And2069Too() throws IOException {
        assertThat(times(List.of("99-01-31", "31-Jan-24"), "--date-order", "ymd"))
                .containsExactly(millis("1999-01-31T00:00:00Z"), millis("2024-01-31T00:00:00Z"));
        assertThat(times(List.of("24-Jan-15", "24-Jan-16"), "--date-order", "ymd"))
                .startsWith(millis("2024-01-15T00:00:00Z"));
        assertThat(times(List.of("24-Jan-15"), "--date-order", "ymd")).startsWith(millis("2024-01-15T00:00:00Z"));
        assertThat(times(List.of("01-Jan-22", "01-Jan-23"))).startsWith(millis("2022-01-01T00:00:00Z"));
        assertThat(times(List.of("24-Jan-15", "24-Jan-16"), "--date-order", "dmy"))
                .startsWith(millis("2015-01-24T00:00:00Z"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024-01-31-13", "2024-01-31-1330"})
    void anHourAfterAHyphenIsNoOffset(String text) throws IOException {
        assertThat(Reading.timed("src;dst;time\n1;2;2024-01-30 01:00\n1;2;2024-01-30 02:00\n1;2;" + text)
                        .told())
                .contains("line 4: invalid: the time '" + text + "'");
    }

    @Test
    void aShortYearComesLastOnlyIfTheDatesShowIt() throws IOException {
        assertThatThrownBy(() -> times(List.of("24/05/14", "24/05/15"))).hasMessageContaining("--date-order");

        assertThatThrownBy(() -> times(List.of("24.03.28"))).hasMessageContaining("--date-order");
        assertThat(times(List.of("24.03.24"), "--date-order", "ymd")).containsExactly(millis("2024-03-24T00:00:00Z"));

        assertThat(times(List.of("24/05/14"), "--date-order", "ymd")).containsExactly(millis("2024-05-14T00:00:00Z"));
        assertThat(times(List.of("14/05/24", "15/05/24"))).startsWith(millis("2024-05-14T00:00:00Z"));
    }

    @Test
    void onlyATimeOfDayIsAddedToTheDate() throws IOException {
        assertThat(Reading.timed("1,2,1970-01-02,00:01\n").links()).containsExactly("1|2|86460000|");
        assertThat(Reading.timed("date,src,dst,duration\n1970-01-02,1,2,00:01\n")
                        .links())
                .containsExactly("1|2|86400000|");
        assertThatThrownBy(() -> Reading.forAJob("src,dst,time\n1,2,09:15\n")).hasMessageContaining("--time");
    }

    /** A slash stands for a line end, and a backslash for a slash. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "src,dst,date/1,2,5\\1\\2024/2,3,5\\2\\2024",
                "src,dst,date/1,2,Monday/2,3,Tuesday",
                "src,dst,time/1,2,/2,3,",
                "src,dst,time/1,2,1700000000/2,3,",
                "src,dst,time/1,2,2024-01-01/2,3,NULL",
                "src,dst,time/1,2,09:15/2,3,09:40",
                "src,dst,created_at,timestamp/1,2,5,6/2,3,7,8",
                "p1,p2,date,due/1,2,2024-01-01,2024-02-01/2,3,2024-01-01,2024-02-01"
            })
    void timesThatDoNotChangeTheResultStopNothing(String lines) throws IOException {
        Reading reading = Reading.of(lines.replace('/', '\n').replace('\\', '/'));

        assertThat(reading.pairs()).isEqualTo("1-2 2-3");
    }

    /** A semicolon stands for a line end. Each file's first link is at 15:30 UTC on 15 March 2024. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            src,dst,Date,Time;1,2,2024-03-15 00:00:00.000,15:30:00         |
            src,dst,Date,Time;1,2,2024-03-15T00:00:00+01:00,16:30:00       |
            src,dst,Date,Time;1,2,3/15/2024 12:00:00 AM,3:30 PM            |
            src,dst,Date,Time;1,2,1710460800000,15:30:00                   |
            src,dst,Date,Time;1,2,20240315,15:30:00                        |
            src,dst,booking_time,booking_date;1,2,15:30:00,2024-03-15      |
            src,dst,time,duration;1,2,2024-03-15 15:30,24:48               |
            1 2 03/15/2024 03:30 PM                                        |
            1 2 2024-03-15 07:30:00 -0800                                  |
            date time src dst n;2024-03-15 15:30:00 1 2 9                  |
            src,dst,timestamps;1,2,1710516600000                           | --time timestamps
            src,dst,time;1,2,20240315153000;3,4,00000000                   |
            src,dst,time;1,2,1710516600;3,4,0;3,4,0                        |
            src,dst,time;1,2,24.03.15 15:30                                | --date-order ymd
            src,dst,time;1,2,2024-03-15 10:30 EST                          | --zone America/New_York
            """)
    void allOfATimeIsUsed(String lines, @Nullable String options) throws IOException {
        Reading reading =
                Reading.timed(lines.replace(';', '\n'), options == null ? new String[0] : options.split(" ", -1));

        assertThat(reading.links()).first().isEqualTo("1|2|1710516600000|");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            src,dst,date,time;1,2,2024-03-15,153000                        | --time-of-day | --time date --time-of-day time
            src,dst,date,hhmm;1,2,2024-03-15,1530;3,4,2024-03-15,930       | --time-of-day | --time-of-day hhmm
            src,dst,date,time;1,2,2024-03-15,1970-01-01 15:30:00           | --time-of-day | --time date --time-of-day time
            src,dst,date,txn_hour;1,2,2024-03-15,15.30.00                  | --time-of-day | --time-of-day txn_hour
            src,dst,Uhrzeit,Datum;1,2,15:30,15.03.2024                     | --time-of-day | --time-of-day Uhrzeit
            src,dst,date,start,end;1,2,2024-03-15,15:30,16:00              | --time-of-day | --time-of-day start
            src,dst,date,executed_at;1,2,2024-03-15,2024-03-15 15:30       | 'executed_at' | --time executed_at
            src,dst,booked_ts,sender_dob;1,2,1710516600,1980-01-01         | --time        | --time booked_ts
            src,dst,time,timezone;1,2,2024-03-15 16:30,Europe/Berlin       | --zone        | --zone Europe/Berlin
            1 2 2024-03-15 05:30:00 -1000                                  | --zone        | --zone=-10:00
            src,dst,time,kind;1,2,202403151530,                            | --date-order  | --date-order ymd
            1,2,2024-03-15,153000;2,1,2024-03-15,093000                    | --time-of-day | --time-of-day 4
            src,dst,date,hr;1,2,2024-03-15,1530                            | --time-of-day | --time-of-day hr
            src,dst,date,Time (GMT);1,2,2024-03-15,15:30:00 GMT            | --time-of-day | --time-of-day 4
            src,dst,registered,ts_event;1,2,2019-01-04,1710516600          | 'ts_event'    | --time ts_event
            src,dst,time,amount,zone;1,2,2024-03-15 16:30,5,Europe/Berlin  | --zone        | --zone Europe/Berlin
            src,dst,Time (EDT);1,2,2024-03-15 11:30                        | --zone        | --zone America/New_York
            src,dst,time,time_utc;1,2,2024-03-15 16:30,2024-03-15 15:30    | 'time_utc'    | --time time_utc
            src,dst,time,epoch;1,2,2024-03-15 16:30,1710516600             | 'epoch'       | --time epoch
            src,dst,valid_until,at;1,2,2027-01-31,1710516600               | --time        | --time at
            src,dst,time;1,2,24.03.15 15:30                                | --date-order  | --date-order ymd
            src,dst,time;1,2,2403151530                                    | --date-order  | --date-order ymd
            src,dst,time;1,2,24.03.15 15:30;3,4,24.03.16 15:30             | --date-order  | --date-order ymd
            """)
    void aTimeThatMayHaveMorePartsStopsUntilAnOptionSettlesIt(String lines, String cause, String options)
            throws IOException {
        String text = lines.replace(';', '\n');

        assertThatThrownBy(() -> Reading.timed(text)).hasMessageContaining(cause);
        assertThat(Reading.timed(text, options.split(" ", -1)).links()).first().isEqualTo("1|2|1710516600000|");
        assertThat(Reading.of(text).pairs()).startsWith("1-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"15%02d", "15%02d00", "15.%02d", "15.%02d.00", "15h%02d"})
    void aTimeOfDayIsKnownByItsValuesUnderAnyName(String clock) throws IOException {
        String text = besideADate(clock, 30);

        assertThatThrownBy(() -> Reading.timed(text)).hasMessageContaining("--time-of-day");
        assertThat(Reading.timed(text, "--time-of-day", "klo").links()).first().isEqualTo("1|2|1710516600000|");
        // Numbers that go past 59 are no minutes.
        assertThat(Reading.timed(besideADate(clock, 50)).links()).hasSize(20);
    }

    @Test
    void secondsSinceMidnightAreNeitherDroppedNorReadAsAClock() throws IOException {
        StringBuilder text = new StringBuilder("src,dst,date,sek\n");
        new Random(1).ints(100, 0, 86_400).forEach(second -> text.append("1,2,2024-03-15," + second + "\n"));

        assertThatThrownBy(() -> Reading.timed(text.toString())).hasMessageContainingAll("'sek'", "--time-of-day none");
        assertThatThrownBy(() -> Reading.timed(text.toString(), "--time-of-day", "sek"))
                .hasMessageContainingAll("'sek'", "Convert the file");
        assertThat(Reading.timed(text.toString(), "--time-of-day", "none").links())
                .hasSize(100);
        assertThat(Reading.timed(text + "1,2,2024-03-15,86400").links()).hasSize(101);
    }

    /** A spreadsheet's day, a day of the year, a month, and the time of a card payment with no year. */
    @ParameterizedTest
    @CsvSource({
        "45366, ms, 1",
        "2024075, ms, 1",
        "202403, ms, 1",
        "0315153045, s, 1000",
        "615153045, s, 1000",
        "1015153045, s, 1000"
    })
    void aFileOfNumbersThatAllCouldBeDatesNeedsItsUnit(String digits, String unit, long millis) throws IOException {
        List<String> alike = Collections.nCopies(20, digits);

        assertThatThrownBy(() -> times(alike)).hasMessageContainingAll(digits, "--time-unit");
        assertThat(times(alike, "--time-unit", unit)).containsOnly(Long.parseLong(digits) * millis);
    }

    @Test
    void aReplayThatPassesThroughSuchNumbersNeedsNoUnit() throws IOException {
        assertThat(times(List.of("45366", "45367", "50000"))).containsExactly(45_366L, 45_367L, 50_000L);
    }

    @Test
    void yearsAreNoTimesOfDay() throws IOException {
        assertThat(Reading.timed(besideADate("20%02d", 0)).links()).hasSize(20);
    }

    private static String besideADate(String clock, int firstMinute) {
        StringBuilder text = new StringBuilder("src,dst,date,klo\n");
        for (int minute = firstMinute; minute < firstMinute + 20; minute++) {
            text.append("1,2,2024-03-15,").append(clock.formatted(minute)).append('\n');
        }
        return text.toString();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            src,dst,date,hour,minute;1,2,2024-03-15,15,30 | --time-of-day hour             | 'minute'
            src,dst,date,time,half;1,2,2024-03-15,3:30,PM | --time date --time-of-day time | 'half'
            src,dst,time,half;1,2,2024-03-15 03:30,PM     | --time time                    | 'half'
            src,dst,date,h,m;1,2,2024-03-15,15,30         | --time-of-day h                | 'm'
            src,dst,date,hour,minutes;1,2,2024-03-15,15,30 | --time-of-day hour            | 'minutes'
            src,dst,date,hour,half;1,2,2024-03-15,3,PM    | --time date --time-of-day hour | 'half'
            src,dst,date,time,half;1,2,2024-03-15,3.30,PM | --time date --time-of-day time | 'half'
            src,dst,date,time,half;1,2,2024-03-15,0330,PM | --time date --time-of-day time | 'half'
            src,dst,date,time,half;1,2,2024-03-15,3:30,p.m. | --zone UTC                   | 'half'
            src,dst,date,time,second;1,2,2024-03-15,15:30,7 | --zone UTC                   | 'second'
            src,dst,time,half;1,2,2024-03-15 03:30,PM;1,2,2024-03-15 03:31,PM;1,2,2024-03-15 15:32, | --time time | 'half'
            """)
    void anOptionDoesNotDropThePartsThatItCannotName(String lines, String options, String part) {
        assertThatThrownBy(() -> Reading.timed(lines.replace(';', '\n'), options.split(" ", -1)))
                .hasMessageContainingAll(part, "Convert the file");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Date(UTC+8)",
                "Time (GMT-05:00)",
                "Time (Asia/Singapore)",
                "Time (SGT)",
                "Zeit (MEZ)",
                "time_kst",
                "timeEST",
                "EST time",
                "Date (Eastern)",
                "Time (EST5EDT)",
                "local_time",
                "Time (New York)"
            })
    void aZoneInTheTimesNameIsNotDropped(String name) throws IOException {
        String text = "src,dst," + name + "\n1,2,2024-03-15 23:30:00";

        assertThatThrownBy(() -> Reading.timed(text)).hasMessageContainingAll(name, "--zone");
        assertThat(Reading.timed(text, "--zone", "Asia/Singapore").links()).containsExactly("1|2|1710516600000|");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Time (UTC)",
                "Date(UTC+0)",
                "Time (GMT+00:00)",
                "CREATED_AT",
                "TXN_DT",
                "Date/Time",
                "last_seen",
                "Time (yyyy/mm/dd)"
            })
    void otherNamesNeedNoZone(String name) throws IOException {
        assertThat(Reading.timed("src,dst," + name + "\n1,2,2024-03-15 15:30:00")
                        .links())
                .containsExactly("1|2|1710516600000|");
    }

    @ParameterizedTest
    @CsvSource({
        "zone, EDT",
        "offset, -0400",
        "offset, -4",
        "offset_minutes, -240",
        "place, UTC-04:00",
        "place, GMT-4",
        "place, Eastern Standard Time"
    })
    void aZoneInALaterColumnIsNotDropped(String name, String zone) {
        assertThatThrownBy(() -> Reading.timed("src,dst,time,amount," + name + "\n1,2,2024-03-15 11:30,5," + zone))
                .hasMessageContainingAll(name, "--zone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'15:%02d:00,000'",
                "0 days 15:%02d:00",
                "3:%02d p.m.",
                "15:%02d Uhr",
                "15-%02d-00",
                "15%02d00.0",
                "15%02d00000"
            })
    void aTimeOfDayInAnotherSpellingIsNotDropped(String clock) {
        assertThatThrownBy(() -> Reading.timed(besideADate(clock.replace('\'', '"'), 30)))
                .hasMessageContainingAll("'klo'", "--time-of-day");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,2,2024-03-15,240000", "Total,,,20 rows"})
    void oneOddValueDoesNotHideTheOtherRowsTimesOfDay(String row) {
        assertThatThrownBy(() -> Reading.timed(besideADate("15%02d00", 30) + row))
                .hasMessageContainingAll("'klo'", "--time-of-day");
    }

    @ParameterizedTest
    @ValueSource(strings = {"15.50 9.00 10.50", "15.25 15.75 9.00", "15.33 15.67 15.83 9.17", "930 961 1385 1439"})
    void decimalHoursAndMinutesOfTheDayAreNotReadAsAClock(String clocks) {
        String rows = clocks.replaceAll("\\S+ ?", "\n1,2,2024-03-15,$0").repeat(4);

        assertThatThrownBy(() -> Reading.timed("src,dst,date,klo" + rows, "--time-of-day", "klo"))
                .hasMessageContainingAll("'klo'", "Convert the file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"zip", "postal_code", "sort_code", "cents", "merchant_id", "weight"})
    void numbersUnderATellingNameAreNoTimesOfDay(String name) throws IOException {
        assertThat(Reading.timed(besideADate("15%02d00", 30).replace("klo", name))
                        .links())
                .hasSize(20);
    }

    @Test
    void twelveDigitsAfterAZeroStillNeedAnOption() {
        assertThatThrownBy(() -> Reading.timed("from,to,time\n1,2,0\n1,2,202401311334"))
                .hasMessageContainingAll("'202401311334'", "--time-unit s", "--date-order");
    }

    @ParameterizedTest
    @CsvSource({"2024031500, ymd", "240315, ymd", "15032024, dmy", "03152024, mdy", "20240315000000000, ymd"})
    void digitsThatCouldBeADateOrACountNeedAnOption(String digits, String order) throws IOException {
        assertThatThrownBy(() -> times(List.of(digits))).hasMessageContainingAll("--date-order", "--time-unit");
        assertThat(times(List.of(digits), "--date-order", order)).containsExactly(millis("2024-03-15T00:00:00Z"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"00000000", "99999999", "7"})
    void oneOddValueAmongDatesOfDigitsRefusesOnlyItsRow(String odd) throws IOException {
        assertThat(times(List.of("20240315", odd, "20240316")))
                .containsExactly(millis("2024-03-15T00:00:00Z"), millis("2024-03-16T00:00:00Z"));
    }

    @Test
    void firstTimesThatAreAllZeroShowNoUnit() {
        assertThatThrownBy(() -> Reading.timed("src,dst,time\n" + "1,2,0\n".repeat(3_000) + "1,2,1710516600"))
                .hasMessageContaining("--time-unit s");
    }

    @Test
    void aRowThatEndsBeforeItsTimeWasCutShort() throws IOException {
        assertThat(Reading.of("src,dst,time\n1,2,1700000000\n2,3").told()).contains("line 3: invalid", "1 accepted");
    }

    @Test
    void anEmptyColumnHoldsNoTimes() throws IOException {
        String text = "Source,Target,Timestamp\n1,2,\n";

        assertThat(Reading.forAJob(text).links()).containsExactly("1|2|0|");
        assertThat(Reading.timed(text).told()).contains("line 2: invalid: the time is missing");
    }

    /** Each export spans a factor of at most 1,000, from any size of time up to the year 5000. */
    @Test
    void anyExportIsReadBackWithItsTimes() throws IOException {
        Random random = new Random(1);
        for (int export = 0; export < 200; export++) {
            long start = export == 0 ? 20_240_131 : (long) Math.pow(10, random.nextDouble(11));
            List<Long> times = LongStream.concat(
                            LongStream.of(start), random.longs(export % 4, start, start * random.nextInt(2, 1_000)))
                    .boxed()
                    .toList();
            Rows links = new Rows(LinkRows.WIDTH);
            times.forEach(time -> LinkRows.add(links, 1, 2, time));
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            LinksCsv csv = LinksCsv.ofExport(out);
            csv.write(links);
            csv.flush();

            List<String> expected =
                    times.stream().map(time -> "1|2|" + time + "|").toList();
            assertThat(Reading.timed(out.toString(UTF_8), "--time-unit", "ms").links())
                    .containsExactlyInAnyOrderElementsOf(expected);
            try {
                assertThat(Reading.timed(out.toString(UTF_8)).links()).containsExactlyInAnyOrderElementsOf(expected);
            } catch (CommandFailure stop) {
                assertThat(stop).hasMessageContaining("--time-unit ms");
                assertThat(times).anyMatch(TimeColumnTest::hasAnotherReading);
            }
        }
    }

    /** As a spreadsheet's day, a date of six digits, or a count from another day. */
    private static boolean hasAnotherReading(long time) {
        long nextYear = Instant.now().plus(Duration.ofDays(360)).toEpochMilli();
        return (time >= 37_000 && time < 60_000)
                || (time >= 100_000 && time < 1_000_000)
                || (time >= millis("1980-01-01T00:00:00Z") && time < millis("2001-09-10T00:00:00Z"))
                || time >= nextYear;
    }

    @Test
    void anExportOfLikelyTimesNeedsNoOption() throws IOException {
        for (long time : new Random(1)
                .longs(100, millis("2001-09-10T00:00:00Z"), millis("2026-01-01T00:00:00Z"))
                .toArray()) {
            assertThat(Reading.timed("src,dst,time,kind\n1,2," + time + ",").links())
                    .containsExactly("1|2|" + time + "|");
        }
    }

    @Test
    void secondsStaySecondsUnderAnExportsHeader() throws IOException {
        assertThat(Reading.timed("src,dst,time,kind\n1,2,1700000000,card\n").links())
                .containsExactly("1|2|1700000000000|card");
    }

    @Test
    void aColumnsNameGivesItsUnit() throws IOException {
        assertThat(Reading.of("src,dst,time (s)\n1,2,60\n").links()).containsExactly("1|2|60000|");
        assertThat(Reading.of("src,dst,time_ms\n1,2,500000000\n").links()).containsExactly("1|2|500000000|");
        assertThat(Reading.of("src,dst,time_milliseconds\n1,2,60\n").links()).containsExactly("1|2|60|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"20", "59.999", "59999", "30000000000"})
    void aNumberThatIsNoUnixTimeNeedsItsUnit(String text) {
        assertThatThrownBy(() -> Reading.timed("from,to,time\n1,2,0\n1,2," + text))
                .hasMessageContaining("line 3: the time '" + text + "'")
                .hasMessageContaining("--time-unit s");
    }

    @Test
    void anExportIsReadAsItIs() throws IOException {
        assertThat(Reading.timed("src,dst,time,kind\n1,2,0,\n2,3,60000,card\n").links())
                .containsExactly("1|2|0|", "2|3|60000|card");
        assertThat(Reading.timed("{\"src\": 1, \"dst\": 2, \"time\": 20}").links())
                .containsExactly("1|2|20|");
    }

    @Test
    void numbersThatAnExportWouldNotHoldNeedTheirUnitUnderItsHeaderToo() {
        assertThatThrownBy(() -> times(List.of("59.999"))).hasMessageContaining("--time-unit s");
        assertThatThrownBy(() -> times(List.of("7", "1706708096", "1706708097")))
                .hasMessageContaining("--time-unit s");
    }

    @Test
    void aGivenUnitIsNeverIgnored() throws IOException {
        assertThat(times(List.of("59.999"), "--time-unit", "s")).containsExactly(59_999L);
        assertThat(times(List.of("59999"), "--time-unit", "ms")).containsExactly(59_999L);
        assertThat(Reading.of("1 2 20\n2 3 40\n", "--time-unit", "s").links())
                .containsExactly("1|2|20000|", "2|3|40000|");
        assertThatThrownBy(() -> Reading.of("src,dst,step\n1,2,20\n", "--time-unit", "s"))
                .hasMessageContaining("Name it with --time");
    }

    @Test
    void aTimeBefore1970IsInvalid() throws IOException {
        assertThat(Reading.timed("src,dst,time\n1,2,1969-12-31\n3,4,1970-01-01\n")
                        .told())
                .contains("line 2: invalid: the time '1969-12-31' is before 1970", "1 accepted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"America/New_York", "Australia/Lord_Howe"})
    void theFastPathAgreesWithTheJdkAcrossClockChanges(String zone) throws IOException {
        Random random = new Random(1);
        List<String> texts = new ArrayList<>();
        List<Long> expected = new ArrayList<>();
        for (String day : List.of("2024-03-10", "2024-04-07", "2024-10-06", "2024-11-03")) {
            for (int i = 0; i < 500; i++) {
                LocalDateTime time =
                        LocalDateTime.parse(day + "T00:00").plusNanos(1_000_000L * random.nextInt(14_400_000));
                texts.add(time.toString());
                expected.add(time.atZone(ZoneId.of(zone)).toInstant().toEpochMilli());
            }
        }

        assertThat(times(texts, "--zone", zone)).isEqualTo(expected);
    }

    private static List<Long> times(List<String> texts, String... options) throws IOException {
        return Reading.timed("src;dst;time\n1;2;" + String.join("\n1;2;", texts), options).links().stream()
                .map(link -> Long.valueOf(link.substring("1|2|".length(), link.length() - 1)))
                .toList();
    }

    private static long millis(String instant) {
        return Instant.parse(instant).toEpochMilli();
    }
}
