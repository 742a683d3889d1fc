package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.Link;
import dev.windlass.fixtures.Caller;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Encoding;
import dev.windlass.text.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EncodingTest {
    private static final List<String> PIECES =
            List.of("0", "7", "-", "a", ",", "\"", "\n", "\r", " ", "\\", "\0", "é", "😀");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void readsBackWhatWasWritten(int seed) {
        Random random = new Random(seed);
        List<Link> links = Stream.generate(() -> link(
                        text(random, 1), text(random, 1), random.nextLong() >> random.nextInt(64), text(random, 0)))
                .limit(5_000)
                .toList();
        ByteArrayOutputStream csv = new ByteArrayOutputStream();
        CsvWriter writer = new CsvWriter(csv);
        StringBuilder json = new StringBuilder();
        for (Link link : links) {
            String src = link.src().toString();
            String dst = link.dst().toString();
            writer.row(src, dst, Long.toString(link.time()), link.kind());
            json.append(Caller.toJson(Map.of("src", src, "dst", dst, "time", link.time(), "kind", link.kind())))
                    .append('\n');
        }
        writer.flush();

        assertThat(linksOf(LinkBodies.decode(Encoding.CSV, csv.toByteArray()))).isEqualTo(links);
        assertThat(linksOf(
                        LinkBodies.decode(Encoding.JSON_LINES, json.toString().getBytes(UTF_8))))
                .isEqualTo(links);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,b,3",
                "\n\n1,b,3,\n\n",
                "\uFEFFSrc,Dst,Time\r\n1,b,3\r\n",
                "\"src\",\"dst\",\"time\",\"kind\"\n\"1\",\"b\",\"3\",\"\"",
                "1,b,1970-01-01T00:00:00.003Z"
            })
    void csvMayBeSpelledInManyWays(String body) {
        Batch batch = LinkBodies.decode(Encoding.CSV, body.getBytes(UTF_8));

        assertThat(batch.invalid()).isEmpty();
        assertThat(linksOf(batch)).containsExactly(link("1", "b", 3, ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CSV        | 1,2                                            | 2 field
            CSV        | 1,2,3,4,5                                      | 5 field
            CSV        | 1,,3                                           | dst is empty
            CSV        | 1,2,                                           | milliseconds
            CSV        | 1,2,99999999999999999999                       | milliseconds
            CSV        | "1"x,2,3                                       | closing quote
            CSV        | \u00ff,2,3                                     | UTF-8
            CSV        | src,dst,time                                   | milliseconds
            JSON_LINES | {"src":1,"dst":2}                              | time is missing
            JSON_LINES | {"src":1.0,"dst":2,"time":3}                   | src must be
            JSON_LINES | {"src":9223372036854775808,"dst":2,"time":3}   | src must be
            JSON_LINES | {"src":null,"dst":2,"time":3}                  | src must be
            JSON_LINES | {"src":"\\ud800","dst":2,"time":3}             | Unicode
            JSON_LINES | {"src":"\u00c0\u0080","dst":2,"time":3}        | UTF-8
            JSON_LINES | {"src":1,"src":4,"dst":2,"time":3}             | Duplicate
            JSON_LINES | {"src":1,"dst":2,"time":3,"kind":4}            | kind must be
            JSON_LINES | {"src":1,"dst":2,"time":3}{}                   | More follows
            JSON_LINES | {"src":1,"dst":                                | Malformed
            JSON_LINES | [1,2,3]                                        | object
            JSON_LINES | {"op":"delete","src":1,"dst":2,"time":3}       | deletion
            JSON_LINES | {"src":1,"dst":2,"time":3,"op":"DeLeTe"}       | deletion
            JSON_LINES | {"src":1,"dst":2,"time":3,"op":"d"}            | deletion
            JSON_LINES | {"Op":"D","src":1,"dst":2,"time":3}            | deletion
            JSON_LINES | {"op":"d","before":{"src":1,"dst":2}}          | deletion
            """)
    void aBadLinkSpoilsNoOther(Encoding encoding, String bad, String cause) {
        String good =
                encoding == Encoding.CSV ? "8,9,7" : "{\"more\":[{}],\"src\":8,\"dst\":9,\"time\":7,\"kind\":null}";

        Batch batch =
                LinkBodies.decode(encoding, String.join("\r\n", good, bad, good).getBytes(ISO_8859_1));

        assertThat(linksOf(batch)).containsExactly(link("8", "9", 7, ""), link("8", "9", 7, ""));
        assertThat(batch.invalid()).singleElement().satisfies(invalid -> {
            assertThat(invalid.index()).isOne();
            assertThat(invalid.detail()).contains(cause);
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,"bud,3     | b,"bud,3
            a,"bud,3     | b,bud",3
            "a,bud,3     | b,bud,3,"card
            a,bud,3,"tv  | b,bud,3,55"
            a,bud,"3     | b",bud,3
            """)
    void strayQuotesThatHideRowsRefuseTheBatch(String opening, String closing) {
        for (String lineEnd : List.of("\n", "\r\n", "\r")) {
            String body = "\"two\nlines\",9,7\n\n" + opening + "\n" + "8,9,7\n".repeat(30) + closing + "\n8,9,7\n";

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> LinkBodies.decode(
                            Encoding.CSV, body.replace("\n", lineEnd).getBytes(UTF_8)))
                    .withMessageContaining("on line 4 is closed only on line 35");
        }
    }

    @Test
    void anInvalidLinkWithAnIdOfTwoLinesSpoilsNoOther() {
        Batch batch = LinkBodies.decode(Encoding.CSV, "\"two\nlines\",9,never\n8,9,7\n".getBytes(UTF_8));

        assertThat(batch.invalid()).extracting(Batch.Invalid::index).containsExactly(0);
        assertThat(linksOf(batch)).containsExactly(link("8", "9", 7, ""));
    }

    @Test
    void anInvalidLinkWithAnAddressOfTwoLinesSpoilsNoOther() {
        for (String address : List.of("12 Main St,\nTown", "Flat 4, 12 Main St,\nTown, 12345")) {
            for (String row : List.of(",\"@\",2", "c,\"@\",", "\"@\",c,,home", "c,\"@" + " x".repeat(70) + "\",2")) {
                String body = row.replace("@", address) + "\n8,9,7\n";
                Batch batch = LinkBodies.decode(Encoding.CSV, body.getBytes(UTF_8));

                assertThat(batch.invalid()).extracting(Batch.Invalid::index).containsExactly(0);
                assertThat(linksOf(batch)).containsExactly(link("8", "9", 7, ""));
            }
        }
    }

    @Test
    void strayQuotesOnNeighbouringLinesRefuseTheBatch() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LinkBodies.decode(Encoding.CSV, "a,bud,\"3\nb,bud\",3\n".getBytes(UTF_8)))
                .withMessageContaining("on line 1 is closed only on line 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,\"bud,3\nb,bud\",3\n", "a,b,3,\"tv\r\n8,9,7\r\nc,d,3,55\"", "\"a,b,3\n\nc\",d,3,card\n"})
    void strayQuotesThatMakeOneValidLinkOfSeveralRowsRefuseTheBatch(String body) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LinkBodies.decode(Encoding.CSV, body.getBytes(UTF_8)))
                .withMessageContaining("on line 1 is closed only on line");
    }

    @Test
    void anIdThatLooksLikeRowsIsTakenIfAnotherFieldHasQuotesToo() {
        Batch batch = LinkBodies.decode(Encoding.CSV, "\"a\",\"bud,3\nb,bud\",3\n".getBytes(UTF_8));

        assertThat(linksOf(batch)).containsExactly(link("a", "bud,3\nb,bud", 3, ""));
    }

    @Test
    void nanSpoilsOnlyAFieldThatIsRead() {
        String lines = """
                {"src":1,"dst":2,"time":3,"amount":NaN,"limits":[-Infinity,Infinity]}
                {"src":1,"dst":NaN,"time":3}
                {"src":1,"dst":2,"time":Infinity}
                """;

        Batch batch = LinkBodies.decode(Encoding.JSON_LINES, lines.getBytes(UTF_8));

        assertThat(linksOf(batch)).containsExactly(link("1", "2", 3, ""));
        assertThat(batch.invalid()).extracting(Batch.Invalid::index).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"c\"", "\"insert\"", "\"deposit\"", "null", "7", "{\"op\":\"d\"}"})
    void anOpThatIsNoDeletionIsIgnored(String op) {
        String line = "{\"op\":" + op + ",\"src\":1,\"dst\":2,\"time\":3}";

        assertThat(linksOf(LinkBodies.decode(Encoding.JSON_LINES, line.getBytes(UTF_8))))
                .containsExactly(link("1", "2", 3, ""));
    }

    @Test
    void refusesColumnsInAnotherOrder() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LinkBodies.decode(Encoding.CSV, "time,src,dst\n1,2,3".getBytes(UTF_8)))
                .withMessageContaining("order");
    }

    @Test
    void fingerprintsNeverChange() {
        assertThat(Encoding.CSV.fingerprint("1,2,3\n".getBytes(UTF_8))).isEqualTo(-7915536372791439807L);
    }

    private static Link link(String src, String dst, long time, String kind) {
        return new Link(AccountId.parse(src), AccountId.parse(dst), time, kind);
    }

    private static String text(Random random, int minPieces) {
        return random.ints(random.nextInt(minPieces, 5), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }

    private static List<Link> linksOf(Batch batch) {
        return IntStream.range(0, batch.rows().size())
                .mapToObj(row -> Link.FORMAT.read(batch.rows(), row))
                .toList();
    }
}
