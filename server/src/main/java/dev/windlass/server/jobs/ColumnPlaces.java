package dev.windlass.server.jobs;

import dev.windlass.api.Column;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Schema;
import dev.windlass.api.SourceFormat;
import dev.windlass.api.keyed.SetStore;
import dev.windlass.api.keyed.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the named columns of a job's input and stores are in their rows. Rows are stored by position, and the engine compares only
 * the columns' types, so nothing else would notice that two columns of one type have changed places, or that an enum has lost a
 * constant. Part of the stored format.
 */
public record ColumnPlaces(List<Place> places) {
    public static final ColumnPlaces NONE = new ColumnPlaces(List.of());

    /**
     * One column of one part.
     *
     * @param layout the types of all columns of the part. A job with other types is refused for that.
     * @param constants those of an enum, which are stored by name
     * @param parts a hash of the names and layouts of all of the job's parts, so that a job which is refused for those leaves no
     *     constant that keeps the right one out
     */
    public record Place(String part, String layout, String column, int position, List<String> constants, int parts) {
        List<String> constantsLostFrom(Place stored) {
            return parts == stored.parts && part.equals(stored.part) && position == stored.position
                    ? stored.constants.stream()
                            .filter(name -> !constants.contains(name))
                            .toList()
                    : List.of();
        }

        boolean contradicts(Place other) {
            return part.equals(other.part)
                    && layout.equals(other.layout)
                    && column.equals(other.column)
                    && position != other.position;
        }
    }

    private record Part(String name, String layout, List<String> columnNames, List<Column> columns) {
        static Part of(String name, Schema<?> keys, Schema<?> values) {
            return new Part(
                    name,
                    keys.layout() + values.layout(),
                    StoreColumns.namesOf(keys, values),
                    Stream.concat(keys.columns().stream(), values.columns().stream())
                            .toList());
        }
    }

    public static ColumnPlaces of(JobPlan job) {
        List<Part> parts = new ArrayList<>();
        if (job.input() instanceof SourceFormat<?> source) {
            List<Column> columns = source.schema().columns();
            parts.add(new Part(
                    "its input",
                    source.schema().layout(),
                    columns.stream().map(Column::name).toList(),
                    columns));
        }
        for (Store<?, ?> store : Store.allOf(job)) {
            parts.add(Part.of("its store " + store.name(), store.keys(), store.values()));
        }
        for (SetStore<?, ?> store : SetStore.allOf(job)) {
            parts.add(Part.of("its set store " + store.name(), store.keys(), store.values()));
        }
        int hash = parts.stream()
                .map(part -> part.name + part.layout)
                .sorted()
                .toList()
                .hashCode();
        List<Place> places = new ArrayList<>();
        for (Part part : parts) {
            for (int position = 0; position < part.columns.size(); position++) {
                List<String> constants = constantsOf(part.columns.get(position));
                places.add(new Place(
                        part.name,
                        part.layout,
                        part.columnNames.get(position),
                        position,
                        constants,
                        constants.isEmpty() ? 0 : hash));
            }
        }
        return new ColumnPlaces(places);
    }

    /**
     * Returns these and a later job's together. A column may get a new name, but no name that was ever used may move, and no
     * constant may go.
     *
     * @throws IllegalArgumentException if that job would misread rows that were stored by these
     */
    public ColumnPlaces followedBy(ColumnPlaces later) {
        for (Place next : later.places) {
            for (Place stored : places) {
                if (next.contradicts(stored)) {
                    throw new IllegalArgumentException(
                            ("This job has '%s' as column %d of %s, where it was stored as column %d."
                                            + " Put the record's components back in their order, or run this job on a new cluster")
                                    .formatted(next.column(), next.position() + 1, next.part(), stored.position() + 1));
                }
                List<String> lost = next.constantsLostFrom(stored);
                if (!lost.isEmpty()) {
                    throw new IllegalArgumentException(
                            ("The enum of '%s' in %s lacks %s, which an earlier jar may have stored."
                                            + " Put that back, or run this job on a new cluster")
                                    .formatted(next.column(), next.part(), String.join(", ", lost)));
                }
            }
        }
        return and(later);
    }

    public ColumnPlaces and(ColumnPlaces others) {
        return new ColumnPlaces(Stream.concat(places.stream(), others.places.stream())
                .distinct()
                .toList());
    }

    private static List<String> constantsOf(Column column) {
        return Stream.ofNullable(column.type().getEnumConstants())
                .flatMap(Arrays::stream)
                .map(constant -> ((Enum<?>) constant).name())
                .sorted()
                .toList();
    }
}
