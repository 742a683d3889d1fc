package dev.windlass.files;

import dev.windlass.files.Sample.Line;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stops files without headers if {@code --skip-lines} may have taken a link from one that has no title. A line that they all have is a title. */
final class SkippedLines {
    private final Set<String> distinct = new HashSet<>();

    /** By file. One that has no rows left is judged by those of another. */
    private final Map<String, String> unjudged = new LinkedHashMap<>();

    private Predicate<String> looksLikeARow = _ -> false;
    private @Nullable String doubt;

    void note(String file, String lastSkipped) {
        if (!lastSkipped.isEmpty()) {
            distinct.add(lastSkipped);
            unjudged.put(file, lastSkipped);
        }
    }

    /** Takes the layout of the file that was noted last, and the columns that are read. */
    void judgeBy(Layout layout, Set<Integer> columns) {
        Separator separator = layout.separator();
        looksLikeARow = text -> {
            if (separator == null) {
                return text.strip().startsWith("{")
                        && columns.stream()
                                        .filter(column -> column
                                                        < layout.names().size()
                                                && text.contains(
                                                        '"' + layout.names().get(column) + '"'))
                                        .count()
                                > 1;
            }
            Line line = separator.line(0, text, true);
            return layout.names().isEmpty()
                    && line.width() > 1
                    && columns.stream()
                            .filter(column -> column < line.length())
                            .allMatch(column -> layout.body().shapeOf(column).test(line.cell(column)));
        };
        judge();
    }

    /** Comes after the last file. */
    void check() {
        judge();
        if (doubt != null && distinct.size() > 1) {
            throw new CommandFailure(doubt);
        }
    }

    private void judge() {
        unjudged.forEach((file, line) -> {
            if (looksLikeARow.test(line)) {
                doubt =
                        "%s: --skip-lines holds for all files, and here skips %s, which could be a row. Remove the titles, and leave the option out"
                                .formatted(file, Excerpts.quote(line));
            }
        });
        unjudged.clear();
    }
}
