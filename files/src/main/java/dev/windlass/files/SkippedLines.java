package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stops files without headers if {@code --skip-lines} may have taken a link from one that has no title. A line that they all have is a title. */
final class SkippedLines {
    private record Skipped(String file, String line) {}

    private final int width;
    private final Set<String> distinct = new HashSet<>();

    /** A file that has no rows left is judged by the reader of another. */
    private final List<Skipped> unjudged = new ArrayList<>();

    private Predicate<String> isRow = _ -> false;

    /** Readers remember the ids that they meet, so none gets a line while all files have that. */
    private Runnable judgeCommonLine = () -> {};

    private @Nullable String doubt;

    SkippedLines(int width) {
        this.width = width;
    }

    void note(String file, String lastSkipped) {
        if (!lastSkipped.isEmpty()) {
            if (distinct.add(lastSkipped) && distinct.size() == 2) {
                judgeCommonLine.run();
            }
            unjudged.add(new Skipped(file, lastSkipped));
        }
    }

    /** Takes the layout and the reader of the file that was noted last. */
    void judgeBy(Layout layout, Section.Reader reader) {
        boolean hasHeader = layout.separator() != null && !layout.names().isEmpty();
        isRow = text -> !hasHeader
                && !Section.of(new Lines(layout.headerLine() + 1, text), layout, width, reader, null)
                        .records
                        .isEmpty();
        judge();
    }

    /** Comes after the last file. */
    void check() {
        judge();
        if (doubt != null) {
            throw new CommandFailure(doubt);
        }
    }

    private void judge() {
        Predicate<String> test = isRow;
        for (Skipped each : unjudged) {
            if (distinct.size() > 1) {
                judge(each, test);
            } else {
                judgeCommonLine = () -> judge(each, test);
            }
        }
        unjudged.clear();
    }

    private void judge(Skipped skipped, Predicate<String> test) {
        if (test.test(skipped.line())) {
            doubt = "%s: --skip-lines holds for all files, and here skips %s, which could be a row."
                            .formatted(skipped.file(), Excerpts.quote(skipped.line()))
                    + " Remove the titles, as '<(tail -n +2 FILE)' does, and leave the option out";
        }
    }
}
