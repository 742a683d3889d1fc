package dev.windlass.cli.remote.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.windlass.cli.CommandRun;
import dev.windlass.cli.remote.kafka.fields.RecordFields;
import dev.windlass.client.Link;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.kafka.source.parsing.RecordParser.Links;
import dev.windlass.kafka.source.parsing.RecordParser.TagChange;
import dev.windlass.server.input.Encoding;
import dev.windlass.service.links.LinkBodies;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class KafkaCommandTest {
    private static final long TIMESTAMP = 5;
    private static final String[] PAYMENT = {
        "--link=payer,payee", "--link=payer,/card/id,card", "--link=payer,device,device", "--id-prefix=/card/id=card:"
    };

    @Test
    void readsTheFieldsInAnyOrderAndSkipsOthers() {
        assertThat(parse(
                        "{'more': {'src': 1},\n 'time': '1970-01-01T00:00:01Z', 'dst': 'a', 'src': 7, 'kind': 'card'}"))
                .isEqualTo(new Link("7", "a", 1_000, "card"));
    }

    @Test
    void idsInBase64AreSpelledAsInFilesOnRequest() {
        assertThat(parse("{'src': 'Emc=', 'dst': 'q80B'}", "--decimal=src", "--hex=dst"))
                .isEqualTo(new Link("4711", "abcd01", TIMESTAMP));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse("{'src': 'card:1', 'dst': 2}", "--hex=src"))
                .withMessageContaining("src is not bytes in base64");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser("--hex=scr"))
                .withMessageContaining("none of");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aTimeWithAHugeExponentIsInvalid() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse("{'src': 1, 'dst': 2, 'time': 1e-99999999}", "--time-unit=S"))
                .withMessageContaining("out of range");
    }

    @Test
    void aLinkIsNotLeftOutBecauseItsPathLeadsIntoAnArray() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> contentOf(null, "{'payer': 1, 'payee': 2, 'card': [{'id': 3}]}", PAYMENT))
                .withMessageContaining("card is no object");
        assertThat(contentOf(null, "{'card': [], 'payer': 1, 'payee': 2, 'time': 0}", PAYMENT))
                .isEqualTo(new RecordParser.Links(List.of(new Link("1", "2", 0))));
    }

    @Test
    void aLinkWithNoTimeHasTheRecordsTimestampIfThereIsOne() {
        assertThat(parse("{'src': '007', 'dst': -0, 'time': null, 'kind': null}"))
                .isEqualTo(new Link("007", "0", TIMESTAMP));
        assertThat(parse("\ufeff{'src': 1, 'dst': 2}")).isEqualTo(new Link("1", "2", TIMESTAMP));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser().parse(json("{'src': 1, 'dst': 2}").getBytes(UTF_8), null))
                .withMessage("time is missing");
    }

    @Test
    void fieldsCanHaveOtherNamesAndLieInsideObjects() {
        assertThat(parse(
                        "{'src': 1, 'a.b': 2, 'after': {'more': {'to': 3}, 'to': 4, 'a/b': {'at': 9}}, 'kind': 'x', 'via': 'card'}",
                        "--src=a.b",
                        "--dst=/after/to",
                        "--time=/after/a~1b/at",
                        "--kind=via"))
                .isEqualTo(new Link("2", "4", 9, "card"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'p': {'src': 1}, 'dst': 2, 'at': 0}             | /p/payer is missing
            {'p': [{'payer': 1}], 'dst': 2, 'at': 0}         | /p/payer is missing
            {'p': null, 'dst': 2, 'at': 0}                   | /p/payer is missing
            {'p': {'payer': 1.5}, 'dst': 2, 'at': 0}         | /p/payer must be a string
            {'p': {'payer': 1}, 'dst': 2, 'time': 0}         | at is missing
            {'p': {'payer': 1, 'op': 'd'}, 'dst': 2, 'at': 0} | a deletion
            {'p': {'payer': 1, 'payer': 3}, 'dst': 2, 'at': 0} | Duplicate
            {'p': {'payer': 1                                | Malformed JSON
            """)
    void aFieldIsCalledByTheNameThatWasGiven(String value, String detail) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse(value, "--src=/p/payer", "--time=at"))
                .withMessageContaining(detail);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--src=dst", "--src=/dst", "--src=/dst/id", "--kind=/src/kind"})
    void fieldsThatOverlapAreRefused(String option) {
        assertThatIllegalArgumentException().isThrownBy(() -> parser(option)).withMessageContaining("overlaps");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "2999-01-01T00:00:00Z", "newest", ""})
    void aStartThatIsNoPlaceInThePastIsRefused(String where) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> KafkaCommand.startAt(where))
                .withMessageStartingWith("--from takes earliest, latest or a time in the past");
    }

    @Test
    void aDeletionIsInvalidEvenIfItsOperationServesAsTheKind() {
        assertThat(parse("{'src': 1, 'dst': 2, 'op': 'c'}", "--kind=op")).isEqualTo(new Link("1", "2", TIMESTAMP, "c"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse("{'src': 1, 'dst': 2, 'op': 'd'}", "--kind=op"))
                .withMessageContaining("a deletion");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            s  | 1706708096                 | 1706708096000
            s  | 1706708096.123             | 1706708096123
            s  | '1706708096'               | 1706708096000
            s  | '2024-01-31T13:34:56Z'     | 1706708096000
            s  | null                       | 5
            ms | 1706708096                 | 1706708096
            us | 1706708096123456           | 1706708096123
            ns | 1706708096123456789        | 1706708096123
            """)
    void onlyATimeThatIsANumberHasTheGivenUnit(String unit, String time, long millis) {
        assertThat(parse("{'src': 1, 'dst': 2, 'time': " + time + "}", "--time-unit=" + unit.toUpperCase(Locale.ROOT))
                        .time())
                .isEqualTo(millis);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"1706708096, s", "'1706708096', s", "1706708096123456, us", "1706708096123456789, ns"})
    void aNumberThatLooksLikeAnotherUnitNeedsItStated(String time, String unit) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse("{'src': 1, 'dst': 2, 'time': " + time + "}"))
                .withMessageContaining("--time-unit " + unit + ",");
        assertThat(parse("{'src': 1, 'dst': 2, 'time': '1970-01-20T00:00:00Z'}").time())
                .isEqualTo(1_641_600_000);
    }

    @Test
    void jsonBehindASchemaRegistrysIdIsReadAndOtherFormsAreNamed() {
        assertThat(parse("\0\0\0\0\7{'src': 1, 'dst': 2}")).isEqualTo(new Link("1", "2", TIMESTAMP));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse("\0\0\0\0\7\2\4"))
                .withMessageContaining("Avro");
    }

    @Test
    void aRecordGivesEachLinkWhoseEndsItHas() {
        assertThat(contentOf(null, "{'card': {'id': 7}, 'payer': 7, 'payee': 'b', 'device': 'd', 'time': 9}", PAYMENT))
                .isEqualTo(new Links(List.of(
                        new Link("7", "b", 9), new Link("7", "card:7", 9, "card"), new Link("7", "d", 9, "device"))));
        assertThat(contentOf(
                        null, "\0\0\0\0\7{'card': null, 'payer': 7, 'payee': 8, 'device': '', 'time': 9}", PAYMENT))
                .isEqualTo(new Links(List.of(new Link("7", "8", 9))));
        assertThat(parse("{'src': 1, 'dst': 1}", "--id-prefix=dst=a=b:")).isEqualTo(new Link("1", "a=b:1", TIMESTAMP));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'payee': 1, 'device': 2, 'time': 9}       | no --link
            {'payer': 1, 'payee': 2, 'device': [3]}    | device must be a string
            {'payer': 1, 'payee': 2, 'op': 'd'}        | a deletion
            {'payer': 1, 'payee': 2, 'time': 1706708096} | --time-unit s
            """)
    void aFaultInAnyFieldSpoilsAllOfARecordsLinks(String value, String detail) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> contentOf(null, value, PAYMENT))
                .withMessageContaining(detail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            --link=a                        | FIELD,FIELD
            --link=a,time                   | overlaps
            --link=a,/a/b                   | overlaps
            --link=a,b --src=a              | takes the place
            --link=a,b --id-prefix=c=card:  | 'c', which is none of a, b
            --tag=fraud --link=a,b          | reads no links
            --link=a,b --id-prefix=a=x:,b=y: | --id-prefix
            --account=id                    | needs --tag
            """)
    void optionsThatCannotBeMeantAreRefused(String options, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> anyParser(options.split(" ", -1)))
                .withMessageContaining(message);
    }

    @Test
    void aRecordGivesATagAndATombstoneOrADeletionTakesIt() {
        String[] byField = {"--tag=fraud", "--account=id", "--id-prefix=id=card:"};

        assertThat(contentOf("7", "anything", "--tag=fraud")).isEqualTo(new TagChange("7", true));
        assertThat(contentOf("7", null, "--tag=fraud")).isEqualTo(new TagChange("7", false));
        assertThat(contentOf("7", "{'op': 'd'}", "--tag=fraud")).isEqualTo(new TagChange("7", false));
        assertThat(contentOf(null, "{'id': 7}", byField)).isEqualTo(new TagChange("card:7", true));
        assertThat(contentOf(null, "{'id': 7, '__deleted': 'true'}", byField))
                .isEqualTo(new TagChange("card:7", false));
        assertThat(contentOf("{'id': 7}", null, byField)).isEqualTo(new TagChange("card:7", false));
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"{'id': 7}", "'7'", "\0\0\0\7", ""})
    void aKeyThatIsNoPlainIdTagsNobody(@Nullable String key) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> contentOf(key, "{}", "--tag=fraud"))
                .withMessageContaining("--account");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'op': 'd', 'note': 1, 'note': 2}", " {'op': 'd', 'note': 'cut", "\0\0\0\0\1{'op': 'd',"})
    void aDeletionThatCannotBeReadTagsNobody(String value) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> contentOf("7", value, "--tag=fraud"))
                .withMessageContaining("Malformed JSON");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "confirmed", "1", "true\n"})
    void besideAKeyAValueNeedNotBeJson(String value) {
        assertThat(contentOf("7", value, "--tag=fraud")).isEqualTo(new TagChange("7", true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0\0\0\0\1\2", "\n{'op': 'd',", "[{'op': 'd'}]", "Struct{op=d}", "null"})
    void aValueThatMayHideADeletionTagsNobody(String value) {
        assertThatIllegalArgumentException().isThrownBy(() -> contentOf("7", value, "--tag=fraud"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                      | {'op': 'd', 'before': {'id': 7}, 'after': null}              | /after/id
                      | {'before': {'id': 7}, 'after': null}                         | /after/id
                      | {'payload': {'op': 'd', 'before': {'id': 7}, 'after': null}} | /payload/after/id
                      | {'op': 'u', 'after': {'id': 7, 'is_deleted': true}}          | /after/id
            {'id': 7} | {'op': 'd', 'before': null, 'after': null}                   | /after/id
            {'id': 7} |                                                              | /after/id
            7         | {'op': 'u', 'after': {'is_deleted': true}}                   |
            7         | {'schema': null, 'payload': null}                            |
            7         | {'after': null}                                              |
            """)
    void aChangeFeedsDeletionTakesTheTag(@Nullable String key, @Nullable String value, @Nullable String field) {
        String[] options = field == null ? new String[] {"--tag=t"} : new String[] {"--tag=t", "--account=" + field};

        assertThat(contentOf(key, value, options)).isEqualTo(new TagChange("7", false));
    }

    @Test
    void aMistypedFieldOfKindsLosesNoKind() {
        List<Link> taken = new ArrayList<>();
        var _ = catchThrowable(() -> taken.add(parse("{'src': 1, 'dst': 2, 'channel': 'card'}", "--kind=chanel")));

        assertThat(taken).as("the kind of a link whose field is mistyped").noneMatch(link -> link.kind() == null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--kind=via", "--link=src,dst --link=src,via"})
    void aRecordMayLackAFieldOnceAnotherHasHadIt(String options) {
        RecordParser parser = anyParser(options.split(" ", -1));
        var without =
                new ConsumerRecord<byte[], byte[]>("topic", 0, 1_000, null, bytesOf("{'src': 1, 'dst': 2, 'time': 9}"));
        var with = new ConsumerRecord<byte[], byte[]>(
                "topic", 0, 1_001, null, bytesOf("{'src': 1, 'dst': 2, 'time': 9, 'via': null}"));
        var link = new RecordParser.Links(List.of(new Link("1", "2", 9, null)));

        assertThat(catchThrowable(() -> parser.parse(without)))
                .hasMessageContaining("'via'")
                .isNotInstanceOf(IllegalArgumentException.class);
        assertThat(parser.parse(with)).isEqualTo(link);
        assertThat(parser.parse(without)).isEqualTo(link);
        assertThat(anyParser((options + " --rare-fields").split(" ", -1)).parse(without))
                .isEqualTo(link);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--id-prefix=dst=card:", "--kind=via", "--time=at", "--time-unit=S"})
    void aSourceThatMakesOtherLinksOfARecordHasAnotherReading(String option) {
        assertThat(CommandLine.populateCommand(new RecordFields(), option).reading())
                .isNotEqualTo(new RecordFields().reading());
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "/before/id"})
    void aValueWithoutARowAfterTakesTheTagWhereverItsAccountIs(String field) {
        assertThat(contentOf(null, "{'id': 8, 'before': {'id': 8}, 'after': null}", "--tag=t", "--account=" + field))
                .isEqualTo(new TagChange("8", false));
    }

    @Test
    void eachPairOfFieldsCanBeReadByItself() {
        var parts = anyParser("--link=src,dst", "--link=src,via,card")
                .ofFields(List.of())
                .parts();
        var record = new ConsumerRecord<byte[], byte[]>(
                "topic", 0, 0, null, bytesOf("{'src': 1, 'dst': 2, 'via': 3, 'time': 9}"));

        assertThat(parts)
                .containsOnlyKeys("dst,src", "src,via")
                .extractingByKey("src,via")
                .extracting(part -> part.parse(record))
                .isEqualTo(new Links(List.of(new Link("1", "3", 9, "card"))));
    }

    @Test
    void aStartInSecondsIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> KafkaCommand.startAt("1706708096"))
                .withMessageContaining("seconds");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--late=restamp", "--live", "--grace=1s", "--idle-after=1s", "--max-hold=1m"})
    void aSourceOfTagsRefusesTheOptionsOfWindows(String option) {
        assertThat(CommandRun.of("kafka", "t", "--brokers=none", "--tag=fraud", option)
                        .err())
                .contains("does not go with --tag");
    }

    @Test
    void onlyTheRowAfterGivesATag() {
        String[] options = {"--tag=t", "--account=/after/id"};

        assertThat(contentOf(null, "{'op': 'u', 'before': {'id': 7}, 'after': {'id': 7}}", options))
                .isEqualTo(new TagChange("7", true));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> contentOf("{'id': 7}", "{'op': 'x', 'before': {'id': 7}}", options))
                .withMessage("/after/id is missing");
    }

    @ParameterizedTest
    @CsvSource({"card_,null", "c,N/A", "card:,00:00:00:00:00:00", "card:,101.0", "'',card:4.1E+15", "card_,7\\r"})
    void noPrefixHidesADoubtfulId(String prefix, String card) {
        String value = "{'payer': 1, 'payee': 2, 'card': '" + card + "', 'time': 9}";
        String option = "--id-prefix=card=" + prefix;

        for (String way : List.of("--src=payer --dst=card", "--link=payer,card", "--tag=t --account=card")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> contentOf(null, value, (way + " " + option).split(" ", -1)))
                    .withMessageContaining("--allow-id");
            assertThat(contentOf(null, value, (way + " --literal-ids " + option).split(" ", -1))
                            .toString())
                    .contains(prefix + card.translateEscapes());
        }
        Links others = (Links) contentOf(null, value, "--link=payer,card", "--link=payer,payee", option);
        assertThat(others.all()).containsExactly(new Link("1", "2", 9));
        assertThat(others.refusal()).startsWith("card '");
    }

    @Test
    void aPlaceholderThatTheClusterCanSeeIsLeftToIt() {
        assertThat(parse("{'src': 1, 'dst': 'NA'}", "--id-prefix=dst=land:").dst())
                .isEqualTo("land:NA");
    }

    @Test
    void aFailureNamesEachOfItsCausesOnce() {
        var setting = new IllegalArgumentException("no semi-colon");

        assertThat(KafkaOptions.withCauses(new IllegalStateException("No client", new IllegalStateException(setting))))
                .isEqualTo("No client: java.lang.IllegalArgumentException: no semi-colon");
    }

    @Test
    void anEmptyValueIsInvalid() {
        assertThatIllegalArgumentException().isThrownBy(() -> parse("")).withMessage("Expected a JSON object");
    }

    @ParameterizedTest
    @MethodSource("invalidValues")
    void whatHttpCallsInvalidIsInvalidInTheSameWords(byte[] value) {
        String overHttp = LinkBodies.decode(Encoding.JSON_LINES, value.clone())
                .invalid()
                .getFirst()
                .detail();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> parser().parse(value, TIMESTAMP))
                .withMessage(overHttp);
    }

    static Stream<byte[]> invalidValues() {
        Stream<byte[]> texts = Stream.of(
                        "[1, 2]",
                        "{'src': 1, 'dst': 2",
                        "{'src': 1, 'dst': 2, 'time': 0} {'src': 3}",
                        "{'src': 1, 'time': 0}",
                        "{'src': 1.5, 'dst': 2, 'time': 0}",
                        "{'src': 1, 'dst': 2, 'time': 1.5}",
                        "{'src': 1, 'dst': 2, 'time': {'ms': 1}}",
                        "{'src': 1, 'src': 3, 'dst': 2, 'time': 0}",
                        "{'src': 99999999999999999999, 'dst': 2, 'time': 0}",
                        "{'src': 1, 'dst': 2, 'time': 0, 'kind': 7}",
                        "{'src': 1, 'dst': 2, 'time': 0, 'op': 'delete'}",
                        "{'op': 'D', 'src': 1, 'dst': 2, 'time': 0}",
                        "{'src': 1, 'dst': 2, 'time': 0, 'more': " + "[".repeat(40) + "]".repeat(40) + "}")
                .map(text -> json(text).getBytes(UTF_8));
        byte[] overlongUtf8 =
                json("{'src': '\u00c1\u00a1', 'dst': 2, 'time': 0}").getBytes(ISO_8859_1);
        byte[] utf16 = json("{'src': 1, 'dst': 2, 'time': 0}").getBytes(UTF_16LE);
        return Stream.concat(texts, Stream.of(overlongUtf8, utf16));
    }

    @ParameterizedTest
    @ValueSource(strings = {"['cust:5']", "[5]", "[5, 'eu']", "Struct{id=cust:6}"})
    void aKeyThatAConnectorHasWrappedIsNoAccount(String key) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> contentOf(key, "{}", "--tag=t"))
                .withMessageContaining("--account");
        assertThatIllegalArgumentException().isThrownBy(() -> contentOf(key, null, "--tag=t"));
        assertThat(contentOf(key, "{}", "--tag=t", "--literal-ids")).isEqualTo(new TagChange(json(key), true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"[2001:db8::1]", "[old] ann", "Structure"})
    void aKeyThatOnlyBeginsLikeOneIsAnAccount(String key) {
        assertThat(contentOf(key, "{}", "--tag=t")).isEqualTo(new TagChange(key, true));
    }

    @ParameterizedTest
    @ValueSource(strings = {"20260301", "'20260301'", "1032026000", "202603011230", "20260301123000", "31012026"})
    void aDateInDigitsIsNotTakenForMilliseconds(String time) {
        String record = "{'src': 1, 'dst': 2, 'time': " + time + "}";

        assertThatIllegalArgumentException().isThrownBy(() -> parse(record)).withMessageContaining("--time-unit");
        assertThat(parse(record, "--time-unit=MS").time()).isEqualTo(Long.parseLong(time.replace("'", "")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            org.apache.kafka.connect.data.Decimal | 0 | 'Emc='                         | 4711
            org.apache.kafka.connect.data.Decimal | 2 | 'BzA8'                         | 4711
            org.apache.kafka.connect.data.Decimal | 2 | 4711.00                        | 4711
            org.apache.kafka.connect.data.Decimal | 0 | '/w=='                         | -1
            org.apache.kafka.connect.data.Decimal | 0 | 'AQAAAAAAAAAA'                 | 18446744073709551616
            io.debezium.data.VariableScaleDecimal | 9 | {'scale': 2, 'value': 'BzA8'}  | 4711
            some.Text                             | 0 | 'Emc='                         | Emc=
            """)
    void aRecordsSchemaSaysWhatIsADecimalOrADate(String type, int scale, String value, String id) {
        String schema = connectSchema(type, scale);
        String payload = "'payload': {'after': {'id': %s, 'card': 'Emc=', 'day': 20513}}".formatted(value);
        String time = "--time=/payload/after/day";
        Link link = new Link(id, "Emc=", 20_513 * 86_400_000L, null);

        for (String record : List.of("{" + schema + ", " + payload + "}", "{" + payload + ", " + schema + "}")) {
            assertThat(parse(record, "--src=/payload/after/id", "--dst=/payload/after/card", time))
                    .isEqualTo(link);
            assertThat(contentOf(null, record, "--link=/payload/after/id,/payload/after/card", time))
                    .isEqualTo(new RecordParser.Links(List.of(link)));
            assertThat(contentOf(null, record, "--tag=t", "--account=/payload/after/id"))
                    .isEqualTo(new TagChange(id, true));
        }
    }

    @Test
    void eachRecordIsReadByItsOwnSchema() {
        LinkParser parser = parser("--src=/payload/after/id", "--dst=/payload/after/card");
        BiFunction<String, Integer, String> idBy = (type, scale) -> {
            String record = "{" + connectSchema(type, scale) + ", 'payload': {'after': {'id': 'BzA8', 'card': 1}}}";
            return parser.parse(json(record).getBytes(UTF_8), TIMESTAMP)
                    .getFirst()
                    .src();
        };
        String decimal = "org.apache.kafka.connect.data.Decimal";

        assertThat(List.of(
                        idBy.apply(decimal, 0), idBy.apply(decimal, 0), idBy.apply("text", 0), idBy.apply(decimal, 2)))
                .containsExactly("471100", "471100", "BzA8", "4711");
        assertThatIllegalArgumentException().isThrownBy(() -> idBy.apply(decimal, 3));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> idBy.apply(decimal, -1_000_000_000))
                .withMessageContaining("its schema");
    }

    private static String connectSchema(String typeOfId, int scale) {
        return """
                'schema': {'type': 'struct', 'fields': [{'field': 'after', 'type': 'struct', 'fields': [
                {'field': 'id', 'name': '%s', 'parameters': {'scale': '%d'}}, {'field': 'card', 'type': 'string'},
                {'field': 'day', 'type': 'int32', 'name': 'io.debezium.time.Date'}]}]}""".formatted(typeOfId, scale);
    }

    private static LinkParser parser(String... options) {
        return (LinkParser) anyParser(options);
    }

    private static RecordParser.Content contentOf(@Nullable String key, @Nullable String value, String... options) {
        return anyParser(options).parse(new ConsumerRecord<>("topic", 0, 0, bytesOf(key), bytesOf(value)));
    }

    private static byte @Nullable [] bytesOf(@Nullable String singleQuoted) {
        return singleQuoted == null ? null : json(singleQuoted).getBytes(UTF_8);
    }

    private static RecordParser anyParser(String... options) {
        return CommandLine.populateCommand(new RecordFields(), options).parser();
    }

    private static Link parse(String value, String... options) {
        return parser(options).parse(json(value).getBytes(UTF_8), TIMESTAMP).getFirst();
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
