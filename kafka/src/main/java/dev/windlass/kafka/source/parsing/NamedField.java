package dev.windlass.kafka.source.parsing;

import dev.windlass.kafka.source.takeover.FieldSearch;

/**
 * A field that an option names, and that a record may lack. A mistyped name looks the same, and would lose what the field holds. So a
 * record may lack it only once another has had it: see {@link FieldSearch}. For any thread.
 */
public final class NamedField {
    /**
     * A new partition's first this many records may all lack a field before its name is doubted, since most records lack some link.
     * See {@code MissedLinks}.
     */
    public static final int OFFSETS_WITHOUT_PROOF = 1_000;

    /**
     * Thrown for a record that lacks a named field which no record has had yet, so that the name may be wrong. Unlike an invalid
     * record, it gets no verdict.
     */
    public static final class Unseen extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unseen(NamedField field) {
            super(
                    field + " has been in no record",
                    null,
                    /* enableSuppression= */ false,
                    /* writableStackTrace= */ false);
        }
    }

    private final String option;
    private final String name;
    private volatile boolean isSeen;
    private volatile boolean wasMissed;

    public NamedField(String option, String name) {
        this.option = option;
        this.name = name;
    }

    public String name() {
        return name;
    }

    public boolean isSeen() {
        return isSeen;
    }

    /** Notes that a record has this field, which shows that the name is right, even if its value is null. */
    public void noteSeen() {
        if (!isSeen) {
            isSeen = true;
        }
    }

    /** Throws unless some record has had this field. A parser calls it before it returns links that lack the field's value. */
    public void requireSeen() {
        if (!isSeen) {
            wasMissed = true;
            throw new Unseen(this);
        }
    }

    public boolean isInDoubt() {
        return wasMissed && !isSeen;
    }

    @Override
    public String toString() {
        return "the field '" + name + "' of " + option;
    }
}
