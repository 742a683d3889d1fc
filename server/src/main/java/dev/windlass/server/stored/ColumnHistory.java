package dev.windlass.server.stored;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.jobs.ColumnPlaces;

/**
 * The positions in the stored rows of all columns that a cluster's jobs have had. Each node adds its job's as it
 * starts, and a backup carries them on.
 */
public final class ColumnHistory {
    public static final String KEY = "server.columns";
    public static final StoredFormat<ColumnPlaces> FORMAT =
            new StoredFormat<>("record of the job's columns", ColumnPlaces.class, "ColumnPlaces");

    private final StoredValue<ColumnPlaces> stored;

    public ColumnHistory(Metadata metadata) {
        stored = new StoredValue<>(metadata, KEY, FORMAT, ColumnPlaces.NONE);
    }

    public ColumnPlaces read() {
        return stored.read();
    }

    /** Adds the columns' positions from a backup, which the running job must fit. */
    public void restore(ColumnPlaces saved) {
        var _ = stored.update(known -> known.and(saved));
    }
}
