package dev.windlass.files;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts what became of files' rows, and tells the user: each refusal, progress, and the totals. For one thread. */
public final class Tally {
    /** The exit code of a command that finished, but without some of the file's links. */
    public static final int SOME_REFUSED = 3;

    public static final String DENIED = "denied";

    static final String INVALID = "invalid";
    public static final String LATE = "late";

    /** A row's place is its line plus this for each file before its own. */
    private static final long PLACES_PER_FILE = 1L << 40;

    private static final int SHOWN_DENIALS = 20;
    private static final long PROGRESS_NANOS = Duration.ofSeconds(2).toNanos();

    private static final class File {
        final String name;
        final String wordForRow;
        final long linesBefore;
        long rows;
        long lastLine;
        long records;
        long late;

        File(String name, String wordForRow, long linesBefore) {
            this.linesBefore = linesBefore;
            this.name = name;
            this.wordForRow = wordForRow;
        }
    }

    private final PrintWriter out;
    private final List<File> files = new ArrayList<>();
    private final Map<String, Long> refusedByReason = new TreeMap<>();
    private boolean severalFiles;
    private final Map<String, Long> deniedByEntry = new TreeMap<>();
    private long rows;
    private boolean hasReadValues;
    private long accepted;
    private long skipped;
    private long lastProgressNanos = System.nanoTime();

    // Neighbouring lines that were refused in the same words are reported as one range.
    private String rangeMessage = "";
    private long rangeFirst;
    private long rangeLast = -1;

    public Tally(PrintWriter out) {
        this.out = out;
    }

    void startFile(String name, String wordForRow, boolean isOneOfSeveral) {
        severalFiles = isOneOfSeveral;
        File last = files.isEmpty() ? null : files.getLast();
        files.add(new File(name, wordForRow, last == null ? 0 : last.linesBefore + Math.max(last.rows, last.lastLine)));
    }

    /** Returns what is added to a line of the file being read, to number the lines of all files in one row. */
    long linesBeforeFile() {
        return files.getLast().linesBefore;
    }

    boolean hasReadValues() {
        return hasReadValues;
    }

    boolean hasSeveralFiles() {
        return severalFiles;
    }

    /** Returns what is added to a line of the file being read to give its place among all files. */
    long startOfFile() {
        return (files.size() - 1) * PLACES_PER_FILE;
    }

    void count(Section section, String shareRead) {
        files.getLast().records += section.records.size();
        files.getLast().rows += section.rows;
        files.getLast().lastLine = Math.max(files.getLast().lastLine, section.lastRecordLine);
        rows += section.rows;
        hasReadValues |= section.valueRows > 0;
        skipped += section.skipped;
        progress(() -> "Read " + rows + " rows" + (severalFiles ? "" : shareRead));
    }

    /** Counts rows of the present file that were all valid, and the records that they gave. */
    void count(long fileRows, long records) {
        files.getLast().records += records;
        rows += fileRows;
        progress(() -> "Read " + rows + " rows");
    }

    public void accept(long links) {
        accepted += links;
    }

    /** Counts a refusal under its one-word reason, and reports it with its place. */
    public void refuse(long place, String reason, String detail) {
        fileOf(place).late += reason.equals(LATE) ? 1 : 0;
        refusedByReason.merge(reason, 1L, Long::sum);
        String message = reason + ": " + detail;
        if (place != rangeLast + 1 || !message.equals(rangeMessage)) {
            flushRange();
            rangeMessage = message;
            rangeFirst = place;
        }
        rangeLast = place;
    }

    /** Like {@link #refuse}, for a row that is known by its number among the lines of all files. */
    public void refuseRow(long number, String reason, String detail) {
        int file = files.size() - 1;
        while (file > 0 && files.get(file).linesBefore >= number) {
            file--;
        }
        refuse(file * PLACES_PER_FILE + number - files.get(file).linesBefore, reason, detail);
    }

    /** Counts links that an entry of the deny-list has denied. Somebody has asked for that, so their lines are not reported. */
    public void deny(String entry, long links) {
        refusedByReason.merge(DENIED, links, Long::sum);
        deniedByEntry.merge(entry, links, Long::sum);
    }

    /** Reports the entries that have denied most. */
    public void sayDenials() {
        List<Map.Entry<String, Long>> most = deniedByEntry.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .toList();
        most.stream().limit(SHOWN_DENIALS).forEach(entry -> say(entry.getValue() + " denied by " + entry.getKey()));
        if (most.size() > SHOWN_DENIALS) {
            long rest = most.stream()
                    .skip(SHOWN_DENIALS)
                    .mapToLong(Map.Entry::getValue)
                    .sum();
            say(rest + " denied by " + (most.size() - SHOWN_DENIALS) + " other entries");
        }
    }

    /** Counts a refusal of a row that had been counted as accepted, and whose line is no longer known. */
    public void overturn(String row, String reason, String detail) {
        accepted--;
        // Only with one file is it known where the row came from.
        files.getFirst().late += reason.equals(LATE) && !severalFiles ? 1 : 0;
        refusedByReason.merge(reason, 1L, Long::sum);
        say(row + ": " + reason + ": " + detail);
    }

    public void say(String message) {
        flushRange();
        out.println(message);
        out.flush();
    }

    /** Prints a line if none was printed in the last two seconds. It ends no range, so refusals read the same at any speed. */
    public void progress(Supplier<String> message) {
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_NANOS) {
            lastProgressNanos = System.nanoTime();
            out.println(message.get());
            out.flush();
        }
    }

    public long accepted() {
        return accepted;
    }

    public long refused() {
        return refusedByReason.values().stream().mapToLong(Long::longValue).sum();
    }

    public long refused(String reason) {
        return refusedByReason.getOrDefault(reason, 0L);
    }

    /**
     * Returns the totals as a line of text. Accepted and refused add up to the rows once every link has its verdict, unless a row
     * has several links.
     */
    public String summary() {
        flushRange();
        String reasons = refusedByReason.entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(joining(", ", " (", ")"));
        return rows + " rows read: " + accepted + " accepted, " + refused() + " refused"
                + (refused() == 0 ? "" : reasons) + ", " + skipped + " skipped";
    }

    /** Returns a sentence for each file of which over half the records were late. */
    public List<String> mostlyLate() {
        return files.stream()
                .filter(file -> 2 * file.late > file.records)
                .map(file -> "Most of %s is late: %d of %d rows.".formatted(file.name, file.late, file.records))
                .toList();
    }

    public int exitCode() {
        return refused() == 0 ? 0 : SOME_REFUSED;
    }

    private File fileOf(long place) {
        return files.get((int) (place / PLACES_PER_FILE));
    }

    private void flushRange() {
        if (rangeLast >= 0) {
            File file = fileOf(rangeFirst);
            String lines = rangeFirst == rangeLast
                    ? " " + rangeFirst % PLACES_PER_FILE
                    : "s " + rangeFirst % PLACES_PER_FILE + "-" + rangeLast % PLACES_PER_FILE;
            out.println((severalFiles ? file.name + ", " : "") + file.wordForRow + lines + ": " + rangeMessage);
            rangeLast = -1;
        }
    }
}
