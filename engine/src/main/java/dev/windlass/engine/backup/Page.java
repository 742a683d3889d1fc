package dev.windlass.engine.backup;

import dev.windlass.engine.state.WindowChanges;
import dev.windlass.engine.wire.Checksummed;
import dev.windlass.engine.wire.StoredFormat;

/**
 * A few megabytes of one partition's backup. Part of the stored format.
 *
 * @param position where it starts; it means something only to the cluster that made the page
 * @param next the position of the following page, or {@link #END}
 */
public record Page(long window, int partition, long position, long next, WindowChanges rows) {
    public static final long FIRST = 0;
    public static final long END = -1;

    private static final StoredFormat<Page> FORMAT = new StoredFormat<>("page of a backup", Page.class, "BackupPage");

    /** Returns the stored form, which ends with its own checksum. */
    public byte[] encode() {
        return Checksummed.of(FORMAT.encode(this));
    }

    /** Throws {@link IllegalArgumentException} for bytes that are damaged, or are of a later release. */
    public static Page decode(byte[] bytes) {
        byte[] content = Checksummed.contentOf(bytes)
                .orElseThrow(() -> new IllegalArgumentException("The page does not match its checksum"));
        try {
            return FORMAT.decode(content);
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("The page cannot be read. " + e.getMessage(), e);
        }
    }
}
