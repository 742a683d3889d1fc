package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests files in which a column or a cell shows that a row is not simply one link, such as a non-match or a list of ids. */
class MeaningOfRowsTest {
    private static final String[] FIRST_TWO = {"--src=1", "--dst=2", "--header"};

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id1,id2                 | is_match             | True  | False     | = true
            src,dst                 | matched              | yes   | no        | = yes
            unique_id_l,unique_id_r | clerical_match_score | 1.0   | 0.0       | >= 0.5
            unique_id_l,unique_id_r | match_weight         | 0.2   | -3.1      | >= 0
            id_a,id_b               | similarity           | 93    | 12        | >= 50
            ltable_id,rtable_id     | label                | 1     | 0         | >= 0.5
            qid1,qid2               | is_duplicate         | 1     | 0         | >= 0.5
            src,dst                 | kind                 | same  | Different | = same
            src,dst                 | result               | ok    | UNMATCHED | = ok
            src,dst                 | review_status        | match | non-match | = match
            """)
    void aPairThatIsNoMatchStopsTheFileUntilTheUserChooses(
            String ends, String column, String yes, String no, String test) throws IOException {
        String matches = ends + "," + column + "\n" + ("10,20," + yes + "\n").repeat(Sample.MAX_ROWS + 1);
        String text = matches + "30,40," + no + "\n";

        assertThatThrownBy(() -> Reading.of(text, FIRST_TWO)).hasMessageContainingAll(column, no, "--where");
        assertThat(Reading.of(matches, FIRST_TWO).links()).hasSize(Sample.MAX_ROWS + 1);
        assertThat(Reading.of(text, "--src=1", "--dst=2", "--where", column + test)
                        .links())
                .hasSize(Sample.MAX_ROWS + 1);
        assertThat(Reading.of(text, "--src=1", "--dst=2", "--op=none").pairs()).endsWith("30-40");
    }

    @Test
    void aConditionOnOneScoreDrawsTheLineForAllButOneOnAnotherColumnDoesNot() throws IOException {
        String text = "id_l,id_r,match_weight,match_probability,status\n1,2,-1,0.33,new\n3,4,-9,0.01,new\n";

        assertThat(Reading.of(text, "--where=match_probability > 0.3").pairs()).isEqualTo("1-2");
        assertThatThrownBy(() -> Reading.of(text, "--where=status = new")).hasMessageContaining("match_weight");
    }

    @ParameterizedTest
    @CsvSource({
        "is_fraud,0",
        "label,0",
        "cvv_match,false",
        "avs_result,no_match",
        "status,rejected",
        "score,0.1",
        "link_type,0"
    })
    void whatIsSaidOfAPaymentLeavesItALink(String column, String value) throws IOException {
        assertThat(Reading.of("payer_id,payee_id," + column + "\n1,2," + value + "\n")
                        .pairs())
                .isEqualTo("1-2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            device     ! ['d1', 'd2']
            device     ! ['d1']
            device     ! [""d1"",""d2""]
            device     ! [11 12]
            device     ! [d1, d2]
            device     ! {d1,d2}
            device     ! d0|d2
            device_ids ! d1;d2
            """)
    void aListOfIdsIsNotOneId(String column, String list) throws IOException {
        String text = "user," + column + "\nu0,d0\nu1,\"" + list + "\"\n";

        assertThatThrownBy(() -> Reading.of(text, FIRST_TWO)).hasMessageContainingAll("line 3", "a list of ids");
        assertThat(Reading.of(text, "--src=1", "--dst=2", "--header", "--literal-ids")
                        .links())
                .hasSize(2);
    }

    @Test
    void aListBelowTheFirstRowsStopsToo() {
        String text = "src,dst\n" + "u0,d0\n".repeat(Sample.MAX_ROWS + 1) + "u1,\"['d1', 'd2']\"\n";

        assertThatThrownBy(() -> Reading.of(text)).hasMessageContaining("a list of ids");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            [2001:db8::1]
            [deleted user]
            {123e4567-e89b-12d3-a456-426614174000}
            {""bank"": 1, ""number"": 2}
            (0, 1)
            Smith, John
            eu7|4711
            """)
    void anIdOfSeveralPartsIsOneId(String id) throws IOException {
        assertThat(Reading.of("src,dst\nu0,d0\nu1,\"" + id + "\"\n").links()).hasSize(2);
    }
}
