package dev.windlass.kafka;

import org.jspecify.annotations.Nullable;

/** The part of a {@link Bookmark} that a backup keeps: {@code 7/POSITION/[MARK_FROM:CHECKSUM]/BEGINNING[,TIME@POSITION]...[,TIME!POSITION]...}. */
record Place(Position position, @Nullable Mark mark, Floors floors) {
    /** Stands for a place that nobody knows. */
    static final String UNKNOWN = "?";

    /** It comes before the place, which ends a memo. */
    static final String SIGN = "#";

    /** Returns the word of a memo's place. */
    static String wordIn(String memo) {
        return memo.contains(SIGN) ? memo.substring(memo.indexOf(SIGN) + 1) : UNKNOWN;
    }

    String word() {
        return String.join("/", Bookmark.FORMAT, position.word(), mark == null ? "" : mark.word(), floors.word());
    }

    static Place parse(String word) {
        String[] words = word.split("/", -1);
        Bookmark.requireCurrent(words[0]);
        return new Place(Position.parse(words[1]), Mark.parse(words[2]), Floors.parse(words[3]));
    }
}
