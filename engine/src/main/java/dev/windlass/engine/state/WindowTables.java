package dev.windlass.engine.state;

import dev.windlass.api.Table;
import dev.windlass.engine.page.PageLog;
import dev.windlass.engine.page.PagePool;
import dev.windlass.engine.platform.Folder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The tables that are empty at the start of each window. Their changes are logged with those of the other tables. Images and
 * checkpoints are of finished windows, and so leave them out.
 */
final class WindowTables implements Part {
    /**
     * Starts these tables' stored names, to set their changes apart from those of declared tables. Part of the stored
     * format.
     */
    private static final String PREFIX = "\0";

    /**
     * A table with up to this many rows is emptied and reused. Taking that many rows out costs about as much as
     * clearing the pages of a new table.
     */
    private static final int MAX_ROWS_TO_REUSE = 1_000;

    /**
     * A new table is sized like the last window's, but for at most this many rows, since a far larger window is no
     * guide to the next.
     */
    private static final int MAX_EXPECTED_ROWS = 1 << 18;

    private final int partition;
    private final PagePool pool;
    private final Map<String, VersionedTable> tables = new LinkedHashMap<>();
    private final Map<String, Integer> lastSizes = new HashMap<>();

    /** A lock that nobody else takes. No query reads these tables, so there is none to keep out. */
    private final Lock noQueries = new ReentrantLock();

    private Version current = Version.EMPTY;

    WindowTables(int partition, PagePool pool) {
        this.partition = partition;
        this.pool = pool;
    }

    static boolean includes(WindowChanges.TableChanges changes) {
        return changes.name().startsWith(PREFIX);
    }

    Table table(String name, int width) {
        return open(PREFIX + name, width);
    }

    Stream<WindowChanges.TableChanges> changes() {
        return tables.values().stream().flatMap(table -> table.changes().stream());
    }

    void apply(WindowChanges.TableChanges changes) {
        open(changes.name(), changes.added().width()).apply(changes);
    }

    void catchUpIndexes() {
        tables.values().forEach(table -> table.index.catchUp());
    }

    @Override
    public void begin(Version version) {
        if (version.window() != current.window()) {
            tables.forEach((name, table) -> lastSizes.put(name, table.size()));
            tables.values().removeIf(table -> !emptyForReuse(table));
        }
        current = version;
        tables.values().forEach(table -> table.begin(version));
    }

    @Override
    public void rollBackTo(Version version) {
        current = version;
        tables.values().forEach(table -> table.rollBackTo(version));
    }

    @Override
    public void forgetBefore(Version version) {}

    @Override
    public boolean spill() {
        return false;
    }

    @Override
    public long contentBytes() {
        return 0;
    }

    @Override
    public void close() {
        tables.values().forEach(VersionedTable::close);
        tables.clear();
    }

    private VersionedTable open(String storedName, int width) {
        VersionedTable table = tables.get(storedName);
        if (table != null && table.width() == width) {
            return table;
        }
        // An empty table of another width may be left from another build of the job, and is replaced.
        if (table != null && table.size() > 0) {
            throw new IllegalArgumentException("The window table '" + storedName.substring(PREFIX.length()) + "' has "
                    + table.width() + " fields, and not " + width);
        }
        Function<String, PageLog> logs = _ -> new PageLog(pool, Folder.NONE, "", _ -> {});
        VersionedTable created =
                new VersionedTable(storedName, new PagedRows(pool, width, null), partition, pool, logs, noQueries);
        int last = Math.min(MAX_EXPECTED_ROWS, lastSizes.getOrDefault(storedName, 0));
        created.index.expect(last + last / 4);
        created.begin(current);
        tables.put(storedName, created);
        if (table != null) {
            table.close();
        }
        return created;
    }

    /** Empties a small table and closes a large one. Tells whether it is still open. */
    private static boolean emptyForReuse(VersionedTable table) {
        if (table.size() > MAX_ROWS_TO_REUSE) {
            table.close();
            return false;
        }
        table.rollBackTo(Version.EMPTY);
        return true;
    }
}
