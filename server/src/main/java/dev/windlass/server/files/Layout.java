package dev.windlass.server.files;

import dev.windlass.server.CommandFailure;
import java.io.BufferedReader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a file is to be read, as worked out from its start.
 *
 * @param separator null for JSON lines
 * @param names the columns' names, if they have any
 * @param lastLineAbove the last line of the titles and the header, or 0
 * @param body the sample's rows below those
 */
record Layout(@Nullable Separator separator, List<String> names, long lastLineAbove, Sample body) {

    static Layout detect(String start, FileOptions options) {
        String first = start.lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !JsonRows.isComment(line))
                .findFirst()
                .orElse("");
        if (options.separator == null && first.matches("\\[\\s*([{\\[].*)?|\\{")) {
            throw new CommandFailure("this is one JSON document, not an object on each line."
                    + " Convert an array with: jq -c '.[]' FILE");
        }
        // An id may start with a brace too, as Windows writes a GUID.
        return options.separator == null && first.matches("\\{\\s*[\"'}].*") ? json(start) : delimited(start, options);
    }

    private static Layout json(String start) {
        JsonRows rows = new JsonRows(new BufferedReader(new StringReader(start)), 1, List.of());
        Sample sample = Sample.of(rows);
        if (sample.rows().isEmpty()) {
            throw new CommandFailure("no line near the start is a valid JSON object such as {\"src\": 1, \"dst\": 2}");
        }
        List<String> names = new ArrayList<>(rows.names());
        if (Role.KIND.columnsIn(names).isEmpty()) {
            // It is optional, so it may first appear after the sample.
            names.add(Role.KIND.word());
        }
        return new Layout(null, names, 0, sample);
    }

    private static Layout delimited(String start, FileOptions options) {
        Separator separator = options.separator != null ? options.separator : Separator.detect(start, options);
        Sample sample = Sample.delimited(start, separator, !options.noComments);
        Header header = Header.find(sample, separator, options);
        Sample body = sample.from(header.rowsAbove());
        if (body.rows().isEmpty() && sample.failure() != null) {
            throw sample.failure();
        }
        if (sample.rows().isEmpty()) {
            throw new CommandFailure("it is empty, or has only comments");
        }
        long lastLineAbove = header.rowsAbove() == 0
                ? 0
                : sample.rows().get(header.rowsAbove() - 1).number();
        return new Layout(separator, header.names(), lastLineAbove, body);
    }

    RowSource rows(BufferedReader text, FileOptions options) {
        return separator == null
                ? new JsonRows(text, 1, names)
                : new DelimitedRows(text, separator, !options.noComments);
    }

    RowSource rows(Lines lines, FileOptions options) {
        return separator == null
                ? new JsonRows(new BufferedReader(new StringReader(lines.text())), lines.firstLine(), names)
                : new DelimitedRows(lines, separator, !options.noComments);
    }

    /** Says what was decided, so that no decision is silent. */
    String describe(Columns columns, @Nullable TimeColumn time) {
        StringJoiner parts = new StringJoiner(", ");
        parts.add(separator == null ? "JSON lines" : separator.word() + "-separated");
        if (lastLineAbove > 0) {
            parts.add("links below line " + lastLineAbove);
        }
        Stream.of(Role.SRC, Role.DST, Role.KIND, Role.WEIGHT)
                .filter(role -> columns.of(role) != Columns.NONE)
                .forEach(role -> parts.add(columns.describe(role)));
        return parts.add(time == null ? "no time" : columns.describe(Role.TIME) + " as " + time.describe())
                .toString();
    }
}
