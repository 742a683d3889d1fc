package dev.windlass.kafka.source.delivery;

import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.log.RecordChecksum;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a partition had been read, which is the part of a {@link Bookmark} that a backup keeps. As text it is
 * {@code 7/POSITION/[MARK_FROM:CHECKSUM]/BEGINNING[,TIME@POSITION]...[,TIME!POSITION]...}.
 */
public record BackupPlace(Position position, @Nullable RecordChecksum mark, TimeBounds floors) {
    /** The stored text that says that it is not known how far a partition had been read. */
    public static final String UNKNOWN = "?";

    /** Separates the place from the rest of a memo, which is the text in which the cluster stores a {@link Bookmark}. The place comes last. */
    static final String SIGN = "#";

    /** Returns the text of the place at the end of a bookmark's memo, or {@link #UNKNOWN} if it has none. */
    static String wordIn(String memo) {
        return memo.contains(SIGN) ? memo.substring(memo.indexOf(SIGN) + 1) : UNKNOWN;
    }

    /** Returns the place in a backup's entry, unless that is empty or unknown. */
    public static Optional<BackupPlace> in(Turn saved) {
        return Optional.of(saved.memo())
                .filter(word -> !word.isEmpty() && !word.equals(UNKNOWN))
                .map(BackupPlace::parse);
    }

    /** A place in a partition, and a window. No link before that place counts in a later window. */
    public record OfWindow(long window, BackupPlace place) {
        public TimeBounds.BackedUp asBound(Status cluster) {
            return new TimeBounds.BackedUp(place.position(), cluster.startOf(window + 1));
        }
    }

    /** Parses a backup's list {@code WINDOW=PLACE;...}, and leaves out the places that are unknown. */
    public static List<OfWindow> byWindow(String memo) {
        return Stream.of(memo.split(";", -1))
                .map(word -> word.split("=", 2))
                .filter(fields -> fields.length == 2 && !fields[1].equals(UNKNOWN))
                .map(fields -> new OfWindow(Long.parseLong(fields[0]), parse(fields[1])))
                .toList();
    }

    String word() {
        return String.join(
                "/", Bookmark.FORMAT_WITH_PLACE, position.word(), mark == null ? "" : mark.word(), floors.word());
    }

    public static BackupPlace parse(String word) {
        String[] words = word.split("/", -1);
        Bookmark.requireCurrent(words[0]);
        return new BackupPlace(Position.parse(words[1]), RecordChecksum.parse(words[2]), TimeBounds.parse(words[3]));
    }
}
