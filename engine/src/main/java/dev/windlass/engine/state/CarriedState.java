package dev.windlass.engine.state;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.Rows;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import dev.windlass.engine.platform.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * All of one partition's tables and archives.
 *
 * <p>Its monitor guards all of them. A loop holds it for one call, and so does a query. Since it may be held for long,
 * fibers never take it.
 */
public final class CarriedState implements AutoCloseable {
    /** The window before the first. */
    public static final long NO_WINDOW = -1;

    private static final int IMAGE_PAGE_ROWS = 32_768;

    private final int partition;
    private final int partitions;
    private final Map<String, VersionedTable> tables = new LinkedHashMap<>();
    private final Map<String, ShelvedArchive> archives = new LinkedHashMap<>();
    private final Map<Class<?>, Object> caches = new HashMap<>();
    private long latestWindow = NO_WINDOW;

    /** The earliest window whose end state is known. Only later ones can be queried, since that needs their start. */
    private long floor = NO_WINDOW;

    private boolean closed;

    public CarriedState(JobPlan job, int partition, int partitions, Scratch scratch) {
        this.partition = partition;
        this.partitions = partitions;
        job.declared(TableSpec.class).forEach(spec -> tables.put(spec.name(), new VersionedTable(spec)));
        job.declared(ArchiveSpec.class).forEach(spec -> archives.put(spec.name(), new ShelvedArchive(spec, scratch)));
    }

    public int partition() {
        return partition;
    }

    public int partitions() {
        return partitions;
    }

    /** Counts all further changes as the given window's, which is the current one or a later one. */
    public synchronized void enter(long window) {
        if (closed || window < latestWindow) {
            throw new IllegalStateException("Partition " + partition + " cannot enter window " + window);
        }
        if (window > latestWindow) {
            latestWindow = window;
            tables.values().forEach(table -> table.begin(window));
            archives.values().forEach(archive -> archive.begin(window));
        }
    }

    /** Enters a window, and starts a new list of {@link #changes}. */
    public synchronized void beginPass(long window) {
        enter(window);
        tables.values().forEach(VersionedTable::beginPass);
        archives.values().forEach(ShelvedArchive::beginPass);
    }

    /** Returns a table, for use while holding the monitor. */
    public Table table(TableSpec spec) {
        return declared(tables, spec.name());
    }

    /** Returns an archive, for use while holding the monitor. */
    public Archive archive(ArchiveSpec spec) {
        return declared(archives, spec.name());
    }

    public synchronized <T> T cache(Class<T> type, Supplier<T> create) {
        return type.cast(caches.computeIfAbsent(type, _ -> create.get()));
    }

    /** Returns what the current pass has changed so far. */
    public synchronized WindowChanges changes() {
        return new WindowChanges(
                latestWindow,
                tables.values().stream()
                        .flatMap(table -> table.changes().stream())
                        .toList(),
                archives.values().stream()
                        .flatMap(archive -> archive.changes().stream())
                        .toList());
    }

    public synchronized void apply(WindowChanges changes) {
        beginPass(changes.window());
        changes.tables().forEach(table -> declared(tables, table.name()).apply(table));
        changes.archives().forEach(archive -> declared(archives, archive.name()).append(archive.added()));
    }

    /**
     * Undoes all windows after the given one, and tells whether there were any. Forgotten windows stay, since they were
     * published: a run of empty ones can be committed, and expire, while a roll-back to their start is still waiting.
     */
    public synchronized boolean rollBackTo(long base) {
        long window = Math.max(base, floor);
        if (window >= latestWindow) {
            return false;
        }
        tables.values().forEach(table -> table.rollBackTo(window));
        archives.values().forEach(archive -> archive.rollBackTo(window));
        caches.clear();
        latestWindow = window;
        return true;
    }

    /** Keeps the end state of the given window, and everything about later ones. */
    public synchronized void forgetBefore(long window) {
        if (window > floor) {
            floor = window;
            tables.values().forEach(table -> table.forgetBefore(window));
            archives.values().forEach(archive -> archive.forgetBefore(window));
        }
    }

    /**
     * Returns the pages of a window's end state. Applied in order to an empty partition, they rebuild it. Later windows
     * may run between pages, but this one must not be forgotten.
     */
    public synchronized List<Supplier<WindowChanges>> image(long window) {
        List<Supplier<WindowChanges>> pages = new ArrayList<>();
        tables.forEach((name, table) -> addPages(pages, table.asOf(window).size(), (from, to) -> {
            TableView view = table.asOf(window);
            Rows rows = new Rows(view.width(), to - from);
            IntStream.range(from, to).forEach(slot -> rows.addCopy(view, slot));
            var changes = new WindowChanges.TableChanges(name, rows, new Rows(view.width()));
            return new WindowChanges(window, List.of(changes), List.of());
        }));
        archives.forEach((name, archive) -> addPages(pages, archive.asOf(window).size(), (from, to) -> {
            var changes = new WindowChanges.ArchiveChanges(name, archive.read(from, to));
            return new WindowChanges(window, List.of(), List.of(changes));
        }));
        return pages;
    }

    /** Answers a query about a window that has finished here. */
    public Rows answer(Query query, Rows request, long window) {
        return read(
                window,
                view -> JobCode.call(
                        () -> "Query '" + query.name() + "' failed in partition " + partition,
                        () -> query.handler().answer(request, view)));
    }

    /** Reads a window that has finished here. The view is valid only during the call. */
    public synchronized <T> T read(long window, Function<PartitionView, T> reader) {
        if (closed) {
            throw EngineException.unavailable("Partition " + partition + " has moved to another node");
        }
        if (window <= floor) {
            throw EngineException.noLongerKept(window);
        }
        return reader.apply(new View(window));
    }

    @Override
    public synchronized void close() {
        closed = true;
        archives.values().forEach(ShelvedArchive::close);
    }

    private void addPages(
            List<Supplier<WindowChanges>> pages, int size, BiFunction<Integer, Integer, WindowChanges> readRange) {
        for (int start = 0; start < size; start += IMAGE_PAGE_ROWS) {
            int from = start;
            pages.add(() -> {
                synchronized (this) {
                    return readRange.apply(from, Math.min(size, from + IMAGE_PAGE_ROWS));
                }
            });
        }
    }

    private static <T> T declared(Map<String, T> parts, String name) {
        T part = parts.get(name);
        if (part == null) {
            throw new IllegalArgumentException("The job does not declare the state '" + name + "'");
        }
        return part;
    }

    private final class View implements PartitionView {
        private final long window;

        View(long window) {
            this.window = window;
        }

        @Override
        public int partition() {
            return partition;
        }

        @Override
        public int partitions() {
            return partitions;
        }

        @Override
        public TableView table(TableSpec spec) {
            return declared(tables, spec.name()).asOf(window);
        }

        @Override
        public ArchiveView archive(ArchiveSpec spec) {
            return declared(archives, spec.name()).asOf(window);
        }

        @Override
        public TableView tableBefore(TableSpec spec) {
            return declared(tables, spec.name()).asOf(window - 1);
        }

        @Override
        public ArchiveView archiveBefore(ArchiveSpec spec) {
            return declared(archives, spec.name()).asOf(window - 1);
        }

        @Override
        public int[] changedSlots(TableSpec spec) {
            return declared(tables, spec.name()).changedSlots(window);
        }
    }
}
