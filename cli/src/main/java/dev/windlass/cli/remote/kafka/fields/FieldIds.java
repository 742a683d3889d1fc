package dev.windlass.cli.remote.kafka.fields;

import dev.windlass.files.LiteralIds;
import dev.windlass.text.Doubt;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;

/** Makes ids of the values in one field of Kafka's records. Each is judged without its prefix, which could hide what is wrong. */
record FieldIds(String field, String prefix, Spelling spelling, LiteralIds literal) {
    /** How a value becomes an id. All but the first are for bytes, which Kafka Connect writes in base64. */
    enum Spelling {
        AS_IT_IS,
        HEX,
        /** A big-endian number in two's complement, as a decimal with the scale 0 is. */
        DECIMAL
    }

    /** Returns the id of an account to tag, or throws an {@link IllegalArgumentException}. */
    String account(String text) {
        String value = spell(text);
        return unlessRefused(value, doubtAbout(value).map(doubt -> refusal(doubt, value)));
    }

    /** Returns the id of a link's end, or throws an {@link IllegalArgumentException}. */
    String end(String text) {
        String value = spell(text);
        return unlessRefused(value, refusalOfEnd(value));
    }

    /**
     * Returns why a value cannot be an account's id, if so. A placeholder that the cluster can recognise too is left to the cluster,
     * which may have been told to accept it.
     */
    private Optional<String> refusalOfEnd(String value) {
        return doubtAbout(value)
                .filter(doubt ->
                        !doubt.isPlaceholder() || !Doubt.about(prefix + value).equals(Optional.of(doubt)))
                .map(doubt -> refusal(doubt, value));
    }

    private String spell(String text) {
        try {
            return switch (spelling) {
                case AS_IT_IS -> text;
                case HEX -> HexFormat.of().formatHex(Base64.getDecoder().decode(text));
                case DECIMAL -> new BigInteger(Base64.getDecoder().decode(text)).toString();
            };
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(field + " is not bytes in base64", e);
        }
    }

    private Optional<Doubt> doubtAbout(String value) {
        return Doubt.about(value).filter(_ -> !literal.include(value) && !literal.include(prefix + value));
    }

    private String refusal(Doubt doubt, String value) {
        return field + " " + doubt.refusalOf(value);
    }

    private String unlessRefused(String value, Optional<String> refusal) {
        if (refusal.isPresent()) {
            throw new IllegalArgumentException(refusal.orElseThrow());
        }
        return prefix + value;
    }
}
