package dev.windlass.files;

import static java.util.stream.Collectors.toSet;

import dev.windlass.api.Rows;
import dev.windlass.files.LinkFile.Timing;
import dev.windlass.files.folders.Part;
import dev.windlass.files.folders.Parts;
import dev.windlass.text.InputColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads files as the input of any job. A record of {@code src}, {@code dst} and perhaps {@code weight}, {@code kind} and
 * {@code time} is read as a {@link LinkFile}. Any other needs a header that names its columns.
 *
 * @param window the length that the user asked for, if any
 */
public record RecordFile(
        List<String> files, FileOptions options, @Nullable Duration window, InputColumns input, Tally tally) {
    private static final Duration DEFAULT_WINDOW = Duration.ofDays(1);
    private static final Set<String> LINK_COLUMNS = Set.of("src", "dst", "weight", "kind", "time");
    private static final int BATCH_RECORDS = 1 << 15;

    public Duration windowLength() {
        return Objects.requireNonNullElse(window, DEFAULT_WINDOW);
    }

    /**
     * Passes the number and the batches of each window that has records to {@code consumer}. Rows that do not become records go to
     * the tally.
     */
    public void forEachWindow(BiConsumer<Long, List<Rows>> consumer) {
        forEachWindowOf(_ -> consumer);
    }

    /** Like {@link #forEachWindow}, for a consumer that needs to know about all the records first. */
    public void forEachWindowOf(Function<SortedRows, BiConsumer<Long, List<Rows>>> consumerOfAll) {
        boolean links = input.names().containsAll(List.of("src", "dst")) && LINK_COLUMNS.containsAll(input.names());
        if (!links) {
            options.refuseOptionsOfLinks();
        }
        Header header = new Header(options, links ? List.of() : ownColumns());
        Selection selection = new Selection(options);
        List<Part> parts = Parts.of(files, tally::say);
        IdKinds kinds = new IdKinds(options, parts.size() > 1);
        DateForms dates = new DateForms();
        Tables tables = new Tables(
                header,
                input.width(),
                tally,
                (file, layout) -> links
                        ? linkReader(file, layout, kinds, dates, selection)
                        : tableReader(file, layout, dates, selection));
        Runnable atEnd = () -> {
            selection.finish(tally);
            kinds.check();
        };
        try (SortedRows records = tables.sort(parts, windowLength(), atEnd)) {
            BiConsumer<Long, List<Rows>> consumer = consumerOfAll.apply(records);
            while (records.hasNext()) {
                long number = records.nextWindow();
                List<Rows> batches = new ArrayList<>();
                while (records.hasNext() && records.nextWindow() == number) {
                    batches.add(new Rows(input.width()));
                    records.take(batches.getLast(), BATCH_RECORDS);
                }
                long count = batches.stream().mapToLong(Rows::size).sum();
                consumer.accept(number, batches);
                tally.accept(count);
                tally.progress(() -> "Ran " + tally.accepted() + " records");
            }
        }
    }

    /** Returns the names but the time's, which comes first. */
    private List<String> ownColumns() {
        return input.names().subList(1, input.names().size());
    }

    private Section.Reader linkReader(String file, Layout layout, IdKinds kinds, DateForms dates, Selection selection) {
        Timing timing = window != null || readsTimes() ? Timing.EXPECTED : Timing.OPTIONAL;
        Columns columns = new Columns(layout, timing, input.names().contains("weight"));
        return new LinkReader(file, layout, columns, timesIn(file, columns, layout, dates), kinds, selection)
                .toRecordsOf(input);
    }

    private boolean readsTimes() {
        return input.columns().stream().anyMatch(column -> column.name().equals(InputColumns.TIME));
    }

    /** A job that does not read the times sees only their windows. */
    private TimeColumn timesIn(String file, Columns columns, Layout layout, DateForms dates) {
        TimeColumn times =
                new TimeColumn(columns, layout, Timing.OPTIONAL, readsTimes() ? Duration.ZERO : windowLength());
        dates.add(file, layout, columns, times);
        return times;
    }

    private Section.Reader tableReader(String file, Layout layout, DateForms dates, Selection selection) {
        List<String> needed = ownColumns();
        Columns columns = Columns.ofTime(layout, needed);
        Map<String, Integer> header = new HashMap<>();
        columns.named().forEach(column -> header.putIfAbsent(columns.nameOf(column), column));
        if (!header.keySet().containsAll(needed)) {
            throw columns.failure("the job needs a header with the columns " + needed);
        }
        TimeColumn time = timesIn(file, columns, layout, dates);
        Set<Integer> own = needed.stream().map(header::get).collect(toSet());
        Set<Integer> used = new HashSet<>(columns.used());
        used.addAll(own);
        DeletedRows deleted = new DeletedRows(layout, columns, needed);
        used.addAll(deleted.columns());
        Selection.OfFile rows = selection.of(layout, columns);
        used.addAll(rows.filter.columns());
        if (own.stream().anyMatch(layout.nested()::contains)) {
            throw columns.failure(
                    "one of the job's columns is nested. Convert the file so that each has a single value");
        }
        TableWidth width = new TableWidth(layout.names().size(), layout, columns, own);
        return new Section.Reader(time.description, used, own, (row, out) -> {
            width.require(row);
            if (!rows.takes(row)) {
                return;
            }
            own.forEach(row::requireDecoded);
            deleted.refuse(row);
            input.addTexts(out, time.read(row), name -> row.text(header.getOrDefault(name, Columns.NONE)));
        });
    }
}
