package dev.windlass.kafka;

import dev.windlass.client.Status;
import java.util.List;
import java.util.stream.Stream;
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

    /** A place before which no link counts in a later window than this. */
    record OfWindow(long window, Place place) {
        Floors.BackedUp asBound(Status cluster) {
            return new Floors.BackedUp(place.position(), cluster.startOf(window + 1));
        }
    }

    /** Reads a backup's {@code WINDOW=PLACE;...}, less the places that are unknown. */
    static List<OfWindow> byWindow(String memo) {
        return Stream.of(memo.split(";", -1))
                .map(word -> word.split("=", 2))
                .filter(fields -> fields.length == 2 && !fields[1].equals(UNKNOWN))
                .map(fields -> new OfWindow(Long.parseLong(fields[0]), parse(fields[1])))
                .toList();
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
