package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.schema.Packed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A batch's records for one window, or for a range of windows. Part of the stored format.
 *
 * <p>Keeping a window apart costs as much as ten records, and a batch of sparse history has one record in each. So only
 * a batch's first windows get a part of their own. The others stay <em>bundled</em>, many to a part, until they are
 * about to be run.
 */
record Part(long firstWindow, long lastWindow, @Packed Rows rows) {
    /** How many windows of a batch get a part of their own, and how many share each later part. */
    private static final int BUNDLE_WINDOWS = 64;

    private static final int SEEN_WINDOWS = 128;

    /** Returns the records as one part, if all are of one window and within the times of a verdict. */
    static Optional<Part> whole(Rows records, long fromTime, long untilTime, EngineSettings settings) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int row = 0; row < records.size(); row++) {
            long time = records.get(row, 0);
            earliest = Math.min(earliest, time);
            latest = Math.max(latest, time);
        }
        if (records.isEmpty() || earliest < fromTime || latest >= untilTime) {
            return Optional.empty();
        }
        long window = settings.windowOf(earliest);
        return window == settings.windowOf(latest) ? Optional.of(new Part(window, window, records)) : Optional.empty();
    }

    /** Returns the records from one time up to another, in the order of their windows. */
    static List<Part> split(Rows records, long fromTime, long untilTime, EngineSettings settings) {
        Optional<Part> whole = whole(records, fromTime, untilTime, settings);
        if (whole.isPresent()) {
            return List.of(whole.get());
        }
        LongPredicate accepted = time -> time >= fromTime && time < untilTime;
        long[] windows = windowsOf(records, accepted, settings);
        int[] partOfRow = new int[records.size()];
        int[] sizes = new int[partOf(windows.length - 1) + 1];
        for (int row = 0; row < records.size(); row++) {
            long time = records.get(row, 0);
            partOfRow[row] = accepted.test(time) ? partOf(Arrays.binarySearch(windows, settings.windowOf(time))) : -1;
            if (partOfRow[row] >= 0) {
                sizes[partOfRow[row]]++;
            }
        }
        List<Part> parts = new ArrayList<>();
        for (int first = 0; first < windows.length; first = endOfPart(first)) {
            long lastWindow = windows[Math.min(endOfPart(first), windows.length) - 1];
            parts.add(new Part(windows[first], lastWindow, new Rows(records.width(), sizes[parts.size()])));
        }
        for (int row = 0; row < records.size(); row++) {
            if (partOfRow[row] >= 0) {
                parts.get(partOfRow[row]).rows.addCopy(records, row);
            }
        }
        return parts;
    }

    /** Returns some parts' records as if they had come in one batch. */
    static List<Part> join(List<Part> parts, EngineSettings settings) {
        if (parts.size() <= 1) {
            return parts;
        }
        Rows all = new Rows(parts.getFirst().rows.width(), recordsIn(parts));
        parts.forEach(part -> all.addRange(part.rows, 0, part.rows.size()));
        return split(all, Long.MIN_VALUE, Long.MAX_VALUE, settings);
    }

    static int recordsIn(List<Part> parts) {
        int records = 0;
        for (Part part : parts) {
            records += part.rows.size();
        }
        return records;
    }

    /** Returns the windows of some records, in order. */
    static long[] windowsOf(Rows records, EngineSettings settings) {
        Optional<Part> whole = whole(records, Long.MIN_VALUE, Long.MAX_VALUE, settings);
        return whole.isPresent() ? new long[] {whole.get().firstWindow} : windowsOf(records, _ -> true, settings);
    }

    private static long[] windowsOf(Rows records, LongPredicate accepted, EngineSettings settings) {
        LongStream.Builder changes = LongStream.builder();
        // A small cache of the windows seen, without which unordered times would leave a window for each record to
        // sort. No slot starts with a window that maps to it.
        long[] seen = new long[SEEN_WINDOWS];
        seen[0] = 1;
        long from = 0;
        long until = 0;
        for (int row = 0; row < records.size(); row++) {
            long time = records.get(row, 0);
            // Neighbours mostly share a window, which saves a division for each.
            if ((time < from || time >= until) && accepted.test(time)) {
                long window = settings.windowOf(time);
                from = settings.startOf(window);
                until = settings.startOf(window + 1);
                int place = (int) window & (SEEN_WINDOWS - 1);
                if (seen[place] != window) {
                    seen[place] = window;
                    changes.add(window);
                }
            }
        }
        long[] sorted = changes.build().sorted().toArray();
        return IntStream.range(0, sorted.length)
                .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
                .mapToLong(index -> sorted[index])
                .toArray();
    }

    boolean isBundle() {
        return firstWindow < lastWindow;
    }

    /** Returns a part for each window. */
    List<Part> unbundle(EngineSettings settings) {
        return isBundle() ? split(rows, Long.MIN_VALUE, Long.MAX_VALUE, settings) : List.of(this);
    }

    /** Returns the number of the part that holds a batch's n-th window. */
    private static int partOf(int rank) {
        return rank < BUNDLE_WINDOWS ? rank : BUNDLE_WINDOWS - 1 + rank / BUNDLE_WINDOWS;
    }

    private static int endOfPart(int firstRank) {
        return firstRank + (firstRank < BUNDLE_WINDOWS ? 1 : BUNDLE_WINDOWS);
    }
}
