package dev.windlass.server.backup;

import dev.windlass.engine.Turn;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.stored.StoredValue;
import java.util.List;

/**
 * What a backup tells Kafka sources: see {@link TopicPlaces}. Part of the stored format.
 *
 * @param complete whether a partition that is not among them had not been read
 */
public record SavedTurns(boolean complete, List<Saved> turns) {
    /** Those of a backup before format 6. */
    public static final SavedTurns UNKNOWN = new SavedTurns(false, List.of());

    /** Those of a cluster that comes from no backup. */
    public static final SavedTurns NONE = new SavedTurns(true, List.of());

    static final String UNKNOWN_PLACE = "?";

    /** A memo as of the start of a window, which is the first that the backup lacks. */
    public record Saved(String name, long window, String memo) {}

    /** Returns where a restored cluster keeps them. */
    public static StoredValue<SavedTurns> storedIn(Metadata metadata) {
        var format = new StoredFormat<>("backup's record of Kafka topics", SavedTurns.class, "SavedTurns");
        return new StoredValue<>(metadata, "server.saved-turns", format, UNKNOWN);
    }

    public Turn turnOf(String name) {
        return turns.stream()
                .filter(saved -> saved.name().equals(name))
                .map(saved -> new Turn(saved.window(), saved.memo()))
                .findFirst()
                .orElse(new Turn(0, complete ? "" : UNKNOWN_PLACE));
    }
}
