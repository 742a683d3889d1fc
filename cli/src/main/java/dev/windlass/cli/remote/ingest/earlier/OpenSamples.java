package dev.windlass.cli.remote.ingest.earlier;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.ingest.sending.KnownLinks;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.FileLinks;
import dev.windlass.files.SortedRows;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;

/**
 * Recognises from the open windows' contents that another version of some files was sent, if nothing else shows that. It assumes so
 * if the files have most of the links in a sample of one window.
 */
final class OpenSamples {
    static final long NO_WINDOW = Long.MIN_VALUE;

    /** How many of a window's links are sampled. A live window may have millions, and could close while all of them were being read. */
    private static final int SAMPLE_LINKS = 1_000;

    private static final int MOST_WINDOWS = 16;
    private static final int BLOCK_ROWS = 2_048;

    private OpenSamples() {}

    /**
     * Returns the last window in which another version of the files may have left rows, or {@link #NO_WINDOW}. Call it before any
     * link is taken from {@code links}.
     */
    static long lastWindowOfOtherForm(WindlassClient client, Status cluster, SortedRows links) {
        long firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        long last = Math.min(links.lastWindow(), firstOpen + cluster.futureWindows());
        try {
            long window = links.hasNext() ? Math.max(firstOpen, links.nextWindow()) : Long.MAX_VALUE;
            for (int read = 0; window <= last && read < MOST_WINDOWS; read++, window++) {
                LongSet sample = new LongOpenHashSet();
                boolean mayRead = KnownLinks.readAccepted(
                        client,
                        window,
                        all -> all.limit(SAMPLE_LINKS).forEach(link -> sample.add(KnownLinks.hashOf(link))));
                if (!mayRead) {
                    break;
                }
                if (!sample.isEmpty() && hasMostOf(sample, window, links)) {
                    return last;
                }
            }
            return NO_WINDOW;
        } finally {
            links.rewind();
        }
    }

    /** Tells whether the files have most of a window's sampled links. It consumes {@code links} up to the end of that window. */
    private static boolean hasMostOf(LongSet sample, long window, SortedRows links) {
        int size = sample.size();
        Rows block = new Rows(FileLinks.WIDTH);
        while (links.hasNext() && links.nextWindow() <= window) {
            boolean isInWindow = links.nextWindow() == window;
            block.truncate(0);
            links.take(block, BLOCK_ROWS);
            for (int row = 0; isInWindow && row < block.size(); row++) {
                sample.remove(KnownLinks.hashOf(block, row));
            }
        }
        return 2 * sample.size() < size;
    }
}
