package dev.windlass.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that look sound, and whose plainest reading gives wrong rings or wrong times. */
class MisreadFilesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.001",
                "12.345.678",
                "1.234.567.890",
                "1.001,00",
                "1'001",
                "1\u2019001",
                "1 001",
                "1\u2009001",
                "12,34,567",
                "$1,001.00",
                "1.001,00 \u20ac"
            })
    void anIdWithAnyGroupingOfItsDigitsStopsTheFile(String id) throws IOException {
        String text = "src;dst\n1;2\n" + id + ";2";

        assertThatThrownBy(() -> Reading.of(text)).hasMessageContainingAll("line 3", "reformatted", "--literal-ids");
        assertThat(Reading.of(text, "--literal-ids").pairs()).endsWith(id + "-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"192.168.100.200", "10.100.100.255", "123.456.789-09", "$ann1", "1.2.3", "2001:db8:1::"})
    void anAddressIsNoGroupedNumber(String id) throws IOException {
        assertThat(Reading.of("src;dst\n" + id + ";2").pairs()).isEqualTo(id + "-2");
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "32, 8", "5, 100", "3000, 1"})
    void aRowThatMayBeShiftedIsRefusedWhateverTheOtherRowsShow(int sound, int shifted) throws IOException {
        String text =
                "company,src,dst,note" + "\nAcme,a1,c1,checked".repeat(sound) + "\nFirm, Inc,a2,c2,".repeat(shifted);

        Reading reading = Reading.of(text);

        assertThat(reading.links()).hasSize(sound);
        assertThat(reading.told()).contains("5 values where the table has 4", "--padded-rows");
        assertThat(Reading.of(text, "--padded-rows").links()).hasSize(sound + shifted);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "src,dst/1,2,/2,3,",
                "src,dst,note,/1,2,x,/2,3,y,",
                "src,dst,time,kind/1,2,1700000000,card,/2,3,1700000001,card,",
                "src,dst,time,amount/1,2,2024-01-01,5,/2,3,2024-01-01,7,,"
            })
    void aPaddedRowThatCannotBeShiftedNeedsNoOption(String lines) throws IOException {
        assertThat(Reading.of(lines.replace('/', '\n')).pairs()).isEqualTo("1-2 2-3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            source_dataset_l | unique_id_l  | source_dataset_r | unique_id_r
            left_source      | left_id      | right_source     | right_id
            table1           | id1          | table2           | id2
            From Bank        | From Account | To Bank          | To Account
            source_system    | src          | target_system    | dst
            register_a       | rec_a        | register_b       | rec_b
            """)
    void theIdsOfTwoDatasetsAreNotTakenForOne(String left, String src, String right, String dst) throws IOException {
        // The two numberings meet only after the sample.
        String text = IntStream.rangeClosed(1, 5_000)
                .mapToObj(id -> "crm," + id + ",billing," + (9_000 - id))
                .collect(joining("\n", String.join(",", left, src, right, dst) + "\n", ""));

        assertThatThrownBy(() -> Reading.of(text, "--src", src, "--dst", dst))
                .hasMessageContainingAll("two kinds of id", "--src-prefix");
        assertThat(Reading.of(text, "--src", src, "--dst", dst, "--src-prefix", "crm:")
                        .links())
                .hasSize(5_000);
        assertThat(Reading.of(text.replace("billing", "crm"), "--src", src, "--dst", dst)
                        .links())
                .hasSize(5_000);
    }

    /** Counts from 2001, from 1960, from 1900 and from the year 1, and a spreadsheet's day. */
    @ParameterizedTest
    @ValueSource(strings = {"732209445", "732209445000", "3919505445", "3919505445000", "638461134450000000", "45366"})
    void aNumberThatGivesAnUnlikelyDateNeedsItsUnit(String time) throws IOException {
        for (String text : new String[] {
            "src,dst,time\n1,2," + time,
            "src,dst,time,kind\n1,2," + time + ",card",
            "{\"src\": 1, \"dst\": 2, \"time\": " + time + "}"
        }) {
            assertThatThrownBy(() -> Reading.timed(text)).hasMessageContainingAll(time, "--time-unit");
            assertThat(Reading.timed(text, "--time-unit", "ms").links().getFirst())
                    .startsWith("1|2|" + time + "|");
            assertThat(Reading.of(text).pairs()).isEqualTo("1-2");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "__deleted, false, true",
        "__op, c, d",
        "_change_type, update_postimage, update_preimage",
        "_change_type, insert, delete",
        "METADATA$ACTION, INSERT, DELETE",
        "_fivetran_deleted, FALSE, TRUE",
        "_ab_cdc_deleted_at, '', 2024-03-15T10:00:00Z",
        "deleted_at, NULL, 2024-03-15",
        "is_deleted, 0, 1",
        "__$operation, 2, 1",
        "op_type, I, D",
        "type, insert, delete"
    })
    void aRowThatAFeedMarksAsDeletedAddsNoLink(String name, String kept, String deleted) throws IOException {
        String text = "src,dst,%s\n1,2,%s\n2,3,%s".formatted(name, kept, deleted);
        String late = "{\"src\": 1, \"dst\": 2}\n".repeat(3_000)
                + "{\"src\": 2, \"dst\": 3, \"%s\": \"%s\"}".formatted(name, deleted);

        assertThat(Reading.of(text).pairs()).isEqualTo("1-2");
        assertThat(Reading.of(text).told()).contains("line 3: invalid: " + name, "--op none");
        assertThat(Reading.of(text, "--op", "none").pairs()).isEqualTo("1-2 2-3");
        assertThat(Reading.of(late).links()).hasSize(3_000);
        assertThat(Reading.of(late, "--op", "none").links()).hasSize(3_001);
    }

    @Test
    void aSignAfterTheSampleStopsAFileWhoseOnesWereTakenForFlags() throws IOException {
        String rows = "1,2,1\n".repeat(100_000) + "2,3,-1\n";

        assertThatThrownBy(() -> Reading.of("src,dst,diff\n" + rows, "--op", "diff"))
                .hasMessageContaining("mz_diff for 1 and -1");
        assertThat(Reading.of("src,dst,mz_diff\n" + rows).links()).hasSize(100_000);
    }

    @Test
    void aMarkCountsInAFeedsOwnObjectAndInNoOther() throws IOException {
        Reading reading = Reading.of("""
                {"src": 1, "dst": 2, "device": {"is_deleted": true}, "sender_deleted": true, "type": "D"}
                {"src": 2, "dst": 3, "_meta": {"source": {"db": 1}, "op": "d"}}
                {"src": 3, "dst": 4, "source_metadata": {"is_deleted": false}}
                """);

        assertThat(reading.pairs()).isEqualTo("1-2 3-4");
    }
}
