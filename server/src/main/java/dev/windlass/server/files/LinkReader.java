package dev.windlass.server.files;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.server.jobs.InputColumns;
import dev.windlass.server.links.Deletions;
import dev.windlass.server.text.Excerpts;
import java.math.BigDecimal;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Turns rows into links. For any thread. */
final class LinkReader {
    private final FileOptions options;
    private final SharedIds sharedIds;
    private final TimeColumn time;
    private final String description;
    private final Columns columns;
    private final int width;

    LinkReader(Layout layout, Columns columns, TimeColumn time, SharedIds.Ranges ranges) {
        this.time = time;
        options = layout.options();
        sharedIds = new SharedIds(columns, layout.body(), ranges);
        this.columns = columns;
        width = columns.width();
        StringJoiner parts = new StringJoiner(", ");
        Stream.of(Role.SRC, Role.DST, Role.KIND, Role.WEIGHT, Role.TIME_OF_DAY)
                .filter(role -> columns.of(role) != Columns.NONE)
                .forEach(role -> parts.add(columns.describe(role)));
        description = parts.add(time.description).toString();
    }

    /** Writes links in the layout of {@link FileLinks}. */
    Section.Reader toLinks(long startOfFile) {
        return new Section.Reader(description, columns.used(), (row, out) -> {
            add(row, out);
            out.set(out.size() - 1, FileLinks.PLACE, startOfFile + row.line());
        });
    }

    /** Writes links as the records of a job. */
    Section.Reader toRecordsOf(InputColumns job) {
        return new Section.Reader(description, columns.used(), (row, out) -> {
            Rows link = new Rows(FileLinks.WIDTH, 1);
            add(row, link);
            job.addTexts(out, LinkRows.time(link, 0), name -> switch (name) {
                case "src" -> options.srcPrefix + row.text(columns.of(Role.SRC));
                case "dst" -> options.dstPrefix + row.text(columns.of(Role.DST));
                case "kind" -> row.text(columns.of(Role.KIND));
                default -> plainWeight(row.text(columns.of(Role.WEIGHT)));
            });
        });
    }

    private void add(Row row, Rows out) {
        row.requireWidth(width);
        if (row.length(columns.of(Role.OP)) > 0) {
            Deletions.refuse(row.text(columns.of(Role.OP)));
        }
        int src = columns.of(Role.SRC);
        int dst = columns.of(Role.DST);
        long millis = time.read(row);
        int link = out.size();
        addLink(row, src, dst, millis, out);
        checkId(row, src, LinkEnd.SRC, out);
        checkId(row, dst, LinkEnd.DST, out);
        row.requireDecoded(columns.of(Role.KIND));
        // Only now, so that a prefix cannot hide an empty id or a placeholder.
        if (!options.srcPrefix.isEmpty() || !options.dstPrefix.isEmpty()) {
            out.truncate(link);
            addLink(row, row.addPrefixed(options.srcPrefix, src), row.addPrefixed(options.dstPrefix, dst), millis, out);
        }
    }

    private void addLink(Row row, int from, int to, long millis, Rows out) {
        int kind = columns.of(Role.KIND);
        LinkRows.add(
                out,
                row.bytes(),
                row.offset(from),
                row.length(from),
                row.offset(to),
                row.length(to),
                millis,
                row.offset(kind),
                row.length(kind));
    }

    private void checkId(Row row, int column, LinkEnd end, Rows links) {
        if (end.textLength(links, links.size() - 1) == 0) {
            sharedIds.check(end, end.key(links, links.size() - 1));
        } else {
            row.requireDecoded(column);
            DoubtfulIds.check(row, column, options);
        }
    }

    /** Spells 5.0 as 5, which also suits a job whose weights are whole. A missing weight is 1. */
    private static String plainWeight(String text) {
        try {
            return BigDecimal.valueOf(text.isEmpty() ? 1 : Double.parseDouble(text))
                    .stripTrailingZeros()
                    .toPlainString();
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "the weight " + Excerpts.quote(text) + " is not a number such as 1.5", e);
        }
    }
}
