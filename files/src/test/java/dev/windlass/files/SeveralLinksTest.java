package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --link} makes all links of a table of payments. */
class SeveralLinksTest {
    private static final String[] OPTIONS = {
        "--link=payer,payee,transfer",
        "--link=payer,card,card",
        "--link=payer,device",
        "--id-prefix=card=c:",
        "--id-prefix=device=d:"
    };
    private static final String HEADER = "id,payer,payee,card,device,type,time\n";

    @ParameterizedTest
    @ValueSource(strings = {"address_id", "browser", "fingerprint_no", "shop_id", "account_id"})
    void columnsThatAreNotPlainlyOneKindMustNotOverlap(String column) throws IOException {
        String text = "customer_id,%s\n1,2\n2,3\n".formatted(column);
        String link = "--link=customer_id," + column;

        assertThatThrownBy(() -> Reading.of(text, link)).hasMessageContaining("may be two kinds of id");
        assertThat(Reading.of(text, link, "--id-prefix=customer_id=", "--id-prefix=" + column + "=")
                        .pairs())
                .isEqualTo("1-2 2-3");
    }

    @Test
    void aRowGivesEachLinkOfWhichItHasBothEnds() throws IOException {
        Reading reading = Reading.timed(HEADER + """
                p1,1,2,1,1,sale,1700000000
                p2,2,,7,,sale,1700000001
                p3,,1,8,9,sale,
                """, OPTIONS);

        assertThat(reading.links())
                .containsExactly(
                        "1|2|1700000000000|transfer",
                        "1|c:1|1700000000000|card",
                        "1|d:1|1700000000000|",
                        "2|c:7|1700000001000|card");
        assertThat(reading.told()).contains("4 rows read: 4 accepted, 0 refused, 2 skipped");
    }

    @Test
    void aRefusedLinkCostsItsRowNoOther() throws IOException {
        String text = HEADER + "p1,1,2,NULL,5,sale,1700000000\np2,3,4,5,6,delete,1700000000\n";
        Reading reading = Reading.timed(text, OPTIONS);

        assertThat(reading.pairs()).isEqualTo("1-2 1-d:5");
        assertThat(reading.told())
                .contains(
                        "line 2: invalid: between 'payer' and 'card', 'NULL' is a placeholder",
                        "line 3: invalid: type is 'delete'")
                .contains("2 accepted, 2 refused");
        assertThat(Reading.timed(text, "--link=payer,card", "--missing-id=NULL", "--op=none")
                        .told())
                .contains("1 accepted, 0 refused");
    }

    @Test
    void jsonLinesMayLeaveOutAKeyForLong() throws IOException {
        String text = "{\"payer\": 1, \"payee\": 2, \"card\": null}\n".repeat(Sample.MAX_ROWS + 5)
                + "{\"payer\": 3, \"device\": 4}\n";

        assertThat(Reading.of(text, OPTIONS).pairs()).endsWith("1-2 3-d:4");
    }

    @Test
    void columnsOfPartiesAreOneKind() throws IOException {
        assertThat(Reading.of("user_id,friend_id,sponsor\n1,2,3\n2,3,1\n", "--link=user_id,friend_id", "--link=1,3")
                        .pairs())
                .isEqualTo("1-2 1-3 2-3 2-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            --link=payer,card                                        | two kinds of id
            --link=payer,card --link=payer,device --id-prefix=payer=u | 'card' and 'device' may be two kinds
            --link=payer,crad                                        | 'crad' is not a column
            --link=payer                                             | FIELD,FIELD
            --link=payer,payee --src=payer                           | takes the place
            --link=payer,payee --dst-prefix=p                        | --id-prefix
            --link=payer,payee --id-prefix=card=c:                   | names no column of accounts
            --link=payer,time --time=time                            | already taken
            """)
    void aMistakeStops(String options, String cause) {
        assertThatThrownBy(() -> Reading.timed(HEADER + "p1,1,2,1,1,sale,1700000000\n", options.split(" ", -1)))
                .hasMessageContaining(cause);
    }

    @Test
    void aPrefixedIdIsNotTakenForTheKindThatARowLeavesOut() throws IOException {
        assertThat(Reading.timed("src,dst,time,kind\n1,2,5,card\n3,4,5\n", "--src-prefix=u:")
                        .links())
                .containsExactly("u:1|2|5|card", "u:3|4|5|");
    }
}
