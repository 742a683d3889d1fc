package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stops files without headers if {@code --skip-lines} may have taken a link from one that has no title. A line that they all have is a title. */
final class SkippedLines {
    private record Skipped(String file, String line) {}

    private final int width;

    /** A file that has no rows left is judged by the reader of another. */
    private final List<Skipped> unjudged = new ArrayList<>();

    private Predicate<String> isRow = _ -> false;

    /** Readers remember the ids that they meet, so none gets a line while all files have that. */
    private final Map<String, Runnable> judgesOfCommon = new LinkedHashMap<>();

    private boolean isFirst = true;

    private @Nullable String doubt;

    SkippedLines(int width) {
        this.width = width;
    }

    void note(String file, List<String> lines) {
        if (lines.isEmpty()) {
            return;
        }
        if (isFirst) {
            lines.forEach(line -> judgesOfCommon.put(line, () -> {}));
            isFirst = false;
        }
        Set<String> own = Set.copyOf(lines);
        judgesOfCommon.forEach((line, judge) -> {
            if (!own.contains(line)) {
                judge.run();
            }
        });
        judgesOfCommon.keySet().retainAll(own);
        lines.forEach(line -> unjudged.add(new Skipped(file, line)));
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
            if (judgesOfCommon.containsKey(each.line())) {
                judgesOfCommon.put(each.line(), () -> judge(each, test));
            } else {
                judge(each, test);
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
