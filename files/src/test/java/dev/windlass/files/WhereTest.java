package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.text.CommandFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WhereTest {
    private static final String TABLE = """
            src,dst,time,amount,state,paid
            1,2,2024-03-01T00:30:00+01:00,9.50,ok,True
            3,4,2024-03-01T12:00:00Z,10,OK,False
            5,6,2024-03-02T00:00:00Z,,a = b,
            7,8,2024-03-03T00:00:00Z,n/a,007,TRUE
            9007199254740993,9,2024-03-04T00:00:00Z,1e3,7,false
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            amount < 10                   | 1-2
            amount<=10.0                  | 1-2 3-4
            amount > 10                   | 9007199254740993-9
            amount != 10                  | 1-2 5-6 7-8 9007199254740993-9
            4 == 9.5                      | 1-2
            src > 9007199254740992        | 9007199254740993-9
            state = ok                    | 1-2
            state >= a                    | 1-2 5-6
            state = a = b                 | 5-6
            state = 7                     | 7-8 9007199254740993-9
            state = '007'                 | 7-8
            paid = true                   | 1-2 7-8
            paid <> false                 | 1-2 5-6 7-8
            paid > ""                     | 1-2 3-4 7-8 9007199254740993-9
            time < 2024-03-01             | 1-2
            time = 2024-03-01 12:00       | 3-4
            time <= 1709294400000         | 1-2 3-4
            time <= 1709294400            | 1-2 3-4
            time < 20240302               | 1-2 3-4
            """)
    void valuesCompareAsNumbersTimesOrTexts(String condition, String pairs) throws IOException {
        assertThat(Reading.of(TABLE, "--where", condition).pairs()).isEqualTo(pairs);
        assertThat(Reading.timed(TABLE, "--where", condition).pairs()).isEqualTo(pairs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1709294400", "1709294400000", "2024-03-01T12:00:00Z"})
    void aColumnOfSecondsComparesWithAnySpellingOfATime(String limit) throws IOException {
        String text = "src,dst,time\n1,2,1709294399\n3,4,1709294400\n";

        assertThat(Reading.of(text, "--where", "time >= " + limit).pairs()).isEqualTo("3-4");
    }

    @Test
    void allMustHoldBeforeAnyPrefixAndTheOthersAreSkipped() throws IOException {
        Reading reading = Reading.timed(TABLE, "--where=src < 5", "--where=dst > 2", "--src-prefix=a:");

        assertThat(reading.pairs()).isEqualTo("a:3-4");
        assertThat(reading.told()).contains("6 rows read: 1 accepted, 0 refused, 5 skipped");
    }

    @Test
    void aSkippedRowIsNotJudged() throws IOException {
        String text = "src,dst,time,is_deleted,good\n100,200,5,0,y\n" + "-1,7.0,never,1,n\n".repeat(9);

        assertThat(Reading.timed(text, "--where=good = y").told()).contains("1 accepted, 0 refused");
    }

    @Test
    void aShiftedRowIsRefusedAndNotSkipped() throws IOException {
        assertThat(Reading.of("src,dst,state\n1,2,ok\n3,4,ok\n5,5,6,ok\n", "--where=state = ok")
                        .told())
                .contains("2 accepted, 1 refused");
    }

    @Test
    void decimalCommasAreNumbersWhereCommasSeparateNothing() throws IOException {
        assertThat(Reading.of("src;dst;share\n1;2;0,95\n3;4;0,5\n", "--where=share > 0.9")
                        .pairs())
                .isEqualTo("1-2");
    }

    /** Each case has the values of three rows. The rows that pass are named by their first ids. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            v < 2024-04-01        | 27/03/2024           | 13/04/2024                | 30/01/2024          | 1 5
            v < '2024-04-01'      | 27/03/2024           | 13/04/2024                | 30/01/2024          | 1 5
            v < 01/04/2024        | 27/03/2024           | 13/04/2024                | 30/01/2024          | 1 5
            v < 20240401          | Mar 27, 2024         | Apr 13, 2024              | Jan 30, 2024        | 1 5
            v <= 2024-04-01 12:00 | 2024-04-01T11:00:00Z | 2024-04-01T11:00:00-02:00 | 2024-04-01T12:00:00 | 1 5
            v < 1980-01-01        | 1961-05-17           | 1990-01-01                | 1979-12-31          | 1 5
            v < 2024-04-01        | 1711929599           | 1711929600                | 1700000000          | 1 5
            v < 2024-04-01        | 20240331             | 20240401                  | 20231231            | 1 5
            v > ""                | 2024-03-31           | ``                        | 2023-12-31          | 1 5
            v > 50,5              | 100,25               | 9,25                      | 50,75               | 1 5
            v > 1000              | 1,300.00             | 999.00                    | 1,234,567           | 1 5
            v > 1000              | 1.300,00             | 999,00                    | 1 234,5             | 1 5
            v > '50'              | 100                  | 9                         | 51                  | 1 5
            v != true             | f                    | t                         | F                   | 1 5
            v != true             | 0                    | 1                         | 0.0                 | 1 5
            v = 1                 | True                 | false                     | true                | 1 5
            v = F                 | F                    | N                         | F                   | 1 5
            v != 0000-00-00       | 2024-03-31           | 0000-00-00                | 2023-12-31          | 1 5
            v = yes               | Y                    | N                         | y                   | 1 5
            v != unknown          | 17                   | unknown                   | 18                  | 1 5
            v < 10:00             | 09:30                | 10:15                     | 00:01               | 1 5
            """)
    void aLimitIsReadAsWhatItsColumnHolds(String condition, String first, String second, String third, String passing)
            throws IOException {
        assertThat(Reading.of(tableWith(first, second, third), "--where", condition)
                        .pairs()
                        .replaceAll("-[0-9]", ""))
                .isEqualTo(passing);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            v > 10,000     | 9          | 20000      | 3          | holds numbers
            v > 100        | 9          | 1,300      | 3          | line 3 has '1,300'
            v > 100        | 9,50       | 1.300      | 3,25       | line 3 has '1.300'
            v > 100        | 9          | EUR 200    | 3          | line 3 has 'EUR 200'
            v > 100        | 2.500.000  | 12.500     | 3          | line 3 has '12.500'
            v > 10.000     | 950,00     | 12.500,00  | 3,00       | holds numbers
            v > high       | 9          | 20000      | 3          | holds numbers
            v > 100        | $9.00      | $200.00    | $3.00      | cannot be compared
            v < last week  | 2024-03-01 | 2024-03-02 | 2024-03-03 | about the time
            v < 2024-04-01 | 01/03/2024 | 02/03/2024 | 03/03/2024 | --date-order
            v < 2024-04-01 | March      | April      | May        | cannot be compared
            v < 10:00      | 9:30       | 10:15      | 0:01       | in quotes
            v != true      | live       | test       | live       | cannot be compared
            v != declined  | PAID       | DECLINED   | PAID       | 'DECLINED'
            """)
    void aLimitThatDoesNotFitItsColumnStops(String condition, String first, String second, String third, String cause) {
        assertThatThrownBy(() -> Reading.of(tableWith(first, second, third), "--where", condition))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContainingAll("--where", cause);
    }

    @Test
    void aValueThatNoRowHasOrThatSomeSpellOtherwiseIsReported() throws IOException {
        assertThat(Reading.of(TABLE, "--where=state != declined").told())
                .contains("--where 'state != declined' leaves out no row");
        assertThat(Reading.of(TABLE, "--where=state != ok").told()).contains("'OK'");
    }

    @Test
    void aRowThatOneConditionLeavesOutNeedNotFitAnother() throws IOException {
        String text = "src,dst,event,value\n1,2,pay,200\n3,4,login,10.0.0.1\n";

        assertThat(Reading.of(text, "--where=value > 100", "--where=event = pay")
                        .pairs())
                .isEqualTo("1-2");
    }

    private static String tableWith(String first, String second, String third) {
        return "src;dst;time;v\n1;2;2024-01-05T09:00:00Z;%s\n3;4;2024-01-05T09:00:00Z;%s\n5;6;2024-01-05T09:00:00Z;%s\n"
                .formatted(first, second, third);
    }

    @Test
    void aConditionThatMayBeAMistakeIsReported() throws IOException {
        assertThat(Reading.of(TABLE, "--where=amount > 0").told())
                .contains("cannot be compared with 1 values, such as 'n/a'");
        assertThat(Reading.of(TABLE, "--where=state = fine").told()).contains("No row meets --where 'state = fine'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            amont > 1                 | 'amont' is not a column
            time > yesterday          | about the time
            amount                    | not of the form
            amount !=                 | has no value
            amount => 5               | more than one comparison
            state = ok and amount > 1 | more than one comparison
            """)
    void aBadConditionStops(String condition, String cause) {
        assertThatThrownBy(() -> Reading.of(TABLE, "--where", condition)).hasMessageContaining(cause);
    }

    @Test
    void aKeyOfJsonLinesMayFirstComeLateButMustCome() throws IOException {
        String text =
                "{\"src\": 1, \"dst\": 2}\n".repeat(Sample.MAX_ROWS + 5) + "{\"src\": 3, \"dst\": 4, \"risk\": 7}\n";

        assertThat(Reading.of(text, "--where=risk > 5").pairs()).isEqualTo("3-4");
        assertThatThrownBy(() -> Reading.of(text, "--where=rsik != 5"))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining("'rsik' is not a column of any row");
    }
}
