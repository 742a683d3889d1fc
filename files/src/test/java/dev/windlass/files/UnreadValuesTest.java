package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value or a row that bears on the links is read, or the user is told. It never passes for an empty one. */
class UnreadValuesTest {
    private static final String PLAIN = "{\"src\": 1, \"dst\": 2}\n";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "v": ["a", "b"]      | --link=src,v    | list or an object
            "v": {"$oid": "a"}   | --link=src,v    | list or an object
            "v": {"S": "no"}     | --where=v != no | list or an object
            "v": {"S": "delete"} | --op=v          | list or an object
            "v": "a", "V": "b"   | --link=src,V    | two spellings
            """)
    void aJsonValueThatIsNeededAndCannotBeReadStops(String field, String option, String cause) throws IOException {
        String text = "{\"src\": 1, \"dst\": 2, \"v\": \"x\"}\n{\"src\": 3, \"dst\": 4, " + field + "}\n";

        assertStops(text, option, "line 2", "'v'", cause);
        assertThat(Reading.of(text, "--src=src", "--dst=dst").pairs()).isEqualTo("1-2 3-4");
    }

    @Test
    void aWrappedVerdictIsNotTakenForNone() {
        assertStops("{\"src\": 1, \"dst\": 2, \"is_match\": {\"boolean\": false}}\n", "--src=src", "'is_match'");
    }

    @Test
    void anEmptyListIsNoValue() throws IOException {
        assertThat(Reading.of("{\"src\": 1, \"dst\": 2, \"v\": []}\n", "--link=src,dst", "--link=src,v")
                        .pairs())
                .isEqualTo("1-2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "deleted_at": {"$date": "2024-03-02T00:00:00Z"}                | true
            "deleted_at": {"$date": {"$numberLong": "1709337600000"}}      | true
            "deleted_at": [2024, 3, 2]                                     | true
            "is_deleted": {"BOOL": true}                                   | true
            "op": {"string": "d"}                                          | true
            "deleted_at": {"_nanoseconds": 0, "_seconds": 1709337600}      | true
            "deleted_at": {"Valid": true, "Time": "2024-03-02T00:00:00Z"}  | true
            "deleted_at": {"$date": {"$numberLong": "-62135596800000"}}    | false
            "is_deleted": {"NULL": true}                                   | false
            "is_deleted": {"Bool": false, "Valid": true}                   | false
            "deleted_at": {"Time": "0001-01-01T00:00:00Z", "Valid": false} | false
            "event": {"id": [1, {}], "note": "deleted"}                    | false
            "deleted_at": {}                                               | false
            """)
    void aMarkOfDeletionMayBeWrapped(String field, boolean isDeleted) throws IOException {
        assertThat(Reading.of(PLAIN + "{\"src\": 3, " + field + ", \"dst\": 4}\n")
                        .pairs())
                .isEqualTo(isDeleted ? "1-2" : "1-2 3-4");
    }

    @Test
    void aVerdictThatTheFirstRowsLackStillCounts() throws IOException {
        String text = PLAIN.repeat(Sample.MAX_ROWS + 1) + "{\"src\": 3, \"dst\": 4, \"is_match\": true}\n";
        String withNonMatch = text + "{\"src\": 5, \"dst\": 6, \"is_match\": false}\n";

        assertThat(Reading.of(text).pairs()).endsWith("3-4");
        assertStops(withNonMatch, "--src=src", "'false' in 'is_match'");
        assertThat(Reading.of(withNonMatch, "--where=is_match != false").pairs())
                .endsWith("3-4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--where=from != 7", "--op=from"})
    void aNestedColumnOfParquetCannotChooseRows(String option) throws IOException {
        byte[] file = Files.readAllBytes(Path.of("src/test/resources/parquet/nested-ends.parquet"));

        assertThatThrownBy(() -> Reading.of(file, "--src=1", "--dst=2", option))
                .hasMessageContaining("'from' is nested");
    }

    @Test
    void aNestedMarkOfDeletionInParquetStops() throws IOException {
        byte[] file = Files.readAllBytes(Path.of("src/test/resources/parquet/nested-mark.parquet"));

        assertThatThrownBy(() -> Reading.of(file)).hasMessageContaining("'deleted_at' is nested");
        assertThat(Reading.of(file, "--op=none").links()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bits", "fixed-bits"})
    void aFlagInParquetMayBeOneByte(String name) throws IOException {
        byte[] file = Files.readAllBytes(Path.of("src/test/resources/parquet/" + name + ".parquet"));

        assertThatThrownBy(() -> Reading.of(file)).hasMessageContainingAll("'is_match'", "no match");
        String hex = name.equals("bits") ? "--hex=is_match" : "--src=src";
        assertThat(Reading.of(file, hex, "--where=is_match >= 1").pairs()).isEqualTo("1-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0,\1", "00,01", "0x00,0x01"})
    void soMayAFlagInText(String noAndYes) throws IOException {
        String[] flags = noAndYes.split(",", -1);
        String rows = "1,2," + flags[0] + "\n3,4," + flags[1] + "\n";

        assertThat(Reading.of("src,dst,is_deleted\n" + rows).pairs()).isEqualTo("1-2");
        assertStops("src,dst,is_match\n" + rows, "--src=src", "line 2", "no match");
    }

    @Test
    void aNameThatTwoColumnsHaveChoosesNeither() throws IOException {
        String text = "id,id,card\ns1,u1,c1\n";

        assertStops(text, "--src=id", "two columns", "1 and 2");
        assertThat(Reading.of(text, "--src=2", "--dst=card").pairs()).isEqualTo("u1-c1");
    }

    @Test
    void aRowThatLooksLikeACommentOrLiesBetweenQuotesNeedNotLookLikeTheOthers() {
        String rows = "order\temail\tcard\tnote\n"
                + IntStream.range(0, 30)
                        .mapToObj(n -> "W%1$d\tuser%1$d@example.org\tc%1$d\tok\n".formatted(n))
                        .collect(Collectors.joining());

        assertStops(rows + "#2001\tann@example.org\tc7\tok\n", "--link=email,card", "--no-comments");
        assertStops(rows + "#2001 refund\tann@example.org\tc7\tok\n", "--link=email,card", "--no-comments");
        assertStops(
                rows + "W40\tann@example.org\tc7\t\"urgent\nW41\tbob@example.org\tc7\tscreen 15\"\n",
                "--link=email,card",
                "--no-quotes");
        String strays = "W40\tann@example.org\tc7\t\"urgent\n\nW41\tbob@example.org\tc7\tscreen 15\"\n";
        assertStops(rows + strays, "--link=email,card", "--no-quotes");
        assertStops((rows + strays).replace("\n\n", "\n").replace('\t', ','), "--link=email,card", "--no-quotes");
    }

    private static void assertStops(String text, String option, String... causes) {
        assertThatThrownBy(() -> Reading.of(text, option))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContainingAll(causes);
    }
}
