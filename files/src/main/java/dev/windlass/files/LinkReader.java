package dev.windlass.files;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.text.Excerpts;
import dev.windlass.text.InputColumns;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Turns rows into links. For any thread. */
final class LinkReader {
    private final FileOptions options;
    private final IdKinds.End src;
    private final IdKinds.End dst;
    private final CountingRows counting;
    private final TimeColumn time;
    private final String description;
    private final Columns columns;
    private final TableWidth width;
    private final DeletedRows deleted;
    private final LateKeys lateKeys;

    LinkReader(Layout layout, Columns columns, TimeColumn time, List<IdKinds.End> ends) {
        this.time = time;
        options = layout.options();
        src = ends.getFirst();
        dst = ends.getLast();
        counting = new CountingRows(layout, columns);
        DoubtfulIds.checkSample(layout.body(), List.of(src.column(), dst.column()), options);
        this.columns = columns;
        width = new TableWidth(columns.width(), layout, columns, Set.of(src.column(), dst.column()));
        deleted = new DeletedRows(layout, columns, List.of());
        lateKeys = new LateKeys(layout, columns);
        StringJoiner parts = new StringJoiner(", ");
        Stream.of(Role.SRC, Role.DST, Role.KIND, Role.WEIGHT, Role.TIME_OF_DAY)
                .filter(role -> columns.of(role) != Columns.NONE)
                .forEach(role -> parts.add(columns.describe(role)));
        description = parts.add(time.description).toString();
    }

    /** Writes links in the layout of {@link FileLinks}. */
    Section.Reader toLinks(long startOfFile) {
        return reader(
                /* writesFileLinks= */ true, (row, out) -> {
                    add(row, out);
                    FileLinks.setPlace(
                            out,
                            out.size() - 1,
                            startOfFile + row.line(),
                            isVouchedFor(row, src),
                            isVouchedFor(row, dst));
                });
    }

    private boolean isVouchedFor(Row row, IdKinds.End end) {
        return options.literalIds.areGiven() && DoubtfulIds.refusesRow(row, end.column());
    }

    /** Writes links as the records of a job. */
    Section.Reader toRecordsOf(InputColumns job) {
        return reader(
                /* writesFileLinks= */ false, (row, out) -> {
                    Rows link = new Rows(FileLinks.WIDTH, 1);
                    add(row, link);
                    job.addTexts(out, LinkRows.time(link, 0), name -> switch (name) {
                        case "src" -> src.prefix() + row.text(src.column());
                        case "dst" -> dst.prefix() + row.text(dst.column());
                        case "kind" -> row.text(columns.of(Role.KIND));
                        default -> plainWeight(row.text(columns.of(Role.WEIGHT)));
                    });
                });
    }

    private Section.Reader reader(boolean writesFileLinks, BiConsumer<Row, Rows> add) {
        Set<Integer> used = new HashSet<>(columns.used());
        used.addAll(deleted.columns());
        used.addAll(src.typeColumns());
        used.addAll(dst.typeColumns());
        return new Section.Reader(
                description,
                used,
                Set.of(src.column(), dst.column()),
                add,
                (rows, lastLine) -> {
                    counting.check(rows, lastLine);
                    lateKeys.checkAtEnd();
                },
                writesFileLinks);
    }

    private void add(Row row, Rows out) {
        width.require(row);
        deleted.refuse(row);
        lateKeys.check(row);
        long millis = time.read(row);
        int link = out.size();
        addLink(row, src.column(), dst.column(), millis, out);
        checkId(row, src.column(), LinkEnd.SRC, out);
        checkId(row, dst.column(), LinkEnd.DST, out);
        row.requireDecoded(columns.of(Role.KIND));
        src.requireOneType(row);
        dst.requireOneType(row);
        remember(row, src, LinkEnd.SRC, out);
        remember(row, dst, LinkEnd.DST, out);
        // Only now, so that a prefix cannot hide an empty id or a placeholder.
        if (!src.prefix().isEmpty() || !dst.prefix().isEmpty()) {
            out.truncate(link);
            int from = row.addPrefixed(src.prefix(), src.column());
            addLink(row, from, row.addPrefixed(dst.prefix(), dst.column()), millis, out);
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
        if (!options.missingIds.isEmpty() && options.missingIds.contains(row.text(column))) {
            throw new IllegalArgumentException(Excerpts.quote(row.text(column)) + " is a placeholder");
        }
        if (end.textLength(links, links.size() - 1) > 0) {
            row.requireDecoded(column);
            DoubtfulIds.check(row, column, options);
            counting.see(row, column);
        }
    }

    private static void remember(Row row, IdKinds.End kind, LinkEnd end, Rows links) {
        SeenIds seen = kind.seen();
        if (seen == null) {
            return;
        }
        if (end.textLength(links, links.size() - 1) == 0) {
            seen.addInteger(end.key(links, links.size() - 1));
        } else {
            seen.addText(Keys.hash(row.bytes(), row.offset(kind.column()), row.length(kind.column())));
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
