package dev.windlass.text;

import dev.windlass.api.Column;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Rows;
import dev.windlass.api.SourceFormat;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Makes rows for a job's source out of named values. */
public final class InputColumns {
    public static final String TIME = SourceFormat.TIME;

    /** Well under the limit on a message, so that an accepted record cannot be too large to reach its key. */
    private static final int MAX_TEXT_BYTES = 64 << 10;

    private final List<Column> columns;

    /** Reads the given row as a record, whose constructor may refuse it. */
    private final ObjIntConsumer<Rows> check;

    /** Takes a plan that {@link JobSpec#load} returned for a job other than components. */
    public InputColumns(JobPlan job) {
        this(((SourceFormat<?>) job.input()).schema().columns(), job.input()::read);
    }

    private InputColumns(List<Column> columns, ObjIntConsumer<Rows> check) {
        this.columns = columns;
        this.check = check;
    }

    /** Takes any text in each column but the time, for a sender that knows only a job's {@link #names}. */
    public static InputColumns ofTexts(List<String> names) {
        return new InputColumns(
                names.stream()
                        .filter(name -> !name.equals(TIME))
                        .map(name -> new Column(name, String.class))
                        .toList(),
                (_, _) -> {});
    }

    public List<Column> columns() {
        return columns;
    }

    /** Returns the names of the values that a record needs: the time, and then the other columns. */
    public List<String> names() {
        List<String> names = new ArrayList<>(List.of(TIME));
        columns().stream().map(Column::name).filter(name -> !name.equals(TIME)).forEach(names::add);
        return names;
    }

    public int width() {
        return SourceFormat.FIRST_COLUMN + columns.size();
    }

    /** Sets one column of the last row. */
    @FunctionalInterface
    public interface Filler {
        void fill(Column column, int field);
    }

    /** Adds a record from the text of each column, which is null where there is none. See the other {@code add}. */
    public void addTexts(Rows out, long time, Function<String, @Nullable String> texts) {
        add(out, time, (column, field) -> {
            String text = texts.apply(column.name());
            if (text == null) {
                throw new IllegalArgumentException(column.name() + " is missing");
            }
            boolean isOneChar = column.type() == char.class && text.length() == 1;
            column.parse(column.isText() || isOneChar ? text : text.strip(), out, field);
        });
    }

    /**
     * Adds a record, if the record's own constructor takes it.
     *
     * @throws IllegalArgumentException if it is not valid, in which case nothing is added
     * @throws EngineException if the constructor throws an error, which says nothing about the record
     */
    public void add(Rows out, long time, Filler filler) {
        int row = out.add(time);
        try {
            int field = SourceFormat.FIRST_COLUMN;
            for (Column column : columns()) {
                if (column.name().equals(TIME)) {
                    column.parse(Long.toString(time), out, field++);
                } else {
                    filler.fill(column, field++);
                }
            }
            if (out.bytesLength(row) > MAX_TEXT_BYTES) {
                throw new IllegalArgumentException("the record has more than 64 KiB of text");
            }
            check.accept(out, row);
        } catch (RuntimeException e) {
            out.truncate(row);
            throw new IllegalArgumentException(Objects.requireNonNullElse(e.getMessage(), e.toString()), e);
        } catch (Error e) {
            out.truncate(row);
            throw JobCode.failure("The job failed to check a record", e);
        }
    }

    /** Returns a row's values in the order of {@link #names}. */
    public List<String> texts(Rows rows, int row) {
        List<String> texts = new ArrayList<>(width());
        texts.add(Long.toString(rows.get(row, 0)));
        int field = SourceFormat.FIRST_COLUMN;
        for (Column column : columns()) {
            if (!column.name().equals(TIME)) {
                texts.add(column.get(rows, row, field).toString());
            }
            field++;
        }
        return texts;
    }
}
