package dev.windlass.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.windlass.api.Keys;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.files.IdKinds.End;
import dev.windlass.text.Excerpts;
import dev.windlass.text.InputColumns;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns rows into links: one each, or those of {@code --link}. For any thread. */
final class LinkReader {
    /** Writes one of a row's links to {@code out}. {@code kind} is the number of the cell that holds its kind. */
    private interface Writer {
        void write(Row row, End src, End dst, int kind, long millis, Rows out);
    }

    private final FileOptions options;
    private final Columns columns;
    private final TimeColumn time;

    /** The columns of accounts: the src and the dst, or with {@code --link} one for each field that its rules name. */
    private final List<End> ends;

    private final Set<Integer> ids;
    private final @Nullable LinkRules rules;
    private final Selection.OfFile selection;
    private final CountingRows counting;
    private final TableWidth width;
    private final DeletedRows deleted;
    private final NonMatches nonMatches;
    private final LateKeys lateKeys;

    LinkReader(String file, Layout layout, Columns columns, TimeColumn time, IdKinds kinds, Selection all) {
        this.columns = columns;
        this.time = time;
        options = layout.options();
        rules = columns.rules();
        selection = all.of(layout, columns);
        Sample taken = selection.filter.sample();
        ends = kinds.endsOf(file, layout, taken, columns);
        List<End> present =
                ends.stream().filter(end -> end.column() != Columns.NONE).toList();
        ids = present.stream().map(End::column).collect(toSet());
        counting = new CountingRows(layout, columns, ends);
        if (rules == null) {
            DoubtfulIds.checkSample(taken, ends, options);
        } else {
            // Check each column by itself, since each has its own kind of id: a 0 among card numbers is odd even if
            // there is a customer 1.
            present.forEach(end -> DoubtfulIds.checkSample(taken, List.of(end), options));
        }
        present.forEach(end -> IdCells.checkSample(layout, taken, columns, end.column(), end.prefix()));
        width = new TableWidth(columns.width(), layout, columns, ids);
        deleted = new DeletedRows(layout, columns, List.of());
        nonMatches = new NonMatches(layout, columns, ids, selection.filter.columns());
        lateKeys = new LateKeys(layout, columns);
    }

    /** Writes links in the layout of {@link FileLinks}. */
    Section.Reader toLinks(long startOfFile) {
        return reader(
                /* writesFileLinks= */ true, (row, src, dst, kind, millis, out) -> {
                    addLink(row, src, dst, kind, millis, out);
                    FileLinks.setPlace(
                            out,
                            out.size() - 1,
                            startOfFile + row.line(),
                            isVouchedFor(row, src),
                            isVouchedFor(row, dst));
                });
    }

    private boolean isVouchedFor(Row row, End end) {
        return options.literalIds.areGiven() && DoubtfulIds.refusesRow(row, end.column());
    }

    /** Writes links as the records of a job. */
    Section.Reader toRecordsOf(InputColumns job) {
        return reader(
                /* writesFileLinks= */ false, (row, src, dst, kind, millis, out) -> {
                    addLink(row, src, dst, kind, millis, new Rows(FileLinks.WIDTH, 1));
                    job.addTexts(out, millis, name -> switch (name) {
                        case "src" -> src.prefix() + row.text(src.column());
                        case "dst" -> dst.prefix() + row.text(dst.column());
                        case "kind" -> row.text(kind);
                        default -> plainWeight(row.text(columns.of(Role.WEIGHT)));
                    });
                });
    }

    private Section.Reader reader(boolean writesFileLinks, Writer writer) {
        Set<Integer> used = new HashSet<>(columns.used());
        used.addAll(deleted.columns());
        used.addAll(nonMatches.columns());
        used.addAll(selection.filter.columns());
        ends.forEach(end -> used.addAll(end.typeColumns()));
        return new Section.Reader(
                description(),
                used,
                ids,
                (row, out) -> add(row, out, writer),
                (rows, lastLine) -> {
                    counting.check(rows, lastLine);
                    lateKeys.checkAtEnd();
                },
                writesFileLinks);
    }

    private String description() {
        StringJoiner parts = new StringJoiner(", ");
        if (rules != null) {
            for (LinkRules.Rule rule : rules.rules()) {
                parts.add("%s between %s and %s"
                        .formatted(
                                rule.kind().isEmpty() ? "links" : Excerpts.quote(rule.kind()),
                                describe(rules, rule.src()),
                                describe(rules, rule.dst())));
            }
        }
        Stream.of(Role.SRC, Role.DST, Role.KIND, Role.WEIGHT, Role.TIME_OF_DAY)
                .filter(role -> columns.of(role) != Columns.NONE)
                .forEach(role -> parts.add(columns.describe(role)));
        return parts.add(time.description).toString();
    }

    private String describe(LinkRules all, int field) {
        int column = ends.get(field).column();
        return column == Columns.NONE
                ? Excerpts.quote(all.fields().get(field)) + " (absent)"
                : columns.describe(column);
    }

    /** Adds a row's links to {@code out}. A row that gives no link and is not refused counts as skipped. */
    private void add(Row row, Rows out, Writer writer) {
        width.require(row);
        lateKeys.check(row);
        if (!selection.takes(row) || (rules != null && !rules.giveAny(field -> hasValue(row, field)))) {
            return;
        }
        deleted.refuse(row);
        nonMatches.check(row);
        long millis = time.read(row);
        if (rules == null) {
            writer.write(row, ends.getFirst(), ends.getLast(), columns.of(Role.KIND), millis, out);
            return;
        }
        row.refusedLinks.addAll(rules.make(field -> hasValue(row, field), rule -> {
            int before = out.size();
            try {
                int kind = row.addExtra(rule.kind().getBytes(UTF_8), Columns.NONE);
                writer.write(row, ends.get(rule.src()), ends.get(rule.dst()), kind, millis, out);
            } catch (IllegalArgumentException e) {
                out.truncate(before);
                throw new IllegalArgumentException(
                        "between %s and %s, %s"
                                .formatted(describe(rules, rule.src()), describe(rules, rule.dst()), e.getMessage()),
                        e);
            }
        }));
    }

    private boolean hasValue(Row row, int field) {
        int column = ends.get(field).column();
        return row.length(column) > 0 && !isSaidToBeMissing(row, column);
    }

    private boolean isSaidToBeMissing(Row row, int column) {
        return !options.missingIds.isEmpty() && options.missingIds.contains(row.text(column));
    }

    private void addLink(Row row, End src, End dst, int kind, long millis, Rows out) {
        int link = out.size();
        addCells(row, src.column(), dst.column(), kind, millis, out);
        checkId(row, src, LinkEnd.SRC, out);
        checkId(row, dst, LinkEnd.DST, out);
        row.requireDecoded(kind);
        src.requireOneType(row);
        dst.requireOneType(row);
        remember(row, src, LinkEnd.SRC, out);
        remember(row, dst, LinkEnd.DST, out);
        // Prefixes are added only after the ids have been checked, so that a prefix cannot hide an empty id or a
        // placeholder.
        if (!src.prefix().isEmpty() || !dst.prefix().isEmpty()) {
            out.truncate(link);
            int from = row.addExtra(src.prefix().getBytes(UTF_8), src.column());
            addCells(row, from, row.addExtra(dst.prefix().getBytes(UTF_8), dst.column()), kind, millis, out);
        }
    }

    private static void addCells(Row row, int from, int to, int kind, long millis, Rows out) {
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

    private void checkId(Row row, End kind, LinkEnd end, Rows links) {
        int column = kind.column();
        if (isSaidToBeMissing(row, column)) {
            throw new IllegalArgumentException(Excerpts.quote(row.text(column)) + " is a placeholder");
        }
        if (end.textLength(links, links.size() - 1) > 0) {
            row.requireDecoded(column);
            DoubtfulIds.check(row, column, kind.prefix(), options);
            counting.see(row, column);
        }
    }

    private static void remember(Row row, End kind, LinkEnd end, Rows links) {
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
