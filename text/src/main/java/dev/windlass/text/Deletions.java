package dev.windlass.text;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Recognises the records with which a feed of changes says that a row was deleted, or shows it as it was before an
 * update. Input can only add, so such a record would do the opposite of what it means. Files, HTTP and Kafka all ask here.
 */
public final class Deletions {
    private static final String WORDS = "(gap_)?deleted?|removed?|update_(preimage|before)";

    private static final Pattern TYPE = Pattern.compile(
            "(?i)\\$.*|[sn]|string|bool(ean)?|long|int[0-9]*|date|time.*|.*value|iso|.*(?<!nano)seconds?");

    /** A way in which a field marks a deletion. The field's name tells which. */
    public enum Mark {
        /** As Debezium's op, Delta Lake's _change_type and Snowflake's METADATA$ACTION. */
        OPERATION(WORDS + "|d|-d|-u|-"),
        /** As Maxwell's type. Under so common a name, a D is more likely a debit. */
        WORD(WORDS),
        /** SQL Server's __$operation. */
        NUMBER("1|3"),
        /** Qlik's header__change_oper. Under any other name, a B is more likely a purchase than a row before. */
        LETTER("d|b"),
        /** As Materialize's mz_diff and ClickHouse's _sign. */
        COUNT("-[1-9][0-9]*"),
        /** As Debezium's __deleted and Fivetran's _fivetran_deleted. A column of the type BIT has a byte, which may be in hexadecimal. */
        FLAG("true|t|yes|y|1|1\\.0|\\x01|(0x)?01"),
        /** As Airbyte's _ab_cdc_deleted_at. A table that allows no null has a zero or an extreme date for "never". */
        TIME("(?!-|0001-|1970-01-01|1900-01-01|9999-).*[1-9].*");

        private final Pattern saysDeleted;

        Mark(String values) {
            saysDeleted = Pattern.compile(values, Pattern.CASE_INSENSITIVE);
        }

        /** Returns why a record is refused, if this value of its field says that it is a deletion. */
        public Optional<String> refusalOf(String field, String value) {
            return saysDeleted.matcher(value.strip()).matches()
                    ? Optional.of(field + " is " + Excerpts.quote(value) + ", a deletion, but input can only be added")
                    : Optional.empty();
        }
    }

    private Deletions() {}

    /** Returns how a field or column of this name marks a deletion, if it does. */
    public static @Nullable Mark markOf(String name) {
        String letters = lettersOf(name);
        return switch (letters) {
            case "operation" -> name.startsWith("__$") ? Mark.NUMBER : Mark.OPERATION;
            case "op",
                    "optype",
                    "operationtype",
                    "changetype",
                    "changeoperation",
                    "modtype",
                    "rowkind",
                    "cdcop",
                    "cdcoperation",
                    "metadataaction",
                    "syschangeoperation",
                    "headeroperation",
                    "hoodieoperation" -> Mark.OPERATION;
            case "headerchangeoper" -> Mark.LETTER;
            case "mzdiff" -> Mark.COUNT;
            case "sign" -> name.startsWith("_") ? Mark.COUNT : null;
            case "type", "action", "event", "eventname", "eventtype" -> Mark.WORD;
            case "deleted", "isdeleted", "deletedflag", "deleteflag" -> Mark.FLAG;
            case "deletedat", "deletedon" -> Mark.TIME;
            // Connectors start their own fields with an underscore. Any other, as sender_deleted, is about something
            // else.
            default ->
                !name.startsWith("_")
                        ? null
                        : letters.endsWith("deleted") ? Mark.FLAG : letters.endsWith("deletedat") ? Mark.TIME : null;
        };
    }

    /**
     * Returns why a record is refused, if the JSON field whose value the parser is on says that it is a deletion. An
     * object in which feeds keep their own fields is read to its end, and so is one that wraps a mark.
     */
    public static Optional<String> refusalOf(String name, JsonParser value) {
        if (value.currentToken() == JsonToken.START_OBJECT && isOfAFeed(name)) {
            return refusalInObject(value);
        }
        Mark mark = markOf(name);
        return mark == null ? Optional.empty() : mark.refusalOf(name, unwrapped(value));
    }

    /**
     * Returns a value's text, or the one that it wraps: a list's first, or that under the name of a type. MongoDB writes a time as
     * <code>{"$date": ...}</code>, and Avro, DynamoDB, Go and Firestore have such names too.
     */
    private static String unwrapped(JsonParser value) {
        if (value.currentToken().isScalarValue()) {
            return value.getString();
        }
        boolean isList = value.currentToken() == JsonToken.START_ARRAY;
        String wrapped = null;
        for (int depth = 1; depth > 0; ) {
            JsonToken token = value.nextToken();
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (wrapped == null && token.isScalarValue() && (isList || namesAType(value.currentName()))) {
                wrapped = value.getString();
            }
        }
        return wrapped == null ? "" : wrapped;
    }

    private static boolean namesAType(@Nullable String key) {
        return key != null && TYPE.matcher(key).matches();
    }

    /** Throws the refusal, if there is one. */
    public static void refuse(Optional<String> refusal) {
        if (refusal.isPresent()) {
            throw new IllegalArgumentException(refusal.orElseThrow());
        }
    }

    private static boolean isOfAFeed(String name) {
        return switch (lettersOf(name)) {
            case "meta", "metadata", "sourcemetadata", "header", "headers", "changeeventheader", "payload" -> true;
            default -> false;
        };
    }

    private static Optional<String> refusalInObject(JsonParser object) {
        Optional<String> first = Optional.empty();
        for (String name = object.nextName(); name != null; name = object.nextName()) {
            object.nextToken();
            Optional<String> refusal = refusalOf(name, object);
            first = first.isPresent() ? first : refusal;
            object.skipChildren();
        }
        return first;
    }

    /** This runs for each field of each record, so it uses no pattern. */
    private static String lettersOf(String name) {
        StringBuilder letters = new StringBuilder(name.length());
        for (int at = 0; at < name.length(); at++) {
            if (Character.isLetterOrDigit(name.charAt(at))) {
                letters.append(name.charAt(at));
            }
        }
        return letters.toString().toLowerCase(Locale.ROOT);
    }
}
