package dev.windlass.cli.remote.ingest.sending;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.windlass.api.Rows;
import dev.windlass.client.Batch;
import dev.windlass.client.WindlassClient;
import dev.windlass.components.link.Link;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.FileLinks;
import dev.windlass.files.SortedRows;
import dev.windlass.files.export.LinksCsv;
import dev.windlass.text.StrayQuotes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Cuts a file's links into batches. The cuts and the keys depend only on the links and the windows' length, never on the cluster's
 * state, so a second run sends the very same batches and the cluster knows which it has. A second run may allow ids that the first
 * refused, so links with such ids go in {@link AllowedIdLinks batches of their own}.
 */
public final class FileBatches {
    private static final int MAX_LINKS = 1 << 15;
    public static final int MAX_WINDOWS = 1_024;

    /** The most text in a batch. Even with quotes doubled and a last step added, it stays well under a request's limit of 16 MiB. */
    private static final int MAX_TEXT_BYTES = 2 << 20;

    private static final int STEP_LINKS = 2_048;

    /** One batch: its key, and its links in the layout of {@link FileLinks} and in the order of their windows. */
    public record Cut(String key, Rows links, long firstWindow, long lastWindow) {}

    public interface Listener {
        void taken(long window, int links);
    }

    private final SortedRows links;
    private final Listener listener;
    private final boolean setsAside;
    private final Queue<Cut> setAside = new ArrayDeque<>();
    private long count;
    private int lastTextBytes;

    public FileBatches(SortedRows links, Listener listener) {
        this.links = links;
        this.listener = listener;
        setsAside = links.vouchedFor() > 0 && links.vouchedFor() <= Math.min(AllowedIdLinks.MOST, links.size() - 1);
    }

    /**
     * Release 0.5.0 set no links aside. If it has sent any batch of these files, they are cut into the same batches, with the same
     * keys, as it used.
     */
    public static void followEarlierRelease(SortedRows links, WindlassClient client) {
        if (links.vouchedFor() > 0 && isAnyFirstKeyUsed(links.fingerprintOfAll(), links, client)) {
            links.treatVouchedAsPlain();
        }
    }

    /** Tells whether an earlier run has sent any batch of these files. */
    public static boolean wereBegun(SortedRows links, WindlassClient client) {
        return isAnyFirstKeyUsed(links.fingerprint(), links, client);
    }

    private static boolean isAnyFirstKeyUsed(String fingerprint, SortedRows links, WindlassClient client) {
        return LongStream.range(0, Math.min(links.size(), Pipeline.MOST_EVER_UNDER_WAY))
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        Pipeline.MOST_EVER_UNDER_WAY, number -> client.turnOf(keyOf(fingerprint, number))))
                .toList()
                .stream()
                .anyMatch(turn -> turn.number() > 0);
    }

    private static String keyOf(String fingerprint, long number) {
        return "file-" + fingerprint + "-" + number;
    }

    public boolean hasNext() {
        return links.hasNext() || !setAside.isEmpty();
    }

    public Cut next() {
        if (!setAside.isEmpty()) {
            return setAside.remove();
        }
        Rows rows = new Rows(FileLinks.WIDTH, MAX_LINKS);
        // Reserve a little more than the last batch took, since growing to that size would copy the text five times.
        rows.reserveBytes(lastTextBytes + lastTextBytes / 8);
        long first = links.nextWindow();
        AllowedIdLinks vouched = new AllowedIdLinks();
        setAsideNext(vouched);
        long last = links.nextWindow();
        int windows = 1;
        while (links.hasNext() && rows.size() < MAX_LINKS && rows.bytesOffset(rows.size()) < MAX_TEXT_BYTES) {
            long window = links.nextWindow();
            if (window != last && ++windows > MAX_WINDOWS) {
                break;
            }
            last = window;
            takeFrom(window, rows, Math.min(MAX_LINKS, rows.size() + STEP_LINKS), vouched);
        }
        lastTextBytes = rows.bytesOffset(rows.size());
        String key = keyOf(links.fingerprint(), count++);
        setAside.addAll(vouched.cuts(key, first));
        // The fingerprint does not cover the links with allowed ids, so a batch that may have some gets a key that
        // does.
        return new Cut(links.vouchedFor() > 0 && !setsAside ? AllowedIdLinks.keyOf(key, rows) : key, rows, first, last);
    }

    private void takeFrom(long window, Rows rows, int size, AllowedIdLinks vouched) {
        while (rows.size() < size && links.hasNext() && links.nextWindow() == window) {
            int before = rows.size();
            links.take(rows, setsAside ? before + 1 : size);
            listener.taken(window, rows.size() - before);
            setAsideNext(vouched);
        }
    }

    private void setAsideNext(AllowedIdLinks vouched) {
        while (setsAside && links.hasNext() && links.isNextVouchedFor()) {
            long window = links.nextWindow();
            Rows link = new Rows(FileLinks.WIDTH, 1);
            links.take(link, 1);
            listener.taken(window, 1);
            vouched.add(link, window);
        }
    }

    public static Batch encode(String key, Rows links) {
        return (links.hasBytes() ? ofText(key, links) : Batch.ofIntegers(key, triples(links))).countingDenied();
    }

    /** A node would refuse a row whose quotes could be stray ones, so a batch with such a link goes with all its fields in quotes. */
    private static Batch ofText(String key, Rows links) {
        byte[] csv = csv(links);
        boolean isAmbiguous = Bytes.contains(csv, (byte) '"')
                && IntStream.range(0, links.size())
                        .filter(row -> hasCommaAndLineEnd(links.copyBytes(row)))
                        .mapToObj(row -> new String(csv(Verdicts.rowsAt(List.of(row), links)), UTF_8))
                        .anyMatch(one -> StrayQuotes.mayJoinRows(one.substring(one.indexOf('\n') + 1)));
        if (!isAmbiguous) {
            return Batch.ofCsv(key, csv);
        }
        return Batch.compact(
                key,
                IntStream.range(0, links.size())
                        .mapToObj(row -> Link.FORMAT.read(links, row))
                        .map(link -> new dev.windlass.client.Link(
                                link.src().toString(), link.dst().toString(), link.time(), link.kind()))
                        .toList());
    }

    private static boolean hasCommaAndLineEnd(byte[] texts) {
        return Bytes.contains(texts, (byte) ',')
                && (Bytes.contains(texts, (byte) '\n') || Bytes.contains(texts, (byte) '\r'));
    }

    private static long[] triples(Rows links) {
        long[] triples = new long[3 * links.size()];
        for (int row = 0; row < links.size(); row++) {
            triples[3 * row] = LinkEnd.SRC.key(links, row);
            triples[3 * row + 1] = LinkEnd.DST.key(links, row);
            triples[3 * row + 2] = LinkRows.time(links, row);
        }
        return triples;
    }

    private static byte[] csv(Rows links) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(Math.toIntExact(links.encodedBytes()));
        LinksCsv csv = new LinksCsv(out);
        csv.write(links);
        csv.flush();
        return out.toByteArray();
    }
}
