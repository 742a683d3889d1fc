package dev.windlass.cli.remote;

import dev.windlass.cli.remote.FileBatches.Cut;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.Landmarks;
import dev.windlass.files.SortedRows;
import dev.windlass.text.CommandFailure;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Finds the rows that an earlier form of some files has left in open windows. A file that has grown, been edited or been joined with others shares no
 * batch's key with that form. So it is known by its first and its last link, which each have a lasting key, or else as one of the {@link RecentFiles}. Its rows are then compared with the windows'.
 */
final class ChangedFiles {
    private static final String SEVERAL_FORMS = "several";
    private static final int KEYS_AT_ONCE = 16;

    /** The memo of such a key: the fingerprint of all files that were sent with that link, and how far any of them went. */
    private record Forms(String fingerprint, long lastWindow) {
        static Forms parse(String memo) {
            int colon = memo.indexOf(':');
            return new Forms(memo.substring(0, colon), Long.parseLong(memo.substring(colon + 1)));
        }

        Forms and(Forms other) {
            return equals(other) ? this : new Forms(SEVERAL_FORMS, Math.max(lastWindow, other.lastWindow));
        }

        String memo() {
            return fingerprint + ":" + lastWindow;
        }
    }

    private final WindlassClient client;
    private final Status cluster;
    private final long firstOpen;
    private final long lastOfOthers;

    /** By window, how often it has each link beyond the rows that have been met. */
    private final NavigableMap<Long, Long2IntOpenHashMap> unmet = new TreeMap<>();

    private boolean mayRead = true;

    /** Makes these files known to later runs. If they {@code areNew}, nothing is compared. */
    ChangedFiles(WindlassClient client, Status cluster, SortedRows links, boolean areNew) {
        this.client = client;
        this.cluster = cluster;
        this.firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        Forms own = new Forms(links.fingerprintOfAll(), links.lastWindow());
        long last = LongStream.concat(
                        links.fingerprintsOfEnds().stream()
                                .gather(Gatherers.mapConcurrent(
                                        KEYS_AT_ONCE, end -> register(client, "file-end-" + end, own)))
                                .filter(earlier -> !earlier.equals(own))
                                .mapToLong(Forms::lastWindow),
                        RecentFiles.register(client, links, firstOpen).stream().mapToLong(Landmarks::lastWindow))
                .max()
                .orElse(Long.MIN_VALUE);
        lastOfOthers = areNew ? Long.MIN_VALUE : last;
    }

    /** Returns the places of the rows that the cluster has. It gets each batch in turn, before that is sent. */
    BitSet knownIn(Cut cut) {
        BitSet known = new BitSet();
        boolean isInDoubt = false;
        unmet.headMap(cut.firstWindow()).clear();
        for (int row = 0; cut.firstWindow() <= lastOfOthers && row < cut.links().size(); row++) {
            long window = cluster.windowOf(LinkRows.time(cut.links(), row));
            if (window >= firstOpen && window <= lastOfOthers) {
                Long2IntOpenHashMap links = unmet.computeIfAbsent(window, this::read);
                isInDoubt |= !mayRead;
                long link = KnownLinks.hashOf(cut.links(), row);
                if (links.get(link) > 0) {
                    links.addTo(link, -1);
                    known.set(row);
                }
            }
        }
        // A batch that has been sent needs no comparing.
        if (isInDoubt && client.turnOf(cut.key()).number() == 0) {
            throw new CommandFailure(
                    "another form of these files was sent before, and the open windows cannot be read to leave out its rows."
                            + " That takes a token with the role 'read' too, and nodes of this release. Or give --as-new, and those rows count again");
        }
        return known;
    }

    private Long2IntOpenHashMap read(long window) {
        Long2IntOpenHashMap links = new Long2IntOpenHashMap();
        mayRead = mayRead
                && KnownLinks.readAccepted(client, window, all -> {
                    links.clear();
                    all.forEach(link -> links.addTo(KnownLinks.hashOf(link), 1));
                });
        return links;
    }

    /** Returns the forms that the key had before, or the given one if it had none. */
    private static Forms register(WindlassClient client, String key, Forms own) {
        Function<String, Forms> parse = memo -> memo.isEmpty() ? own : Forms.parse(memo);
        return parse.apply(
                Memos.update(client, key, memo -> parse.apply(memo).and(own).memo()));
    }
}
