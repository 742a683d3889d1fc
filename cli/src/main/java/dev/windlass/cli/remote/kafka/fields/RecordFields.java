package dev.windlass.cli.remote.kafka.fields;

import dev.windlass.files.LiteralIds;
import dev.windlass.files.TimeScale;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.server.input.JsonValues;
import dev.windlass.service.links.LinkFields;
import dev.windlass.text.Prefixes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The options that say where a Kafka record has its links, or the account of a tag. */
public final class RecordFields {
    /**
     * The least time with 13 digits. Such a number is a likely date only as milliseconds, so nearly all records
     * need no comparison with the clock.
     */
    private static final long FIRST_PLAIN_MILLIS = 1_000_000_000_000L;

    private static final Pattern WHOLE_NUMBER = Pattern.compile("[0-9]{1,19}");

    @Option(
            names = "--src",
            paramLabel = "F",
            description = "The field with one end of a link: a name, or a path such as /after/payer. Default: src.")
    private String src = "src";

    @Option(names = "--dst", paramLabel = "F", description = "The field with the other end. Default: dst.")
    private String dst = "dst";

    @Option(
            names = "--time",
            paramLabel = "F",
            description = "The field with the link's time. Default: time, or else the record's timestamp.")
    private @Nullable String time;

    @Option(
            names = "--time-unit",
            paramLabel = "U",
            description =
                    "What a time that is a number counts: s, ms, us or ns. Default: ms, unless it looks like another.")
    private @Nullable TimeScale timeUnit;

    @Option(names = "--kind", paramLabel = "F", description = "The field with the link's kind, if any. Default: kind.")
    private @Nullable String kind;

    @Option(
            names = "--link",
            paramLabel = "F,F[,KIND]",
            description =
                    "A link between two fields, of this kind, in place of --src, --dst and --kind. Repeat it for several from each record.")
    private List<String> links = new ArrayList<>();

    /**
     * Lets a source read a topic in which a field has yet to appear. It is off because a mistyped name would then lose kinds or links.
     * Turn it on if the source has stopped for a name that is right. See journal/bugs/kafka/mistyped-kind.md.
     */
    @Option(names = "--rare-fields", description = "Go on although no record has had a field of --kind or --link.")
    private boolean rareFields;

    @Option(
            names = "--id-prefix",
            paramLabel = "F=PREFIX",
            description = "Put PREFIX before the ids of a field, such as card=card:. It may be repeated.")
    private Map<String, String> prefixes = new HashMap<>();

    @Option(
            names = "--hex",
            paramLabel = "F",
            description = "A field whose ids are bytes in base64, to be spelled in hexadecimal. It may be repeated.")
    private List<String> hexFields = new ArrayList<>();

    @Option(
            names = "--decimal",
            paramLabel = "F",
            description =
                    "A field whose ids are whole decimals in base64, in records without a schema. It may be repeated.")
    private List<String> decimalFields = new ArrayList<>();

    @Option(
            names = "--tag",
            paramLabel = "NAME",
            description =
                    "Read accounts in place of links. A record gives its account this tag, and a tombstone or a deletion takes it away.")
    private @Nullable String tag;

    @Option(
            names = "--account",
            paramLabel = "F",
            description =
                    "With --tag, the field with the account. Default: the record's key, which --id-prefix calls key.")
    private @Nullable String account;

    @Mixin
    private LiteralIds literal = new LiteralIds();

    public RecordParser parser() {
        boolean namesOneLink = !List.of(src, dst, kindField()).equals(List.of("src", "dst", "kind"));
        if (tag != null) {
            require(
                    !namesOneLink && links.isEmpty() && time == null && timeUnit == null,
                    "--tag reads no links, so it takes none of their fields");
            String end = Objects.requireNonNullElse(account, "key");
            requireEnds(List.of(end));
            return new RecordTags(tag, account, idsOf(end));
        }
        require(account == null, "--account needs --tag");
        require(links.isEmpty() || !namesOneLink, "--link takes the place of --src, --dst and --kind");
        String timeField = Objects.requireNonNullElse(time, "time");
        // A time field that was asked for is required, or a wrong name would put links in wrong windows unnoticed.
        boolean requiresTime = time != null;
        if (links.isEmpty()) {
            return oneLink(timeField, requiresTime);
        }
        RecordLinks several = new RecordLinks(links, this::idsOf, timeField, requiresTime, this::timeOf, rareFields);
        requireEnds(several.ends());
        return several;
    }

    /** Returns the options that decide what a valid record gives, which must not depend on the source that reads it. */
    public List<String> reading() {
        String allPrefixes = new TreeMap<>(prefixes)
                + (spellings().isEmpty() ? "" : spellings().toString());
        if (tag != null) {
            return List.of(Objects.requireNonNullElse(account, "key"), allPrefixes);
        }
        List<String> ends = links.isEmpty()
                ? List.of(src, dst, kindField())
                : links.stream().sorted().toList();
        return List.of(
                ends.toString(),
                allPrefixes,
                Objects.requireNonNullElse(time, "time"),
                Objects.requireNonNullElse(timeUnit, TimeScale.MS).name());
    }

    private FieldIds idsOf(String field) {
        return new FieldIds(
                field,
                prefixes.getOrDefault(field, ""),
                spellings().getOrDefault(field, FieldIds.Spelling.AS_IT_IS),
                literal);
    }

    private SortedMap<String, FieldIds.Spelling> spellings() {
        require(Collections.disjoint(hexFields, decimalFields), "--hex and --decimal name the same field");
        SortedMap<String, FieldIds.Spelling> spellings = new TreeMap<>();
        hexFields.forEach(field -> spellings.put(field, FieldIds.Spelling.HEX));
        decimalFields.forEach(field -> spellings.put(field, FieldIds.Spelling.DECIMAL));
        return spellings;
    }

    private void requireEnds(List<String> ends) {
        prefixes.values().forEach(prefix -> Prefixes.requireOne("--id-prefix", prefix));
        requireAmong(ends, "--id-prefix", prefixes.keySet());
        requireAmong(ends, "--hex", hexFields);
        requireAmong(ends, "--decimal", decimalFields);
    }

    private static void requireAmong(List<String> ends, String option, Collection<String> fields) {
        for (String field : fields) {
            require(
                    ends.contains(field),
                    option + " names '" + field + "', which is none of " + String.join(", ", ends));
        }
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new IllegalArgumentException(rule);
        }
    }

    private LinkParser oneLink(String timeField, boolean requiresTime) {
        LinkFields fields = new LinkFields(src, dst, timeField, kindField(), this::timeOf);
        requireEnds(List.of(src, dst));
        List<NamedField> named = kind == null || rareFields ? List.of() : List.of(new NamedField("--kind", kind));
        return new RecordLink(
                fields, new ConnectSchemas(List.of(src, dst, timeField)), idsOf(src), idsOf(dst), requiresTime, named);
    }

    private String kindField() {
        return Objects.requireNonNullElse(kind, "kind");
    }

    private long timeOf(String name, JsonParser value) {
        TimeScale unit = timeUnit;
        if (unit != null && (value.currentToken().isNumeric() || isWholeNumber(value))) {
            return unit.toMillis(value.getString());
        }
        long millis = JsonValues.time(name, value);
        if (millis >= FIRST_PLAIN_MILLIS && millis < 10 * FIRST_PLAIN_MILLIS) {
            return millis;
        }
        // A replay that counts milliseconds from 0 has such small numbers too, so they are refused and the unit is not
        // guessed.
        if (value.currentToken().isNumeric() || isWholeNumber(value)) {
            Optional<String> advice = TimeScale.adviceOnUnlikelyMillis(millis);
            if (advice.isPresent()) {
                throw new IllegalArgumentException("%s is %d, which as milliseconds since 1970 is no likely date. %s"
                        .formatted(name, millis, advice.orElseThrow()));
            }
        }
        return millis;
    }

    private static boolean isWholeNumber(JsonParser value) {
        return value.currentToken() == JsonToken.VALUE_STRING
                && WHOLE_NUMBER.matcher(value.getString()).matches();
    }
}
