package dev.windlass.server.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkRows;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.text.Excerpts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns each row into exactly one of three things: a link, a refusal or a skipped row. For one thread. */
final class LinkReader {
    /** U+FFFD, which stands for bytes that could not be decoded. */
    private static final byte[] UNDECODED = "\ufffd".getBytes(UTF_8);

    private final Layout layout;
    private final Columns columns;
    private final @Nullable TimeColumn time;
    private final FileOptions options;
    private final int src;
    private final int dst;
    private final int kind;
    private final int weight;
    private final int width;
    private final byte[] srcName;

    LinkReader(Layout layout, FileOptions options, LinkFile.Needs needs) {
        this.layout = layout;
        this.options = options;
        columns = new Columns(layout.names(), layout.body(), options, needs);
        src = columns.of(Role.SRC);
        dst = columns.of(Role.DST);
        kind = columns.of(Role.KIND);
        weight = columns.of(Role.WEIGHT);
        width = layout.separator() == null ? Row.MAX_CELLS : columns.width();
        srcName = columns.nameOf(Role.SRC).getBytes(UTF_8);
        int timeColumn = columns.of(Role.TIME);
        if (timeColumn == Columns.NONE && needs.refuseUntimed()) {
            throw new CommandFailure("found no column of times. Name it with --time. " + columns.offer());
        }
        time = timeColumn == Columns.NONE
                ? null
                : new TimeColumn(timeColumn, columns.nameOf(Role.TIME), layout.body(), options);
    }

    String describe() {
        return layout.describe(columns, time);
    }

    Section read(Lines lines) {
        Section section = new Section();
        section.links.reserve((int) (lines.nextLine() - lines.firstLine()));
        RowSource rows = layout.rows(lines, options);
        try {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                read(row, section);
            }
        } catch (CommandFailure e) {
            section.unfinished = new Section.Unfinished(lines.from(rows.line()), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return section;
    }

    private void read(Row row, Section out) {
        out.rows++;
        String fault = row.fault();
        if (row.isComment()) {
            warnIfLink(row, out);
            out.skipped++;
        } else if (fault != null) {
            out.refuse(row.line(), fault);
        } else if (row.width() == 0 || row.line() <= layout.lastLineAbove() || repeatsHeader(row)) {
            out.skipped++;
        } else {
            try {
                add(row, out.links);
            } catch (IllegalArgumentException e) {
                out.refuse(row.line(), String.valueOf(e.getMessage()));
            }
        }
    }

    private void add(Row row, Rows out) {
        if (row.width() > width) {
            throw new IllegalArgumentException(
                    "it has %d values where the table has %d. Put quotes round a value that holds the separator"
                            .formatted(row.width(), width));
        }
        long millis = time == null ? 0 : time.read(row);
        double weightValue =
                row.length(weight) == 0 ? 1 : readWeight(row.text(weight).strip());
        LinkRows.add(
                out,
                row.bytes(),
                row.offset(src),
                row.length(src),
                row.offset(dst),
                row.length(dst),
                millis,
                row.offset(kind),
                row.length(kind));
        int link = out.size() - 1;
        FileLinks.set(out, link, row.line(), weightValue);
        if (out.bytesLength(link) > 0) {
            checkTexts(row, out, link);
        }
    }

    private void checkTexts(Row row, Rows out, int link) {
        int end = out.bytesOffset(link) + out.bytesLength(link);
        for (int i = out.bytesOffset(link); i + UNDECODED.length <= end; i++) {
            if (out.bytes()[i] == UNDECODED[0]
                    && Arrays.equals(out.bytes(), i, i + UNDECODED.length, UNDECODED, 0, UNDECODED.length)) {
                out.truncate(link);
                throw new IllegalArgumentException(Excerpts.quote(String.join(",", row.texts()))
                        + " is not valid UTF-8. Name the file's encoding, as in --encoding windows-1252");
            }
        }
    }

    private static double readWeight(String text) {
        try {
            double value = Double.parseDouble(text);
            if (Double.isFinite(value)) {
                return value;
            }
        } catch (NumberFormatException e) {
            // Refused below, like infinity.
        }
        throw new IllegalArgumentException("the weight " + Excerpts.quote(text) + " is not a number such as 1.5");
    }

    /** Joining files repeats their header. */
    private boolean repeatsHeader(Row row) {
        return srcName.length > 0
                && Arrays.equals(
                        row.bytes(), row.offset(src), row.offset(src) + row.length(src), srcName, 0, srcName.length)
                && row.texts().equals(layout.names());
    }

    /** A line such as {@code #1001,#1002} may be a link between order numbers, or one that was commented out. */
    private void warnIfLink(Row row, Section out) {
        Separator separator = layout.separator();
        String text = row.text(0);
        if (out.warnsOfComment
                || separator == null
                || row.cells() > 1
                || text.isEmpty()
                || !Character.isLetterOrDigit(text.charAt(0))) {
            return;
        }
        List<Sample.Line> lines = Sample.delimited(text, separator, false).rows();
        if (!lines.isEmpty()
                && lines.getFirst().width() > Math.max(src, dst)
                && !lines.getFirst().cells().equals(layout.names())) {
            out.warnOfComment(
                    row.line(),
                    Excerpts.quote("#" + text) + " is skipped as a comment. If ids start with #, add --no-comments");
        }
    }
}
