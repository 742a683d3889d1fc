package dev.windlass.cli.remote.kafka.fields;

import dev.windlass.files.LiteralIds;
import dev.windlass.text.Doubt;
import java.util.Optional;

/** Makes ids of the values in one field of Kafka's records. Each is judged without its prefix, which could hide what is wrong. */
record FieldIds(String field, String prefix, LiteralIds literal) {
    /** Returns the id of an account to tag, or throws an {@link IllegalArgumentException}. */
    String account(String value) {
        return unlessRefused(value, doubtAbout(value).map(doubt -> refusal(doubt, value)));
    }

    /** Returns the id of a link's end, or throws an {@link IllegalArgumentException}. */
    String end(String value) {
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
