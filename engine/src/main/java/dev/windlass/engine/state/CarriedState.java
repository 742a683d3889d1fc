package dev.windlass.engine.state;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.JobPlan;
import dev.windlass.api.MeasuredMemo;
import dev.windlass.api.PartitionView;
import dev.windlass.api.Query;
import dev.windlass.api.RowPacking;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.SetsView;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.api.unstable.RowLimit;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import dev.windlass.engine.page.DamagedCopy;
import dev.windlass.engine.page.ImageFile;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import dev.windlass.engine.sets.ReplacedTimes;
import dev.windlass.engine.sets.RunStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of one partition's tables, archives and sets.
 *
 * <p>Its monitor keeps writers apart. A loop holds it for one call, which may be long, so fibers never take it.
 *
 * <p>Queries do not take it, and run beside a step. That is safe because they read published windows, and a step only
 * adds to what those need: it appends rows, and logs a value before it replaces it. Whatever else there is to do, such
 * as beginning a pass, rolling back, or freeing a page, waits for the running queries and
 * {@linkplain #reshape keeps further ones out}. A long query {@linkplain Pauses pauses} for it.
 */
public final class CarriedState implements AutoCloseable {
    /** The window before the first. */
    public static final long NO_WINDOW = -1;

    /**
     * A page of a checkpoint has at most this many bytes for each row that it may hold, so pages of longer rows have
     * fewer.
     */
    private static final int PAGE_BYTES_PER_ROW = 64;

    private final int partition;
    private final int partitions;
    private final PagePool pool;
    private final Map<String, VersionedTable> tables = new LinkedHashMap<>();
    private final Map<String, PagedArchive> archives = new LinkedHashMap<>();
    private final Map<String, StoredSets> sets = new LinkedHashMap<>();
    private final AllSets allSets = new AllSets(this, sets.values());
    private final Map<String, Integer> rowLimits = new HashMap<>();
    private final WindowTables windowTables;
    private final List<Part> parts = new ArrayList<>();
    private final List<PageLog> logs = new ArrayList<>();
    private final Map<Class<?>, Object> caches = new ConcurrentHashMap<>();
    private final CompletableFuture<String> damage = new CompletableFuture<>();
    private final ReentrantReadWriteLock shape = new ReentrantReadWriteLock();
    private Version latest = Version.EMPTY;

    /**
     * The earliest window whose end state is known. Only later windows can be queried, since a query also needs the state at its
     * window's start.
     */
    private volatile long floor = NO_WINDOW;

    /**
     * The first window whose keys can still be read, whatever the {@link #floor}. The partition's owner had forgotten earlier
     * windows, and has given some of their keys' slots to other keys.
     */
    private volatile long firstWithKeys;

    /** Counts the roll-backs. It changes only while no query holds {@link #shape}. */
    private volatile long rollBacks;

    private volatile boolean retired;

    /**
     * The view that {@link #answerAtOnce} used last, kept for reuse while no query is using it. Its window can be read without the
     * disk, so it is dropped whenever a page may move there.
     */
    private final AtomicReference<@Nullable KeptView> idleView = new AtomicReference<>();

    private volatile boolean indexed = true;

    /** Creates empty state. What is seldom read goes to {@code folder} when it is {@linkplain #spill spilled}. */
    public CarriedState(JobPlan job, int partition, int partitions, PagePool pages, Folder folder) {
        this.partition = partition;
        this.partitions = partitions;
        job.declared(RowLimit.class).forEach(limit -> rowLimits.put(limit.part(), limit.rowsInOneOf(partitions)));
        // A change that cannot get a page is left half made, so the state must then be marked as damaged.
        this.pool = pages.newAccount(damage::complete);
        try {
            addDeclaredParts(job, folder);
        } catch (EngineException refusal) {
            parts.forEach(Part::close);
            throw refusal;
        }
        this.windowTables = new WindowTables(partition, pool);
        parts.add(windowTables);
    }

    private void addDeclaredParts(JobPlan job, Folder folder) {
        Function<String, PageLog> newLog = suffix -> {
            logs.add(new PageLog(pool, folder, "part-" + parts.size() + suffix, damage::complete));
            return logs.getLast();
        };
        // Create the tables that allow removal last, since each needs its table of vacant slots to exist.
        for (TableSpec spec : job.declared(TableSpec.class).stream()
                .sorted(Comparator.comparing(TableSpec::allowsRemoval))
                .toList()) {
            RowPacking packing = spec.packing() == null ? null : spec.packing().apply(partitions);
            var rows = new PagedRows(pool, spec.width(), packing, spec.isNumbered());
            var vacancies = new Vacancies(
                    rows,
                    spec.allowsRemoval() ? declared(tables, spec.vacancies().name()) : null);
            var table = new VersionedTable(spec.name(), rows, partition, pool, newLog, shape.writeLock(), vacancies);
            tables.put(spec.name(), table);
            parts.add(table);
        }
        for (ArchiveSpec spec : job.declared(ArchiveSpec.class)) {
            var archive = new PagedArchive(spec, pool, newLog);
            archives.put(spec.name(), archive);
            parts.add(archive);
        }
        for (SetsSpec spec : job.declared(SetsSpec.class)) {
            var runs = new RunStore(pool, folder, "part-" + parts.size(), damage::complete);
            var stored = new StoredSets(
                    spec.name(),
                    runs,
                    new ReplacedTimes(
                            new RunStore(pool, folder, "part-" + parts.size() + "-replaced", damage::complete)),
                    new Marks(pool, newLog.apply("-marks")),
                    declared(tables, spec.fences().name()));
            sets.put(spec.name(), stored);
            parts.add(stored);
        }
    }

    public int partition() {
        return partition;
    }

    public int partitions() {
        return partitions;
    }

    /** Records all further changes as those of the given pass, which must be the current one or a later one. */
    public synchronized void enter(long window, int pass) {
        requireUsable();
        if (window < latest.window()) {
            throw new IllegalStateException("Partition " + partition + " cannot enter window " + window);
        }
        Version next = Version.afterPass(window, pass);
        if (next.isAfter(latest)) {
            latest = next;
            reshape(part -> part.begin(next));
        }
    }

    /** Returns a table, for use while holding the monitor. */
    public Table table(TableSpec spec) {
        return declared(tables, spec.name());
    }

    /** Returns an archive, for use while holding the monitor. */
    public Archive archive(ArchiveSpec spec) {
        return declared(archives, spec.name());
    }

    /** Returns some sets, for use while holding the monitor. */
    public Sets sets(SetsSpec spec) {
        return sets(spec.name());
    }

    public AllSets sets() {
        return allSets;
    }

    StoredSets sets(String name) {
        return declared(sets, name);
    }

    /** Returns a table that is empty at the start of each window, for use while holding the monitor. */
    public Table windowTable(String name, int width) {
        return windowTables.table(name, width);
    }

    /** Returns a table as the window before the current one left it, for use while holding the monitor. */
    public TableView tableBefore(TableSpec spec) {
        return new View(latest.window(), () -> {}).tableBefore(spec);
    }

    /** Like {@link #tableBefore}, for an archive. */
    public ArchiveView archiveBefore(ArchiveSpec spec) {
        return new View(latest.window(), () -> {}).archiveBefore(spec);
    }

    public synchronized <T> T cache(Class<T> type, Supplier<T> create) {
        return type.cast(caches.computeIfAbsent(type, _ -> create.get()));
    }

    /**
     * Returns the heap taken by the indexes of the sets and by the job's {@link MeasuredMemo}s. It does not wait for a running
     * superstep.
     */
    public long indexBytes() {
        return sets().heapBytes()
                + caches.values().stream()
                        .mapToLong(cache -> cache instanceof MeasuredMemo memo ? memo.heapBytes() : 0)
                        .sum();
    }

    /** Drops the job's caches, which are stale once a pass has run on another node. */
    public synchronized void dropCaches() {
        caches.clear();
    }

    /** Returns what the current pass has changed so far. */
    public synchronized WindowChanges changes() {
        return changesWith(StoredSets::changes);
    }

    /**
     * Like {@link #changes}, for a window that has ended and will be committed together with the next. What it added to sets may be
     * left out, and included in a later window's changes instead. The caller must keep taking changes while
     * {@link AllSets#areDeferring} is true.
     */
    public synchronized WindowChanges deferredChanges() {
        return changesWith(StoredSets::deferredChanges);
    }

    private WindowChanges changesWith(Function<StoredSets, Stream<WindowChanges.SetsChanges>> changesOfSets) {
        requireUsable();
        // Plain loops: in a small window most parts have no changes, and streams over them would cost more than the
        // window.
        List<WindowChanges.TableChanges> ofTables = new ArrayList<>();
        List<WindowChanges.ArchiveChanges> ofArchives = new ArrayList<>();
        List<WindowChanges.SetsChanges> ofSets = new ArrayList<>();
        tables.values().forEach(table -> table.changes().ifPresent(ofTables::add));
        windowTables.changes().forEach(ofTables::add);
        archives.values().forEach(archive -> archive.changes().ifPresent(ofArchives::add));
        sets.values().forEach(stored -> changesOfSets.apply(stored).forEach(ofSets::add));
        return new WindowChanges(latest.window(), ofTables, ofArchives, ofSets);
    }

    public synchronized void apply(WindowChanges changes, int pass) {
        enter(changes.window(), pass);
        for (WindowChanges.TableChanges table : changes.tables()) {
            if (WindowTables.includes(table)) {
                windowTables.apply(table);
            } else {
                noteKeysLostBefore(table.firstWindow());
                declared(tables, table.name()).apply(table);
            }
        }
        changes.archives().forEach(archive -> declared(archives, archive.name()).apply(archive));
        changes.sets().forEach(run -> sets(run.name()).apply(run));
        if (indexed) {
            catchUpIndexes();
        }
    }

    /**
     * Undoes all passes after a version, and tells whether there were any. It never goes back into forgotten windows,
     * since they were published: a run of empty ones can be committed, and expire, while a roll-back to their start is
     * still waiting.
     */
    public synchronized boolean rollBackTo(Version base) {
        requireUsable();
        Version version = base.orLater(Version.endOf(floor));
        if (!latest.isAfter(version)) {
            return false;
        }
        var _ = withoutQueries(() -> {
            rollBacks++;
            parts.forEach(part -> part.rollBackTo(version));
            return true;
        });
        caches.clear();
        latest = version;
        return true;
    }

    /** Keeps the end state of the given window, and everything about later ones. */
    public synchronized void forgetBefore(long window) {
        requireUsable();
        if (window > floor) {
            floor = window;
            reshape(part -> part.forgetBefore(Version.endOf(window)));
        }
    }

    /**
     * Moves one page of old values or archived rows from memory to the disk, and tells whether there was one.
     *
     * @param finished the old values that later windows have replaced are likely to be read soon
     * @throws java.io.UncheckedIOException if the disk refuses it, which does no harm
     */
    public synchronized boolean spill(long finished) {
        requireUsable();
        tables.values().forEach(table -> table.noteFinished(Version.endOf(finished)));
        return withoutQueries(() -> parts.stream().anyMatch(Part::spill));
    }

    /** Tells an empty state not to maintain its indexes while it is filled. Until they are built, it can neither be read nor run a pass. */
    public void deferIndexes() {
        indexed = false;
    }

    /**
     * Builds the indexes that {@link #deferIndexes} has put off. It takes some tenths of a second for ten million rows.
     */
    public synchronized void buildIndexes() {
        requireUsable();
        if (!indexed) {
            tables.values().forEach(table -> table.index.build());
            windowTables.catchUpIndexes();
            indexed = true;
        }
    }

    /** Tells whether the indexes are built. Any thread may call this. */
    public boolean isIndexed() {
        return indexed;
    }

    /**
     * Returns a check of all spilled pages. Each call of it reads one page, and tells whether to go on. Other work may
     * come between.
     */
    public BooleanSupplier spilledPagesCheck() {
        Deque<PageLog> unchecked = new ArrayDeque<>(logs);
        long[] offset = {0};
        Iterator<Runnable> runs =
                sets.values().stream().flatMap(StoredSets::checks).iterator();
        return () -> {
            synchronized (this) {
                requireUsable();
                if (!unchecked.isEmpty()) {
                    offset[0] = unchecked.element().checkSpilledPage(offset[0]).orElse(0);
                    if (offset[0] == 0) {
                        unchecked.remove();
                    }
                } else if (runs.hasNext()) {
                    runs.next().run();
                }
                return !unchecked.isEmpty() || runs.hasNext();
            }
        };
    }

    /** Returns about how many bytes the newest version would take in a checkpoint. */
    public synchronized long contentBytes() {
        return parts.stream().mapToLong(Part::contentBytes).sum();
    }

    /** Returns the fullness of the table or archive that is nearest to its limit on rows. */
    public synchronized Fullness fullness() {
        ToIntFunction<String> limitOf = name -> rowLimits.getOrDefault(name, Integer.MAX_VALUE);
        return Stream.concat(
                        tables.entrySet().stream()
                                .map(table -> table.getValue().fullness(limitOf.applyAsInt(table.getKey()))),
                        archives.entrySet().stream()
                                .map(archive ->
                                        new Fullness(archive.getValue().size(), limitOf.applyAsInt(archive.getKey()))))
                .reduce(Fullness.NONE, Fullness::orFuller);
    }

    /** Returns the bytes of its pages that removed keys have left free for new ones. It may read old values from the disk. */
    public synchronized long freeBytes() {
        return retired
                ? 0
                : tables.values().stream()
                        .mapToLong(table -> table.vacantSlots().freeBytes())
                        .sum();
    }

    public synchronized long spilledBytes() {
        return logs.stream().mapToLong(PageLog::spilledBytes).sum()
                + sets.values().stream().mapToLong(StoredSets::diskBytes).sum();
    }

    /** Completes, with what is wrong, if a spilled page is damaged or a new one is refused. Every further use then says "unavailable". */
    public CompletableFuture<String> damage() {
        return damage;
    }

    /**
     * Begins a snapshot on disk, or <em>image</em>, of a published window and of the kept ones before it. Later windows
     * may run and be rolled back while it is written, but none may be forgotten.
     */
    public synchronized StateImage image(long window) {
        requireUsable();
        Version version = Version.endOf(window);
        ImageFile.Draft pages = new ImageFile.Draft(pool, this, this::requireUsable);
        StateImage image = withoutQueries(() -> new StateImage(
                new StateImage.Outline(
                        window,
                        floor,
                        layout(),
                        tables.values().stream()
                                .map(table -> table.save(window, pages))
                                .toList(),
                        archives.values().stream()
                                .map(archive -> archive.save(version, pages))
                                .toList(),
                        sets.values().stream()
                                .map(stored -> stored.save(version, pages))
                                .toList()),
                pages));
        if (allowsRemoval()) {
            // firstWithKeys is read last, since it may rise while the image's other pieces are being written.
            pages.add(() -> {
                Rows first = new Rows(1, 1);
                first.add(firstWithKeys);
                return first;
            });
        }
        return image;
    }

    /**
     * Fills this empty state from an image. If that fails, it can only be closed.
     *
     * @throws DamagedCopy if the image is damaged, or is of other tables and archives
     */
    public synchronized void load(StateImage.Outline outline, ImageFile.Reader pages) {
        if (!outline.layout().equals(layout())) {
            throw new DamagedCopy("The local image holds " + outline.layout() + ", and not " + layout());
        }
        Iterator<VersionedTable.Outline> tableOutlines = outline.tables().iterator();
        tables.values().forEach(table -> table.load(tableOutlines.next(), pages));
        Iterator<PagedArchive.Outline> archiveOutlines = outline.archives().iterator();
        archives.values().forEach(archive -> archive.load(archiveOutlines.next(), pages));
        Iterator<StoredSets.Outline> setsOutlines = outline.sets().iterator();
        sets.values().forEach(stored -> stored.load(setsOutlines.next(), outline.floor(), pages));
        latest = Version.endOf(outline.window());
        floor = outline.floor();
        firstWithKeys = allowsRemoval() ? pages.next().get(0, 0) : 0;
        tables.values().forEach(table -> table.vacantSlots().forgetBefore(floor));
        if (indexed) {
            catchUpIndexes();
        }
    }

    /**
     * Returns a window's end state as plain rows, in pages. Applied in order to an empty partition, they rebuild it, but for the
     * {@linkplain AllSets#pagesAt runs of its sets}. Later windows may run between pages, but this one must not be forgotten.
     */
    public synchronized List<Supplier<WindowChanges>> rowsOf(long window, int pageRows) {
        requireUsable();
        long pageBytes = (long) pageRows * PAGE_BYTES_PER_ROW;
        List<Supplier<WindowChanges>> pages = new ArrayList<>();
        tables.forEach((name, table) -> addPages(
                pages,
                table.asOf(window).size(),
                pageRows,
                (from, limit) -> table.pieceEnd(from, limit, pageBytes),
                (from, to) -> {
                    Rows rows = table.copyAsOf(window, from, to);
                    var changes =
                            new WindowChanges.TableChanges(name, rows, new Rows(rows.width()), null, firstWithKeys);
                    return new WindowChanges(window, List.of(changes), List.of());
                }));
        archives.forEach((name, archive) -> addPages(
                pages,
                archive.asOf(window).size(),
                pageRows,
                (from, limit) -> archive.pieceEnd(window, from, limit, pageBytes),
                (from, to) -> {
                    var changes = new WindowChanges.ArchiveChanges(
                            name, archive.asOf(window).read(from, to));
                    return new WindowChanges(window, List.of(), List.of(changes));
                }));
        sets.values().stream()
                .map(stored -> WindowChanges.of(window, stored.changeOf(window, new byte[0])))
                .forEach(latestTime -> pages.add(() -> latestTime));
        return pages;
    }

    /** Answers a query about a window that has finished here. */
    public Rows answer(Query query, Rows request, long window) {
        return read(window, view -> run(query, request, view));
    }

    /**
     * Like {@link #answer(Query, Rows, long)}, for a query that pauses now and then if it reads for long. {@code inPause} holds up no writer,
     * and may end the query by throwing.
     */
    public Rows answer(Query query, Rows request, long window, Runnable inPause) {
        Pauses pauses = new Pauses(window, inPause);
        return read(window, pauses::pause, view -> {
            try {
                return run(query, request, view);
            } finally {
                pauses.requireUnbroken();
            }
        });
    }

    private Rows run(Query query, Rows request, PartitionView view) {
        try {
            return JobCode.call(
                    () -> "Query '" + query.name() + "' failed in partition " + partition,
                    () -> query.handler().answer(request, view));
        } catch (EngineException e) {
            // An expired window is no failure of the job, so pass that exception on unwrapped.
            throw e.getCause() instanceof EngineException cause
                            && cause.reason() == EngineException.Reason.NO_LONGER_KEPT
                    ? cause
                    : e;
        }
    }

    /** Like {@link #answer}, but gives up if that would mean waiting for a lock or for the disk. The query must read only tables. */
    public Optional<Rows> answerAtOnce(Query query, Rows request, long window) {
        if (!shape.readLock().tryLock()) {
            return Optional.empty();
        }
        try {
            requireReadable(window);
            KeptView view = idleView.getAndSet(null);
            if (view == null || view.window != window) {
                for (VersionedTable table : tables.values()) {
                    if (!table.hasInMemory(window)) {
                        return Optional.empty();
                    }
                }
                view = new KeptView(window);
            }
            Rows answer = run(query, request, view);
            // A view that has done a long read is not kept, since it holds much memory that no account tracks.
            idleView.setRelease(view.longReads == 0 ? view : null);
            return Optional.of(answer);
        } finally {
            shape.readLock().unlock();
            requireUsable();
        }
    }

    /** Reads a window that has finished here, beside any step of a later one. The view is valid only during the call. */
    public <T> T read(long window, Function<PartitionView, T> reader) {
        return read(window, () -> {}, reader);
    }

    private <T> T read(long window, Runnable onLongRead, Function<PartitionView, T> reader) {
        shape.readLock().lock();
        try {
            requireReadable(window);
            return reader.apply(new View(window, onLongRead));
        } finally {
            shape.readLock().unlock();
            // Check again: the reader may have met a damaged page, or files that this state's successor has begun to
            // use.
            requireUsable();
        }
    }

    private void requireReadable(long window) {
        requireUsable();
        if (!indexed) {
            throw new IllegalStateException("Partition " + partition + " is read before its indexes are built");
        }
        if (!isKept(window)) {
            throw EngineException.noLongerKept(window);
        }
    }

    /** Makes every further use say "unavailable". It does not wait for the monitor, so a fiber may call it. */
    public void retire() {
        retired = true;
    }

    /** Frees the memory, and leaves the files on the disk. */
    @Override
    public synchronized void close() {
        retire();
        reshape(Part::close);
    }

    /** Reads or merges the sets' runs under the same lock as a query, and so in parallel with a superstep. */
    <T> T besideSteps(Supplier<T> work) {
        shape.readLock().lock();
        try {
            requireUsable();
            return work.get();
        } finally {
            shape.readLock().unlock();
        }
    }

    /** Makes a change while neither a step nor a query runs. */
    synchronized void alone(Runnable change) {
        requireUsable();
        var _ = withoutQueries(() -> {
            change.run();
            return true;
        });
    }

    private void reshape(Consumer<Part> change) {
        var _ = withoutQueries(() -> {
            parts.forEach(change);
            return true;
        });
    }

    private <T> T withoutQueries(Supplier<T> change) {
        shape.writeLock().lock();
        try {
            idleView.set(null);
            return change.get();
        } finally {
            shape.writeLock().unlock();
        }
    }

    private boolean isKept(long window) {
        return window > floor && window >= firstWithKeys;
    }

    /**
     * Makes the windows before the given one unreadable, since some of their keys have been overwritten. It does nothing if they
     * have expired here already.
     */
    private void noteKeysLostBefore(long window) {
        if (window > firstWithKeys && isKept(window - 1)) {
            var _ = withoutQueries(() -> firstWithKeys = window);
        }
    }

    private boolean allowsRemoval() {
        return tables.values().stream().anyMatch(table -> table.vacantSlots().areAllowed());
    }

    private void catchUpIndexes() {
        tables.values().forEach(table -> table.index.catchUp());
        windowTables.catchUpIndexes();
    }

    private void requireUsable() {
        if (retired) {
            throw EngineException.unavailable("Partition " + partition + " has moved to another node");
        }
        if (damage.isDone()) {
            throw EngineException.unavailable(
                    damage.join() + ", so the local copy of partition " + partition + " is damaged");
        }
    }

    private List<String> layout() {
        return Stream.of(tables, archives, sets)
                .flatMap(named -> named.keySet().stream())
                .toList();
    }

    private void addPages(
            List<Supplier<WindowChanges>> pages,
            int size,
            int pageRows,
            IntBinaryOperator pageEnd,
            BiFunction<Integer, Integer, WindowChanges> readRange) {
        for (int start = 0; start < size; ) {
            int from = start;
            int to = pageEnd.applyAsInt(from, from + Math.min(size - from, pageRows));
            start = to;
            pages.add(() -> {
                synchronized (this) {
                    requireUsable();
                    return readRange.apply(from, to);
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

    /**
     * Lets writers in between the reads of one query. Views keep only numbers of rows and of old values, and copies. Those stay true
     * unless the state is rolled back or closed, or the window is forgotten, and then the query fails.
     */
    private final class Pauses {
        private final long window;
        private final Runnable inPause;
        private @Nullable EngineException broken;

        Pauses(long window, Runnable inPause) {
            this.window = window;
            this.inPause = inPause;
        }

        @SuppressWarnings("LockNotBeforeTry") // The read that pauses releases the lock.
        void pause() {
            if (shape.getReadHoldCount() == 0) {
                // This thread holds no lock to release, since the query has handed its view to another thread.
                return;
            }
            requireUnbroken();
            long rollBacksBefore = rollBacks;
            shape.readLock().unlock();
            try {
                inPause.run();
            } catch (EngineException e) {
                broken = e;
            } finally {
                shape.readLock().lock();
            }
            if (!isKept(window)) {
                broken = EngineException.noLongerKept(window);
            } else if (rollBacks != rollBacksBefore) {
                broken = EngineException.unavailable("Partition " + partition + " was rolled back during a query");
            }
            requireUsable();
            requireUnbroken();
        }

        /** Rethrows the state's own failure, if any. The job's code may have caught it, and would otherwise be blamed for what follows. */
        void requireUnbroken() {
            if (broken != null) {
                throw broken;
            }
        }
    }

    /** A view that caches the tables it has opened, since for one step of a lookup, opening them costs more than reading them. */
    private final class KeptView extends View {
        private final Map<String, TableView> opened = new HashMap<>();

        KeptView(long window) {
            super(window, () -> {});
        }

        @Override
        public TableView table(TableSpec spec) {
            TableView table = opened.get(spec.name());
            if (table == null) {
                table = super.table(spec);
                opened.put(spec.name(), table);
            }
            return table;
        }
    }

    private class View implements PartitionView {
        /**
         * A page of a query's answer ends after so many long reads. That is some 30,000 old values, which may each be
         * on the disk.
         */
        private static final int LONG_READS_IN_A_PAGE = 1_000;

        final long window;
        int longReads;
        private final Runnable onLongRead;

        View(long window, Runnable onLongRead) {
            this.onLongRead = () -> {
                longReads++;
                onLongRead.run();
            };
            this.window = window;
        }

        @Override
        public boolean shouldEndPageBefore(int slot) {
            // End only between blocks, since the rows of a block share one walk through their old values.
            return longReads >= LONG_READS_IN_A_PAGE && slot % UndoLog.BLOCK_ROWS == 0;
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
            return declared(tables, spec.name()).asOf(window, onLongRead);
        }

        @Override
        public ArchiveView archive(ArchiveSpec spec) {
            return declared(archives, spec.name()).asOf(window);
        }

        @Override
        public SetsView sets(SetsSpec spec) {
            return declared(sets, spec.name()).asOf(window);
        }

        @Override
        public SetsView setsWithLastTimes(SetsSpec spec) {
            return declared(sets, spec.name()).withLastTimesAsOf(window);
        }

        @Override
        public PartitionView asOf(long earlier) {
            if (earlier > window) {
                throw new IllegalArgumentException("A query of window " + window + " cannot read window " + earlier);
            }
            Runnable requireKept = () -> {
                if (!isKept(earlier)) {
                    throw EngineException.noLongerKept(earlier);
                }
            };
            requireKept.run();
            // Check again after each pause of a long read, since the window may have expired meanwhile.
            return new View(earlier, () -> {
                onLongRead.run();
                requireKept.run();
            });
        }

        @Override
        public TableView tableBefore(TableSpec spec) {
            return declared(tables, spec.name()).asOf(window - 1, onLongRead);
        }

        @Override
        public ArchiveView archiveBefore(ArchiveSpec spec) {
            return declared(archives, spec.name()).before(window);
        }

        @Override
        public int changedCount(TableSpec spec) {
            return declared(tables, spec.name()).changedIn(window).count();
        }

        @Override
        public int[] changedSlots(TableSpec spec, int from, int to) {
            return declared(tables, spec.name()).changedIn(window).slots(from, to);
        }
    }
}
