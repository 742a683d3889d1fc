package dev.windlass.cli.remote.ingest.earlier;

import dev.windlass.cli.remote.ingest.sending.FileBatches;
import dev.windlass.cli.remote.ingest.sending.FileBatches.Cut;
import dev.windlass.cli.remote.ingest.sending.KnownLinks;
import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.SortedRows;
import dev.windlass.text.CommandFailure;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the rows that an earlier version of some files has left in open windows. A file that has grown, been edited or been joined
 * with others has none of the batch keys of its earlier version. So it is recognised in another way: by its first and its last link,
 * each of which has a stored key, or as one of the {@link RecentFiles}, or else by {@link OpenSamples}. Any command that is still
 * sending the earlier version is {@linkplain SendLog stopped}, and the rows are then compared with those in the open windows.
 */
public final class ChangedFiles {
    private static final String SEVERAL_FORMS = "several";
    private static final int KEYS_AT_ONCE = 16;

    /**
     * The most commands that are remembered for one link. A command that has dropped off the list has already been stopped by a
     * later one.
     */
    private static final int MOST_COMMANDS = 32;

    /**
     * The versions of a file that have been sent, as the cluster stores them under the key of a file's first or
     * last link: a fingerprint of all files that were sent with that link, the last window that any of them
     * reached, and the latest commands that sent them. Release 0.6.0 stored no commands.
     */
    private record Forms(String fingerprint, long lastWindow, List<Long> commands) {
        static Forms parse(String memo) {
            String[] fields = memo.split(":", -1);
            return new Forms(
                    fields[0],
                    Long.parseLong(fields[1]),
                    Arrays.stream(fields)
                            .skip(2)
                            .map(HexFormat::fromHexDigitsToLong)
                            .toList());
        }

        boolean isOnly(Forms other) {
            return fingerprint.equals(other.fingerprint) && lastWindow == other.lastWindow;
        }

        Forms and(Forms other) {
            List<Long> both = commands.containsAll(other.commands)
                    ? commands
                    : Stream.concat(other.commands.stream(), commands.stream())
                            .limit(MOST_COMMANDS)
                            .toList();
            return new Forms(isOnly(other) ? fingerprint : SEVERAL_FORMS, Math.max(lastWindow, other.lastWindow), both);
        }

        String memo() {
            return fingerprint + ":" + lastWindow
                    + commands.stream()
                            .map(command -> ":" + HexFormat.of().toHexDigits(command))
                            .collect(Collectors.joining());
        }
    }

    private final WindlassClient client;
    private final Status cluster;
    private final long firstOpen;
    private final long lastOfOthers;
    private final SendLog log;

    /** For each open window, how many copies of each link it has that no row of these files has been matched with yet. */
    private final NavigableMap<Long, Long2IntOpenHashMap> unmet = new TreeMap<>();

    private boolean mayRead = true;

    /**
     * Registers these files in the cluster, so that later runs recognise them. If {@code areNew}, they are not compared with earlier
     * files.
     */
    public ChangedFiles(WindlassClient client, Status cluster, SortedRows links, boolean areNew) {
        this.client = client;
        this.cluster = cluster;
        this.firstOpen = Objects.requireNonNull(cluster.firstOpenWindow());
        long command = HexFormat.fromHexDigitsToLong(links.fingerprintOfAll(), 0, 2 * Long.BYTES);
        // Each command opens its log before it registers, so of two that start together at least one stops the other.
        // Windows are sampled only if none of these files' rows has been sent yet, since a sample would find those too.
        this.log = new SendLog(
                client,
                command,
                () -> areNew || FileBatches.wereBegun(links, client)
                        ? OpenSamples.NO_WINDOW
                        : OpenSamples.lastWindowOfOtherForm(client, cluster, links));
        Forms own = new Forms(links.fingerprintOfAll(), links.lastWindow(), List.of(command));
        List<Forms> others = Stream.concat(
                        links.fingerprintsOfEnds().stream()
                                .gather(Gatherers.mapConcurrent(
                                        KEYS_AT_ONCE, end -> register(client, "file-end-" + end, own)))
                                .filter(earlier -> !earlier.isOnly(own)),
                        RecentFiles.register(client, links, command, firstOpen).stream()
                                .map(sent ->
                                        new Forms(SEVERAL_FORMS, sent.file().lastWindow(), List.of(sent.command()))))
                .filter(earlier -> !areNew && earlier.lastWindow() >= firstOpen)
                .toList();
        others.stream()
                .flatMap(earlier -> earlier.commands().stream())
                .distinct()
                .filter(other -> other != command)
                .forEach(other -> SendLog.stop(client, other));
        lastOfOthers = others.stream()
                .mapToLong(Forms::lastWindow)
                .reduce(areNew ? OpenSamples.NO_WINDOW : log.comparedUntil(), Math::max);
    }

    /** Returns the log through which these files' batches must be sent. */
    public SendLog log() {
        return log;
    }

    /** Returns the indices of a batch's rows that the cluster already has. Call it with each batch in turn, before that is sent. */
    public BitSet knownIn(Cut cut) {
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
        // Fail only if this batch is still to be sent. One that an earlier run has sent needs no comparing.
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

    /** Adds {@code own} to what is stored under a key. Returns what was stored before, or {@code own} if nothing was. */
    private static Forms register(WindlassClient client, String key, Forms own) {
        Function<String, Forms> parse = memo -> memo.isEmpty() ? own : Forms.parse(memo);
        return parse.apply(StoredTexts.ofLinks(client)
                .update(key, memo -> parse.apply(memo).and(own).memo()));
    }
}
