package dev.windlass.cli.remote.kafka.fields;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.service.links.JsonAccount;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads a topic as the accounts that have a tag. A record gives the tag, and a tombstone or a deletion takes it away. */
final class RecordTags implements RecordParser {
    /** A change feed has the new row under this name, and null there once the row is deleted. */
    private static final String AFTER = "/after/";

    private static final String BEFORE = "/before/";

    /** Matches a value that is plain text. Anything else may be a record in a format that is not understood, and could mark a deletion. */
    private static final Pattern PLAIN_TEXT = Pattern.compile("(?!\\s*null\\s*$)[^{\\p{Cc}\ufffd]*+\\s*");

    /**
     * Matches the start of a key that is a JSON array, or a row that Kafka Connect has printed. An IPv6 address in brackets does not
     * match.
     */
    private static final Pattern WRAPPED = Pattern.compile("\\[\\s*([\"{]|-?[0-9.]+\\s*[,\\]])|Struct\\{");

    /** Kafka Connect may wrap a tombstone in an envelope, whose payload is then null. */
    private static final JsonFields PAYLOAD = new JsonFields(List.of("payload"));

    private final String tag;
    private final FieldIds ids;
    private final @Nullable String field;
    private final JsonFields newRow;

    /** The paths of the account's field in a row, in a deleted row and in a key. */
    private final JsonFields ofRow;

    private final JsonFields ofDeletedRow;
    private final JsonFields ofKey;

    /** Creates a parser for a tag. If {@code field} is null, the account is the record's key. */
    RecordTags(String tag, @Nullable String field, FieldIds ids) {
        this.tag = TagRows.checkName(tag);
        this.field = field;
        this.ids = ids;
        // If the account is the key, the value is read only for a change feed's new row ("after"), which may be marked
        // as deleted.
        ofRow = new JsonFields(field == null ? List.of(AFTER, "/payload" + AFTER) : List.of(field));
        int at = field == null || !field.startsWith("/") ? -1 : field.indexOf(AFTER);
        if (field == null || at < 0) {
            newRow = new JsonFields(List.of("/after", "/payload/after"));
            ofDeletedRow = ofRow;
            ofKey = ofRow;
        } else {
            String envelope = field.substring(0, at);
            String inRow = field.substring(at + AFTER.length());
            newRow = new JsonFields(List.of(envelope + "/after"));
            ofDeletedRow = new JsonFields(List.of(envelope + BEFORE + inRow));
            ofKey = new JsonFields(List.of(envelope + "/" + inRow));
        }
    }

    @Override
    public String tag() {
        return tag;
    }

    @Override
    public TagChange parse(ConsumerRecord<byte[], byte[]> record) {
        byte[] value = record.value();
        if (record.key() == null && (field == null || value == null)) {
            throw new IllegalArgumentException(
                    "The record has no key to take the account from. Give --account if its value has it");
        }
        if (field == null) {
            return changeOf(textOf(record.key()), value != null && (isPlainText(value) || !isDeletion(value)));
        }
        if (value == null) {
            return changeOf(
                    accountIn(record.key(), ofRow)
                            .or(() -> accountIn(record.key(), ofKey))
                            .orElseThrow(() -> missing(" from the tombstone's key")),
                    false);
        }
        Optional<String> account = accountIn(value, ofRow);
        if (!isDeletion(value)) {
            return changeOf(account.orElseThrow(() -> missing("")), true);
        }
        return changeOf(
                account.or(() -> accountIn(value, ofDeletedRow))
                        .or(() -> Optional.ofNullable(record.key())
                                .filter(key -> !isPlainText(key))
                                .flatMap(key -> accountIn(key, ofKey)))
                        .orElseThrow(() -> missing(" from a deletion, its row before and its key, so the tag stays")),
                false);
    }

    private Optional<String> accountIn(byte[] json, JsonFields place) {
        List<AccountId> found = new ArrayList<>();
        place.read(json, (_, id) -> found.add(JsonAccount.read(ids.field(), id)));
        return found.stream().findFirst().map(AccountId::toString);
    }

    private IllegalArgumentException missing(String where) {
        return new IllegalArgumentException(field + " is missing" + where);
    }

    private TagChange changeOf(String value, boolean isAdded) {
        return new TagChange(AccountId.parse(ids.account(value)).toString(), isAdded);
    }

    private boolean isDeletion(byte[] value) {
        List<JsonToken> rows = new ArrayList<>();
        newRow.readWithNulls(value, (_, row) -> rows.add(row.currentToken()));
        if (field == null) {
            PAYLOAD.readWithNulls(value, (_, row) -> rows.add(row.currentToken()));
        }
        return rows.contains(JsonToken.VALUE_NULL)
                || ofRow.read(value, (_, _) -> {}).isPresent();
    }

    private static boolean isPlainText(byte[] bytes) {
        return PLAIN_TEXT.matcher(new String(bytes, UTF_8)).matches();
    }

    /**
     * Returns a record's key as an account id. A key in JSON or in binary is refused, since it would give the tag to an id that no
     * link has.
     */
    private String textOf(byte[] key) {
        String refusal =
                "The key is not an account's id as plain text. Give --account if the record has it in a JSON field";
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
            if (text.isEmpty()
                    || text.startsWith("{")
                    || text.startsWith("\"")
                    || (WRAPPED.matcher(text).lookingAt() && !ids.literal().include(text))
                    || text.chars().anyMatch(Character::isISOControl)) {
                throw new IllegalArgumentException(refusal);
            }
            return text;
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(refusal, e);
        }
    }
}
