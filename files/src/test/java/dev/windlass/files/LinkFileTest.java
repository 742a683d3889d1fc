package dev.windlass.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.windlass.files.export.LinksCsv;
import dev.windlass.text.CommandFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkFileTest {
    private static final String ROWS = "1,2,1700000000\ncard#1,007,1700000060\n3,1,1700000120\n";
    private static final String CLEAN = "src,dst,time\n" + ROWS;
    private static final List<String> LINKS =
            List.of("1|2|1700000000000|", "card#1|007|1700000060000|", "3|1|1700000120000|");

    static Stream<Arguments> sameLinks() {
        return Stream.of(
                argumentSet("clean", CLEAN),
                argumentSet("no header", ROWS),
                argumentSet("semicolons", CLEAN.replace(',', ';')),
                argumentSet("tabs", ROWS.replace(',', '\t')),
                argumentSet("pipes", ROWS.replace(',', '|')),
                argumentSet("aligned with spaces", ROWS.replace(",", "   ").indent(2)),
                argumentSet("a space after each comma", CLEAN.replace(",", ", ")),
                argumentSet("BOM and CRLF", "\ufeff" + CLEAN.replace("\n", "\r\n")),
                argumentSet("CR and no last line end", CLEAN.replace('\n', '\r').strip()),
                argumentSet("quotes", CLEAN.replaceAll("[^,\n]+", "\"$0\"")),
                argumentSet(
                        "quotes and tabs", CLEAN.replaceAll("[^,\n]+", "\"$0\"").replace(',', '\t')),
                argumentSet(
                        "quotes and spaces",
                        CLEAN.replaceAll("[^,\n]+", "\"$0\"").replace(',', ' ')),
                argumentSet("comments", "# it's \"ours\n% too\n" + CLEAN + "  # end\n// really\n"),
                argumentSet("a code fence", "```csv\n" + CLEAN + "```\n"),
                argumentSet("blank rows", "\n" + CLEAN.replace("\n", "\n  \n,,\n")),
                argumentSet("a title", "Links of May, 2024\nExported,2024-06-01\n\n" + CLEAN),
                argumentSet("a title and no header", "My links\n" + ROWS),
                argumentSet("Excel's separator line", "sep=;\n" + CLEAN.replace(',', ';')),
                argumentSet(
                        "that line and no header",
                        "sep=;\n" + ROWS.replace(',', ';').replace("\n", ",0\n")),
                argumentSet("psql's table", """
                          src   | dst |    time
                        --------+-----+------------
                         1      | 2   | 1700000000
                         card#1 | 007 | 1700000060
                         3      | 1   | 1700000120
                        (3 rows)
                        """),
                argumentSet(
                        "an empty last cell", ROWS.replaceFirst("\n", ",9\n").replaceAll("(?m)0$", "0,")),
                argumentSet("an empty last name", "src,dst,time,\n" + ROWS.replace("\n", ",memo\n")),
                argumentSet("the time of day in its own column", """
                        Time,Date,From,To
                        22:13:20,2023-11-14,1,2
                        10:14:20 PM,2023-11-14,card#1,007
                        22:15:20,11/14/23,3,1
                        """),
                argumentSet("other names", "From Account,To_Account,TimeStamp\n" + ROWS),
                argumentSet("names of things", "account_a,account_b,seen_at\n" + ROWS),
                argumentSet("unknown names", "foo1,foo2,time\n" + ROWS),
                argumentSet("another order", CLEAN.replaceAll("(.*),(.*),(.*)", "$3,x,$2,$1")),
                argumentSet("a header in a comment", "# " + CLEAN.replaceAll("(.*),(.*),(.*)", "$3\t$2\t$1")),
                argumentSet("a rating before the time", ROWS.replaceAll("(.*),(.*)", "$1,-10,$2.0")),
                argumentSet("a separator at the end", CLEAN.replace("\n", ",\n")),
                argumentSet("two files joined", CLEAN.replace("3,1,", "\ufeffsrc,dst,time\n3,1,")),
                argumentSet("decimal commas", ROWS.replace(',', ';').replace("\n", ",0\n")),
                argumentSet(
                        "dates that a space cuts in two",
                        "1 2 2023-11-14 22:13:20\ncard#1 007 2023-11-14 22:14:20\n3 1 2023-11-14 22:15:20\n"),
                argumentSet("JSON lines", """
                        {"src": 1, "dst": "2", "time": 1700000000, "more": {"src": 9}}

                        {"Time": 1700000060, "SRC": "card#1", "dst": "007", "kind": null}
                        {"src": 3, "dst": 1, "time": "2023-11-14T22:15:20Z"}
                        """));
    }

    @ParameterizedTest
    @MethodSource
    void sameLinks(String text) throws IOException {
        Reading reading = Reading.of(text);

        assertThat(reading.links()).isEqualTo(LINKS);
        assertThat(reading.told()).contains("3 accepted, 0 refused").doesNotContain("warning");
        assertThat(Reading.timed(text).links()).isEqualTo(LINKS);
    }

    static Stream<Arguments> stopsWithTheCause() {
        return Stream.of(
                argumentSet("empty", "", "empty"),
                argumentSet(
                        "one column", "1\n2\n", "1 column, and a link needs 2. See --separator. The first row is '1'"),
                argumentSet("no src", "dst,time\n1,5\n", "--src and --dst"),
                argumentSet("too many unknown names", "p,q,r,time\n1,2,3,4\n", "The columns are 'p', 'q', 'r', 'time'"),
                argumentSet("two times", "src,dst,ts,date\n1,2,3,4\n", "'ts' or 'date'. Choose one with --time"),
                argumentSet("two separators", "a;b,c\nd;e,f\n", "--separator comma or --separator semicolon"),
                argumentSet("header or link", "ann,bob\n1,2\n", "line 1, 'ann,bob', could be a header or a link"),
                argumentSet("an open quote", CLEAN + "\"4,5,6\n7,8,9\n", "line 5 has a quote"),
                argumentSet("a JSON array", "[\n{\"src\": 1}\n]", "jq -c"),
                argumentSet("binary", "PK\3\4\0\0\0\0\0\0", "not text"),
                argumentSet(
                        "nothing but refusals", "src,dst,time\n" + "1,2,x\n".repeat(500), "none of its first rows"));
    }

    @ParameterizedTest
    @MethodSource
    void stopsWithTheCause(String text, String message) {
        assertThatThrownBy(() -> Reading.forAJob(text))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(message);
    }

    @Test
    void idsThatResembleNamesAreNotTakenForAHeader() throws IOException {
        assertThat(Reading.of("a,b\nb,c\n").links()).containsExactly("a|b|0|", "b|c|0|");
        assertThat(Reading.of("user1,user2\nuser3,user4\n").links()).hasSize(2);
        assertThat(Reading.of("{A-1},{B-2}\n%41,/x\n").links()).containsExactly("{A-1}|{B-2}|0|", "%41|/x|0|");
        assertThat(Reading.of("account,device\nann,phone\n").links()).containsExactly("ann|phone|0|");
    }

    @Test
    void optionsSettleWhatIsAmbiguous() throws IOException {
        assertThat(Reading.of("ann,bob\n1,2\n", "--header").links()).containsExactly("1|2|0|");
        assertThat(Reading.of("ann,bob\n1,2\n", "--no-header").links()).hasSize(2);
        assertThat(Reading.of("a;b,c\n", "--separator", "semicolon").links()).containsExactly("a|b,c|0|");
        assertThat(Reading.of("Title\np,Q,r,s\n1,2,3,4\n", "--src", "q", "--dst", "1", "--time", "s")
                        .links())
                .containsExactly("2|1|4000|");
        assertThatThrownBy(() -> Reading.of(CLEAN, "--time", "9")).hasMessageContaining("--time '9' is not a column");
    }

    @Test
    void rowsAddUpAndEachRefusalHasItsLine() throws IOException {
        Reading reading = Reading.timed("src,dst,time\n\"a\nb\",2,5\n# note\n1,,5\n1,,6\n1,234,5,6\n1,2,soon\n"
                + "x".repeat(129) + ",2,5\n\n3,4,7\n");

        assertThat(reading.links()).containsExactly("a\nb|2|5|", "3|4|7|");
        assertThat(reading.told())
                .containsSubsequence(
                        "lines 5-6: invalid: dst",
                        "line 7: invalid: it has 4 values",
                        "line 8: invalid: the time 'soon'",
                        "line 9: invalid: src",
                        "10 rows read: 2 accepted, 5 refused (5 invalid), 3 skipped");
    }

    /** Most line ends are inside quotes, so sections often begin in the middle of a row. */
    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void aFileOfManySectionsIsReadAsOne(String end) throws IOException {
        Random random = new Random(end.hashCode());
        StringBuilder text = new StringBuilder("src,dst,time,memo" + end);
        List<String> links = new ArrayList<>();
        List<String> refusals = new ArrayList<>();
        for (int row = 0, line = 2; text.length() < 12 * TextInput.SECTION_CHARS; row++, line++) {
            boolean refused = random.nextInt(500) == 0;
            if (refused) {
                refusals.add("line " + line + ": invalid: the time 'x" + row + "'");
            } else {
                links.add(row + "|b|5|");
            }
            int memoLines = text.length() > 8 * TextInput.SECTION_CHARS ? 0 : row == 999 ? 70_000 : random.nextInt(9);
            String memo = memoLines == 0 ? "" : '"' + ("8,9,5" + end).repeat(memoLines) + '"';
            text.append(row + ",b," + (refused ? "x" + row : "5") + "," + memo + end);
            line += memoLines;
        }

        Reading reading = Reading.timed(text.toString(), "--time-unit", "ms");

        assertThat(reading.links()).isEqualTo(links);
        assertThat(reading.told())
                .containsSubsequence(refusals)
                .contains("%d rows read: %d accepted".formatted(1 + links.size() + refusals.size(), links.size()));
    }

    @Test
    void aQuoteThatIsNeverClosedIsFoundInAnySection() {
        String rows = "1,2\n".repeat(100_000);

        assertThatThrownBy(() -> Reading.of(rows + "\"" + rows)).hasMessageContaining("line 100001 has a quote");
        assertThatThrownBy(() -> Reading.of(rows + "\"" + rows.repeat(5)))
                .hasMessageContaining("line 100001 has a quote");
    }

    @Test
    void aBadJsonLineIsRefusedAlone() throws IOException {
        Reading reading = Reading.of("""
                {"src": 9223372036854775807, "dst": 2, "time": 5, "kind": "card"}
                {"src": 1, "dst":
                {"src": "\\ud800", "dst": 2, "time": 5}
                {}
                {"src": 1, "dst": 2, "time": 5} {"src": 3, "dst": 4, "time": 5}
                """);

        assertThat(reading.links()).containsExactly("9223372036854775807|2|5|card");
        assertThat(reading.told()).contains("line 2: invalid: it is not valid JSON", "4 refused");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NULL",
                "None",
                "nan",
                "NaT",
                "NA",
                "n/a",
                "#N/A",
                "#REF!",
                "\\N",
                "\\\\N",
                "undefined",
                "<nil>",
                "(blank)",
                "[object Object]",
                "-",
                "?",
                "\" \"",
                "card:null",
                "card:",
                "false",
                "00000000-0000-0000-0000-000000000000",
                "0x0000000000000000000000000000000000000000",
                "0.0.0.0",
                "card:9\0",
                "7\u200b",
                "7 # seen twice"
            })
    void aPlaceholderJoinsNoAccountsUnlessItIsAllowed(String id) throws IOException {
        String text = "src,dst\n1,2\n3,%1$s\n%1$s,4\n".formatted(id.startsWith("#R") ? '"' + id + '"' : id);

        Reading reading = Reading.of(text, "--dst-prefix", "d");

        assertThat(reading.pairs()).isEqualTo("1-d2");
        assertThat(reading.told()).contains("lines 3-4: invalid", "--allow-id", "2 refused");
        assertThat(Reading.of(text, "--literal-ids", "--no-comments").links()).hasSize(3);
    }

    @Test
    void anAllowedIdAllowsNoOther() throws IOException {
        assertThat(Reading.of("src,dst\nNA,ZA\nNULL,ZA\n", "--allow-id", "NA").pairs())
                .isEqualTo("NA-ZA");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-1", "000", "Nancy", "nullah", "12e45678", "1.5", "10.0.0.0", "a.b@c.d", "\u674e"})
    void anIdThatOnlyResemblesAnAccidentIsKept(String id) throws IOException {
        assertThat(Reading.of("src,dst\n1," + id).pairs()).isEqualTo("1-" + id);
    }

    @Test
    void aPrefixHidesNoEmptyOrOverlongId() throws IOException {
        Reading reading = Reading.of("src,dst\n7,7\n,7\n" + "x".repeat(128) + ",7\n", "--src-prefix", "\u00e9:");

        assertThat(reading.pairs()).isEqualTo("\u00e9:7-7");
        assertThat(reading.told()).contains("line 3: invalid: src is empty", "line 4: invalid: src");
    }

    @Test
    void aDeletionIsRefusedWhereverItsFieldFirstAppears() throws IOException {
        String adds = "{\"src\": 1, \"dst\": 2}\n".repeat(3_000);

        assertThat(Reading.of(adds + "{\"OP\": \"Delete\", \"src\": 2, \"dst\": 3}")
                        .told())
                .contains("line 3001: invalid: op is 'Delete'", "3000 accepted");
        assertThat(Reading.of("op,src,dst\nc,1,2\nd,2,3\n").pairs()).isEqualTo("1-2");
    }

    @Test
    void aColumnOfDebitsAndCreditsCanBeIgnored() throws IOException {
        String text = "op,src,dst\nC,1,2\nD,2,3\n";

        assertThat(Reading.of(text).told()).contains("--op none");
        assertThat(Reading.of(text, "--op", "none").pairs()).isEqualTo("1-2 2-3");
    }

    @Test
    void anExportWithItsNullsFirstIsReadToItsEnd() throws IOException {
        Reading reading = Reading.timed("src,dst,time\n" + "1,,1700000000\n".repeat(40_000) + "1,2,1700000000\n");

        assertThat(reading.pairs()).isEqualTo("1-2");
        assertThat(reading.told()).contains("lines 2-40001: invalid: dst is empty");
    }

    @Test
    void aJsonFieldThatIsNotReadMayHoldAnyCharacters() throws IOException {
        String text =
                "{\"src\": 1, \"dst\": 2, \"memo\": \"a\u2028b\u0085\"}\n{\"src\": 2, \"dst\": 3, \"memo\": \"\\ud83d\"}";

        assertThat(Reading.of(text).pairs()).isEqualTo("1-2 2-3");
    }

    @Test
    void anExportedIdKeepsANoBreakSpaceAtItsEnd() throws IOException {
        Reading first = Reading.of("src,dst\n\"a\u00a0\",\"\u00a0b\"\n");
        ByteArrayOutputStream export = new ByteArrayOutputStream();
        LinksCsv csv = LinksCsv.ofExport(export);
        csv.write(first.rows());
        csv.flush();

        assertThat(Reading.of(export.toByteArray()).pairs()).isEqualTo("a\u00a0-\u00a0b");
    }

    @Test
    void nanSpoilsOnlyAFieldThatIsRead() throws IOException {
        Reading reading = Reading.of("""
                {"src": 1, "dst": 2, "amount": NaN, "limits": [-Infinity, Infinity]}
                {"src": 3, "dst": NaN}
                """);

        assertThat(reading.pairs()).isEqualTo("1-2");
        assertThat(reading.told()).contains("line 2: invalid: 'NaN' is a placeholder");
    }

    @Test
    void aTitleThatCouldBeABrokenLinkIsRefusedWithTheOptionThatSkipsIt() throws IOException {
        assertThat(Reading.of("Exported,2024\n" + ROWS).told())
                .contains("line 1: invalid", "--skip-lines 1", "3 accepted");
        assertThat(Reading.of("Exported,2024\n" + ROWS, "--skip-lines", "1").links())
                .isEqualTo(LINKS);
    }

    @Test
    void quotesKeepSpacesAndAnOptionalKindIsRead() throws IOException {
        assertThat(Reading.of("1,2,5\n\" a \", \"b,\"\"\",6,card\n3,4,7\n", "--time", "3", "--time-unit", "ms")
                        .links())
                .containsExactly("1|2|5|", " a |b,\"|6|card", "3|4|7|");
    }

    @Test
    void undecodableIdsAreRefusedInsteadOfMerged() throws IOException {
        byte[] latin = "src,dst\nJos\u00e9,1\nJos\u00e8,2\n".getBytes(ISO_8859_1);

        assertThat(Reading.of(latin).told()).contains("lines 2-3: invalid", "--encoding", "0 accepted");
        assertThat(Reading.of(latin, "--encoding", "windows-1252").links())
                .containsExactly("Jos\u00e9|1|0|", "Jos\u00e8|2|0|");
        assertThat(Reading.of(("\ufeff" + CLEAN).getBytes(UTF_16LE)).links()).isEqualTo(LINKS);
    }

    @Test
    void gzipIsReadAndACutOneIsRefused() throws IOException {
        byte[] packed = gzip(CLEAN);
        byte[] cut = Arrays.copyOf(packed, packed.length - 9);

        assertThat(Reading.of(packed).links()).isEqualTo(LINKS);
        assertThatThrownBy(() -> Reading.of(cut)).hasMessageContaining("cut short");
    }

    @Test
    void aDamagedLaterGzipMemberStopsTheFile() throws IOException {
        byte[] first = gzip("src,dst\n1,2\n");
        byte[] both = ArrayUtils.addAll(first, gzip("3,4\n"));

        assertThat(Reading.of(both).pairs()).isEqualTo("1-2 3-4");
        for (int length = first.length + 1; length < both.length; length++) {
            byte[] cut = Arrays.copyOf(both, length);
            assertThatThrownBy(() -> Reading.of(cut)).hasMessageContaining("gzip data is damaged");
        }
        // The two magic bytes, the method, the data and the checksum.
        for (int at :
                new int[] {first.length, first.length + 1, first.length + 2, first.length + 11, both.length - 6}) {
            byte[] flipped = both.clone();
            flipped[at] ^= 1;
            assertThatThrownBy(() -> Reading.of(flipped)).hasMessageContaining("gzip data is damaged");
        }
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
            gzip.write(text.getBytes(UTF_8));
        }
        return packed.toByteArray();
    }
}
