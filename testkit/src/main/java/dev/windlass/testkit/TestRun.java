package dev.windlass.testkit;

import dev.windlass.api.Format;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.keyed.SetStore;
import dev.windlass.api.keyed.Store;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.local.LocalRunner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A job that is running in a test. Its windows are numbered from 0, and all are kept. One thread at a time uses it. */
public final class TestRun implements AutoCloseable {
    private final Format<?> input;
    private final int partitions;
    private final LocalRunner runner;
    private long nextWindow;
    private int supersteps;

    TestRun(JobPlan job, LocalRunner.Options options) {
        this.input = job.input();
        this.partitions = options.partitions();
        this.runner = new LocalRunner(job, options);
    }

    /**
     * Runs the next window on records of the source's type, which are dealt over all partitions, and returns its number.
     *
     * @throws EngineException if the job fails. Nothing has changed then, and the next call runs the same window.
     */
    public long publish(List<?> records) {
        List<Rows> batches = Stream.generate(() -> new Rows(input.width()))
                .limit(Math.min(partitions, records.size()))
                .toList();
        int index = 0;
        for (Object record : records) {
            write(input, record, batches.get(index++ % partitions));
        }
        supersteps = runner.run(nextWindow, batches).supersteps();
        return nextWindow++;
    }

    /** Returns a store as the latest window left it. */
    public <K, V> Map<K, V> read(Store<K, V> store) {
        return read(store, nextWindow - 1);
    }

    public <K, V> Map<K, V> read(Store<K, V> store, long window) {
        return store.in(open(window)).toMap();
    }

    /** Returns a key's set as the latest window left it. */
    public <K, V> Set<V> read(SetStore<K, V> store, K key) {
        return store.get(open(nextWindow - 1), key);
    }

    /** Opens a window for any query. */
    public PublishedWindow open(long window) {
        if (window < 0 || window >= nextWindow) {
            throw EngineException.notPublished(Math.max(0, window));
        }
        return runner.open(window);
    }

    /** Returns how many supersteps the latest window took, over all its loops. */
    public int supersteps() {
        return supersteps;
    }

    @Override
    public void close() {
        runner.close();
    }

    @SuppressWarnings("unchecked") // The format refuses a record of another type.
    private static <T> void write(Format<T> format, Object record, Rows out) {
        format.write((T) record, out);
    }
}
