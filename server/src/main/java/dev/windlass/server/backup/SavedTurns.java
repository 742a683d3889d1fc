package dev.windlass.server.backup;

import dev.windlass.engine.Turn;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.stored.StoredValue;
import java.util.List;
import java.util.stream.Stream;

/**
 * The Kafka sources' progress as a backup stores it: see {@link TopicPlaces}. Part of the stored format.
 *
 * @param complete whether the list is complete, so that a Kafka partition which it lacks had not been read
 */
public record SavedTurns(boolean complete, List<Saved> turns) {
    /** The Kafka progress of a backup before format 6, which did not record any. */
    public static final SavedTurns UNKNOWN = new SavedTurns(false, List.of());

    /** The saved Kafka progress of a cluster that was not restored from a backup: there is none. */
    public static final SavedTurns NONE = new SavedTurns(true, List.of());

    static final String UNKNOWN_PLACE = "?";

    /**
     * The prefix of the names under which Kafka consumer groups are listed. Each such entry's text is
     * {@code PREFIX/WRITER}.
     */
    static final String READERS = "kafka-readers-";

    /** The name of an entry that is present if the cluster's windows closed by the wall clock. */
    static final String LIVE = "kafka-live";

    /** The suffix of the name of a Kafka partition that is read for tags. */
    static final String OF_TAGS = "-tags";

    /** An entry which says that the progress of any unlisted Kafka partition of tags is unknown. */
    private static final Saved UNLISTED_TAGS = new Saved("unlisted" + OF_TAGS, 0, UNKNOWN_PLACE);

    /** One named entry: its text (memo) as of the start of a window, which is the first that the backup lacks. */
    public record Saved(String name, long window, String memo) {}

    /** Returns the metadata value in which a restored cluster keeps its backup's Kafka progress. */
    public static StoredValue<SavedTurns> storedIn(Metadata metadata) {
        var format = new StoredFormat<>("backup's record of Kafka topics", SavedTurns.class, "SavedTurns");
        return new StoredValue<>(metadata, "server.saved-turns", format, UNKNOWN);
    }

    /**
     * Returns these entries with a note that unlisted Kafka partitions may have been read for tags. Sources of tags
     * of release 0.5.0 registered nowhere, so a cluster that has run that release may have had any.
     */
    public SavedTurns withUnlistedTags() {
        return with(UNLISTED_TAGS);
    }

    /** Returns these entries with one which says that the cluster's windows closed as time passed. */
    public SavedTurns ofLiveCluster() {
        return with(new Saved(LIVE, 1, ""));
    }

    /** Tells whether these entries say that the cluster's windows closed as time passed. */
    public boolean areOfLiveCluster() {
        return turnOf(LIVE).number() > 0;
    }

    /** Returns a backup's Kafka progress, for its restore. */
    public static SavedTurns of(Description backup) {
        return backup.live() ? backup.topics().ofLiveCluster() : backup.topics();
    }

    /**
     * Returns the writer names of the Kafka groups that still have links to send for {@code window} or a later one. Only a backup of
     * format 6 lists them here.
     */
    public List<String> writersAwaitedBy(long window) {
        return turns.stream()
                .filter(saved -> saved.name().startsWith(READERS) && saved.window() >= window)
                .map(saved -> writerIn(saved.memo()))
                .toList();
    }

    static String writerIn(String reader) {
        return reader.substring(reader.indexOf('/') + 1);
    }

    private SavedTurns with(Saved first) {
        return new SavedTurns(
                complete,
                Stream.concat(Stream.of(first), turns.stream()).distinct().toList());
    }

    public Turn turnOf(String name) {
        boolean isUnread = complete && !(name.endsWith(OF_TAGS) && turns.contains(UNLISTED_TAGS));
        return turns.stream()
                .filter(saved -> saved.name().equals(name))
                .map(saved -> new Turn(saved.window(), saved.memo()))
                .findFirst()
                .orElse(new Turn(0, isUnread ? "" : UNKNOWN_PLACE));
    }
}
