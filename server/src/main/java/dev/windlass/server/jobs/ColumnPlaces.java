package dev.windlass.server.jobs;

import dev.windlass.api.Column;
import dev.windlass.api.JobPlan;
import dev.windlass.api.SourceFormat;
import dev.windlass.api.keyed.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the named columns of a job's input and stores are in their rows. Rows are stored by position, and the engine compares only
 * the columns' types, so nothing else would notice that two columns of one type have changed places. Part of the stored format.
 */
public record ColumnPlaces(List<Place> places) {
    public static final ColumnPlaces NONE = new ColumnPlaces(List.of());

    /** {@code layout} has the types of all columns of the part. A job with other types is refused for that. */
    public record Place(String part, String layout, String column, int position) {
        boolean contradicts(Place other) {
            return part.equals(other.part)
                    && layout.equals(other.layout)
                    && column.equals(other.column)
                    && position != other.position;
        }
    }

    public static ColumnPlaces of(JobPlan job) {
        List<Place> places = new ArrayList<>();
        if (job.input() instanceof SourceFormat<?> source) {
            List<String> names =
                    source.schema().columns().stream().map(Column::name).toList();
            add(places, "its input", source.schema().layout(), names);
        }
        for (StoreColumns<?, ?> columns : StoreColumns.allOf(job)) {
            Store<?, ?> store = columns.store();
            add(
                    places,
                    "its store " + store.name(),
                    store.keys().layout() + store.values().layout(),
                    columns.names());
        }
        return new ColumnPlaces(places);
    }

    /**
     * Returns these and a later job's together. A column may get a new name, but no name that was ever used may move.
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
            }
        }
        return new ColumnPlaces(
                Stream.concat(places.stream(), later.places.stream()).distinct().toList());
    }

    private static void add(List<Place> places, String part, String layout, List<String> names) {
        for (int position = 0; position < names.size(); position++) {
            places.add(new Place(part, layout, names.get(position), position));
        }
    }
}
