package dev.windlass.server.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Column;
import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.components.link.LinkRows;
import dev.windlass.server.CommandFailure;
import dev.windlass.server.jobs.InputColumns;
import dev.windlass.server.text.Excerpts;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file as the input of any job. A record of {@code src}, {@code dst} and perhaps {@code weight}, {@code kind} and
 * {@code time} is read as a {@link LinkFile}. Any other needs a header that names its columns.
 *
 * @param window the length that the user asked for, if any
 */
public record RecordFile(
        String file, FileOptions options, @Nullable Duration window, InputColumns input, Tally tally) {
    private static final Duration DEFAULT_WINDOW = Duration.ofDays(1);
    private static final Set<String> LINK_COLUMNS = Set.of("src", "dst", "weight", "kind", "time");
    private static final int BATCH_RECORDS = 1 << 15;

    /** Takes each window that has records, in order. */
    @FunctionalInterface
    public interface WindowConsumer {
        void accept(long window, List<Rows> batches);
    }

    public Duration windowLength() {
        return Objects.requireNonNullElse(window, DEFAULT_WINDOW);
    }

    /** The tally gets every row that is left out. */
    public void forEachWindow(WindowConsumer consumer) {
        if (input.names().containsAll(List.of("src", "dst")) && LINK_COLUMNS.containsAll(input.names())) {
            readLinks(consumer);
            return;
        }
        TreeMap<Long, List<Rows>> windows = new TreeMap<>();
        LinkFile.scan(file, options, (text, layout) -> readTable(layout.rows(text.reader(), options), layout, windows));
        while (!windows.isEmpty()) {
            var next = windows.pollFirstEntry();
            hand(next.getKey(), next.getValue(), consumer);
        }
    }

    private void readLinks(WindowConsumer consumer) {
        boolean timed = window != null
                || input.columns().stream().anyMatch(column -> column.name().equals(InputColumns.TIME));
        LinkFile.Needs needs = new LinkFile.Needs(
                timed, /* refuseUntimed= */ false, input.names().contains("weight") || !timed);
        try (SortedLinks links = LinkFile.read(file, options, needs, windowLength(), tally)) {
            while (links.hasNext()) {
                long number = links.nextWindow();
                List<Rows> batches = new ArrayList<>();
                while (links.hasNext() && links.nextWindow() == number) {
                    Rows taken = new Rows(FileLinks.WIDTH);
                    links.take(taken, BATCH_RECORDS);
                    batches.add(toRecords(taken));
                }
                hand(number, batches, consumer);
            }
        }
    }

    private Rows toRecords(Rows links) {
        Rows records = new Rows(input.width(), links.size());
        for (int row = 0; row < links.size(); row++) {
            int link = row;
            try {
                long time = checked(LinkRows.time(links, link));
                input.add(records, time, (column, field) -> fill(links, link, column, records, field));
            } catch (IllegalArgumentException e) {
                tally.refuse(FileLinks.line(links, link), Tally.INVALID, String.valueOf(e.getMessage()));
            }
        }
        return records;
    }

    private static void fill(Rows links, int link, Column column, Rows out, int field) {
        int row = out.size() - 1;
        switch (column.name()) {
            case "kind" ->
                column.parse(
                        new String(
                                links.bytes(),
                                LinkRows.kindOffset(links, link),
                                LinkRows.kindLength(links, link),
                                UTF_8),
                        out,
                        field);
            case "weight" -> {
                double weight = FileLinks.weight(links, link);
                if (column.type() == double.class) {
                    out.set(row, field, Double.doubleToLongBits(weight));
                } else {
                    column.parse(BigDecimal.valueOf(weight).stripTrailingZeros().toPlainString(), out, field);
                }
            }
            default -> {
                LinkEnd end = column.name().equals("src") ? LinkEnd.SRC : LinkEnd.DST;
                if (column.type() == long.class && end.textLength(links, link) == 0) {
                    out.set(row, field, end.key(links, link));
                } else {
                    column.parse(end.id(links, link).toString(), out, field);
                }
            }
        }
    }

    private void readTable(RowSource rows, Layout layout, Map<Long, List<Rows>> windows) throws IOException {
        List<String> header = layout.names();
        List<String> needed = input.names().subList(1, input.names().size());
        if (!header.containsAll(needed)) {
            throw new CommandFailure("the job needs a header with the columns " + needed + ". Found: "
                    + header.stream().limit(30).map(Excerpts::quote).toList());
        }
        TimeColumn times = timeColumn(layout);
        for (Row next = rows.next(); next != null; next = rows.next()) {
            Row row = next;
            tally.countRow();
            if (row.isComment()
                    || (row.fault() == null && (row.width() == 0 || row.line() <= layout.lastLineAbove()))) {
                tally.skip();
                continue;
            }
            try {
                requireWhole(row, layout);
                long time = times == null ? 0 : checked(times.read(row));
                List<Rows> batches =
                        windows.computeIfAbsent(time / windowLength().toMillis(), _ -> new ArrayList<>());
                if (batches.isEmpty() || batches.getLast().size() == BATCH_RECORDS) {
                    batches.add(new Rows(input.width()));
                }
                input.addTexts(batches.getLast(), time, name -> row.text(header.indexOf(name)));
            } catch (IllegalArgumentException e) {
                tally.refuse(row.line(), Tally.INVALID, String.valueOf(e.getMessage()));
            }
        }
    }

    private @Nullable TimeColumn timeColumn(Layout layout) {
        String given = Objects.requireNonNullElse(options.time, InputColumns.TIME);
        int column = given.matches("[0-9]{1,9}")
                ? Integer.parseInt(given) - 1
                : layout.names().indexOf(given);
        if (column >= 0 && column < layout.names().size()) {
            return new TimeColumn(column, layout.names().get(column), layout.body(), options);
        }
        if (options.time != null && !given.equals(FileOptions.NO_COLUMN)) {
            throw new CommandFailure("--time " + Excerpts.quote(given) + " is not a column");
        }
        tally.say("There is no column of times, so the file is one window");
        return null;
    }

    private static void requireWhole(Row row, Layout layout) {
        if (row.fault() != null) {
            throw new IllegalArgumentException(row.fault());
        }
        if (layout.separator() != null && row.width() > layout.names().size()) {
            throw new IllegalArgumentException("it has more values than the header has names");
        }
        if (row.texts().stream().anyMatch(text -> text.contains("\ufffd"))) {
            throw new IllegalArgumentException("it is not valid UTF-8. Name the file's encoding with --encoding");
        }
    }

    private static long checked(long time) {
        if (time < 0) {
            throw new IllegalArgumentException("its time is before 1970, when the first window starts");
        }
        return time;
    }

    private void hand(long number, List<Rows> batches, WindowConsumer consumer) {
        long records = batches.stream().mapToLong(Rows::size).sum();
        if (records > 0) {
            consumer.accept(number, batches);
            tally.accept(records);
            tally.progress(() -> "Ran " + tally.accepted() + " records");
        }
    }
}
