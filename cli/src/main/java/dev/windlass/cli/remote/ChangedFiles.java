package dev.windlass.cli.remote;

import dev.windlass.api.Rows;
import dev.windlass.cli.remote.FileBatches.Cut;
import dev.windlass.client.Status;
import dev.windlass.client.Turn;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.FileLinks;
import dev.windlass.files.SortedRows;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.net.HttpURLConnection;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Finds the rows that an earlier form of some files has left in open windows. A file that has grown, been edited or been joined with others shares no
 * batch's key with that form. So it is known by its first and its last link, which each have a lasting key, and its rows are then compared with the windows'.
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
    private final Consumer<String> notices;
    private final long lastOfOthers;

    /** By window, how often it has each link beyond the rows that have been met. */
    private final NavigableMap<Long, Long2IntOpenHashMap> unmet = new TreeMap<>();

    private boolean mayRead = true;

    /** Makes these files known to later runs. */
    ChangedFiles(WindlassClient client, Status cluster, SortedRows links, Consumer<String> notices) {
        this.client = client;
        this.cluster = cluster;
        this.notices = notices;
        Forms own = new Forms(links.fingerprintOfAll(), links.lastWindow());
        lastOfOthers = links.fingerprintsOfEnds().stream()
                .gather(Gatherers.mapConcurrent(KEYS_AT_ONCE, end -> register(client, "file-end-" + end, own)))
                .filter(earlier -> !earlier.equals(own))
                .mapToLong(Forms::lastWindow)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Returns the places of the rows that the cluster has. It gets each batch in turn, before that is sent. */
    BitSet knownIn(Cut cut) {
        BitSet known = new BitSet();
        long firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        unmet.headMap(cut.firstWindow()).clear();
        for (int row = 0; cut.firstWindow() <= lastOfOthers && row < cut.links().size(); row++) {
            long window = cluster.windowOf(LinkRows.time(cut.links(), row));
            if (mayRead && window >= firstOpen && window <= lastOfOthers) {
                Long2IntOpenHashMap links = unmet.computeIfAbsent(window, this::read);
                long link = KnownLinks.hashOf(cut.links(), row);
                if (links.get(link) > 0) {
                    links.addTo(link, -1);
                    known.set(row);
                }
            }
        }
        return known;
    }

    private Long2IntOpenHashMap read(long window) {
        Long2IntOpenHashMap links = new Long2IntOpenHashMap();
        if (!KnownLinks.readAccepted(client, window, all -> {
            links.clear();
            all.forEach(link -> links.addTo(KnownLinks.hashOf(link), 1));
        })) {
            mayRead = false;
            notices.accept(
                    "Another form of these files was sent before, and window " + window
                            + " cannot be read to compare them, which takes the role 'read'. Rows that both have count again in open windows.");
        }
        return links;
    }

    /** Returns the forms that the key had before, or the given one if it had none. */
    private static Forms register(WindlassClient client, String key, Forms own) {
        Turn turn = client.turnOf(key);
        while (true) {
            Forms earlier = turn.number() == 0 ? own : Forms.parse(turn.memo());
            Turn next = new Turn(turn.number() + 1, earlier.and(own).memo());
            if (next.memo().equals(turn.memo())) {
                return earlier;
            }
            try {
                var _ = client.send(
                        FileBatches.encode(key, new Rows(FileLinks.WIDTH)).inTurn(next));
            } catch (WindlassException e) {
                if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
                    throw e;
                }
            }
            // Another run may have taken the turn first.
            turn = client.turnOf(key);
            if (turn.equals(next)) {
                return earlier;
            }
        }
    }
}
