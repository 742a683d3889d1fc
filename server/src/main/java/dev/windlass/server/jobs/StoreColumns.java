package dev.windlass.server.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.windlass.api.Column;
import dev.windlass.api.JobPlan;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.Schema;
import dev.windlass.api.keyed.Store;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A store as a table. Its columns are {@code key} and {@code value}, or for a record {@code key.NAME} and {@code
 * value.NAME}.
 */
public record StoreColumns<K, V>(Store<K, V> store) {
    public static List<StoreColumns<?, ?>> allOf(JobPlan job) {
        return Store.allOf(job).stream()
                .<StoreColumns<?, ?>>map(StoreColumns::new)
                .toList();
    }

    /** Returns a job's store, or throws an {@link IllegalArgumentException} that lists the names. */
    public static StoreColumns<?, ?> named(JobPlan job, String name) {
        return allOf(job).stream()
                .filter(each -> each.store.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("The job has no store " + Excerpts.quote(name) + ". It has "
                                + Store.allOf(job).stream().map(Store::name).toList()));
    }

    public List<String> names() {
        return namesOf(store.keys(), store.values());
    }

    static List<String> namesOf(Schema<?> keys, Schema<?> values) {
        List<String> names = new ArrayList<>(namesOf("key", keys));
        names.addAll(namesOf("value", values));
        return names;
    }

    /** Reads a key from the text of each of its columns, or throws an {@link IllegalArgumentException}. */
    public K parseKey(Function<String, String> texts) {
        Rows key = new Rows(store.keys().width());
        key.add();
        for (int field = 0; field < key.width(); field++) {
            String name = names().get(field);
            new Column(name, store.keys().columns().get(field).type()).parse(texts.apply(name), key, field);
        }
        try {
            return store.keys().read(key, 0);
        } catch (IllegalArgumentException refusal) {
            throw refusal;
        } catch (Throwable thrown) {
            throw JobCode.failure("The job failed to make a key of the store '" + store.name() + "'", thrown);
        }
    }

    /** Returns the values of an entry's columns, as boxed primitives and strings, if the key has one. */
    public Optional<List<Object>> entry(PublishedWindow window, K key) {
        return reading(() -> store.in(window).get(key).map(value -> values(key, value)));
    }

    private List<Object> values(K key, V value) {
        List<Object> values = new ArrayList<>();
        addValues(store.keys(), key, values);
        addValues(store.values(), value, values);
        return values;
    }

    /** Writes the header and a row for each key, and leaves the stream open. */
    public void writeCsv(PublishedWindow window, OutputStream out) throws IOException {
        // The writer is never closed: that would end the reply, and so make a failed export look whole.
        CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(new OutputStreamWriter(out, UTF_8));
        csv.writeRecord(names());
        reading(() -> {
                    store.in(window)
                            .forEach((key, value) -> csv.writeRecord(values(key, value).stream()
                                    .map(Object::toString)
                                    .toList()));
                    return csv;
                })
                .flush();
    }

    /**
     * Runs a read and blames the job for its failures, other than those of the cluster and of I/O. Reading calls the constructors
     * and accessors of the job's records.
     */
    private <T> T reading(Supplier<T> read) {
        try {
            return read.get();
        } catch (EngineException | UncheckedIOException notTheJobs) {
            throw notTheJobs;
        } catch (Throwable thrown) {
            throw JobCode.failure("The job failed to read the store '" + store.name() + "'", thrown);
        }
    }

    private static List<String> namesOf(String prefix, Schema<?> schema) {
        return schema.columns().stream()
                .map(column -> schema.isRecord() ? prefix + "." + column.name() : prefix)
                .toList();
    }

    private static <T> void addValues(Schema<T> schema, T value, List<Object> values) {
        Rows row = new Rows(schema.width(), 1);
        schema.write(value, row);
        for (int field = 0; field < schema.width(); field++) {
            values.add(schema.columns().get(field).get(row, 0, field));
        }
    }
}
