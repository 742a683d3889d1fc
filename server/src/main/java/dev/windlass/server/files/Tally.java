package dev.windlass.server.files;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts what became of a file's rows, and tells the user: each refusal, progress, and the totals. For one thread. */
public final class Tally {
    /** The exit code of a command that finished, but without some of the file's links. */
    public static final int SOME_REFUSED = 3;

    static final String INVALID = "invalid";

    private static final long PROGRESS_NANOS = Duration.ofSeconds(2).toNanos();

    private final PrintWriter out;
    private final Map<String, Long> refusedByReason = new TreeMap<>();
    private long rows;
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

    void count(long moreRows, long skippedAmongThem, String shareRead) {
        rows += moreRows;
        skipped += skippedAmongThem;
        progress(() -> "Read " + rows + " rows" + shareRead);
    }

    public void accept(long links) {
        accepted += links;
    }

    /** Counts a refusal under its one-word reason, and reports it with its line. */
    public void refuse(long line, String reason, String detail) {
        refusedByReason.merge(reason, 1L, Long::sum);
        String message = reason + ": " + detail;
        if (line != rangeLast + 1 || !message.equals(rangeMessage)) {
            flushRange();
            rangeMessage = message;
            rangeFirst = line;
        }
        rangeLast = line;
    }

    /** Counts a refusal of a row that had been counted as accepted, and whose line is no longer known. */
    public void overturn(String row, String reason, String detail) {
        accepted--;
        refusedByReason.merge(reason, 1L, Long::sum);
        say(row + ": " + reason + ": " + detail);
    }

    public void say(String message) {
        flushRange();
        out.println(message);
        out.flush();
    }

    /** Prints a line if none was printed in the last two seconds. */
    public void progress(Supplier<String> message) {
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_NANOS) {
            lastProgressNanos = System.nanoTime();
            say(message.get());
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

    /** Returns the totals, which add up once every link has its verdict. */
    public String summary() {
        flushRange();
        String reasons = refusedByReason.entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(joining(", ", " (", ")"));
        return rows + " rows read: " + accepted + " accepted, " + refused() + " refused"
                + (refused() == 0 ? "" : reasons) + ", " + skipped + " skipped";
    }

    public int exitCode() {
        return refused() == 0 ? 0 : SOME_REFUSED;
    }

    private void flushRange() {
        if (rangeLast >= 0) {
            String lines = rangeFirst == rangeLast ? "line " + rangeFirst : "lines " + rangeFirst + "-" + rangeLast;
            out.println(lines + ": " + rangeMessage);
            rangeLast = -1;
        }
    }
}
