package dev.windlass.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.link.AccountId;
import dev.windlass.kafka.RecordParser;
import dev.windlass.service.links.JsonAccount;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads a topic as the accounts that have a tag. A record gives the tag, and a tombstone or a deletion takes it away. */
final class RecordTags implements RecordParser {
    private final String tag;
    private final String prefix;
    private final @Nullable String field;
    private final JsonFields fields;

    /** Without a field, the account is the record's key. */
    RecordTags(String tag, @Nullable String field, String prefix) {
        this.tag = TagRows.checkName(tag);
        this.field = field;
        this.prefix = prefix;
        fields = new JsonFields(field == null ? List.of() : List.of(field));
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
            return changeOf(textOf(record.key()), value != null && !isDeletion(value));
        }
        String name = field;
        List<AccountId> found = new ArrayList<>();
        boolean isDeletion = fields.read(
                        value == null ? record.key() : value, (_, id) -> found.add(JsonAccount.read(name, id)))
                .isPresent();
        if (found.isEmpty()) {
            throw new IllegalArgumentException(
                    name + " is missing" + (value == null ? " from the tombstone's key" : ""));
        }
        return changeOf(found.getFirst().toString(), value != null && !isDeletion);
    }

    private TagChange changeOf(String id, boolean isAdded) {
        return new TagChange(AccountId.parse(prefix + id).toString(), isAdded);
    }

    /** Beside a key that is the account, a value may be anything. But JSON can mark a deletion, so it must be readable. */
    private boolean isDeletion(byte[] value) {
        try {
            return fields.read(value, (_, _) -> {}).isPresent();
        } catch (IllegalArgumentException e) {
            if (JsonFields.startsLikeAnObject(value)) {
                throw e;
            }
            return false;
        }
    }

    /** A key in JSON or in binary would give the tag to an id that no link has. */
    private static String textOf(byte[] key) {
        String refusal =
                "The key is not an account's id as plain text. Give --account if the record has it in a JSON field";
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
            if (text.isEmpty()
                    || text.startsWith("{")
                    || text.startsWith("\"")
                    || text.chars().anyMatch(Character::isISOControl)) {
                throw new IllegalArgumentException(refusal);
            }
            return text;
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(refusal, e);
        }
    }
}
