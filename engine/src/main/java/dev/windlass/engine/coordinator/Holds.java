package dev.windlass.engine.coordinator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where the holds and the named writers are stored.
 *
 * @param all the holds that a release before 0.5.0 has left here, until they are moved to the pages
 * @param pages how many pages of them the metadata store has
 */
record Holds(List<Hold> all, int pages) {
    static final Holds NONE = new Holds(List.of(), 0);

    /** Keeps {@code firstOpen} and all later windows open. */
    record Hold(String name, long firstOpen, long leftMillis) {
        private Hold covering(Hold other) {
            return new Hold(name, Math.min(firstOpen, other.firstOpen), Math.max(leftMillis, other.leftMillis));
        }
    }

    /**
     * Returns the holds, with those of the same name merged. In older releases, all holds beyond the hundredth shared
     * one name.
     */
    List<Hold> oneForEachName() {
        Map<String, Hold> byName = new TreeMap<>();
        all.forEach(hold -> byName.merge(hold.name(), hold, Hold::covering));
        return List.copyOf(byName.values());
    }
}
