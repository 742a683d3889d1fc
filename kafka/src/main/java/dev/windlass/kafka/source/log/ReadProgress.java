package dev.windlass.kafka.source.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Which of a partition's records have been read. Unclean elections make the log a tree, whose branches can vanish and
 * come back, so one position cannot tell that. A branch is made of leader epochs, and each is read from its start.
 *
 * @param position where reading goes on
 * @param reached how far each epoch has been read, in the order of epochs. Nothing has been read of a later epoch than the
 *     first that is missing here. Of earlier ones, nothing is known.
 */
public record ReadProgress(Position position, List<Position> reached) {
    /**
     * The most leader epochs that are remembered, which take about 500 bytes of the stored progress. Only epochs
     * that have records count.
     */
    public static final int MAX_EPOCHS = 32;

    /** Returns a progress in which everything before a position has been read. */
    public static ReadProgress upTo(Position position) {
        return new ReadProgress(position, List.of()).movedTo(position);
    }

    /** Moves to a place before which every record has been read. */
    public ReadProgress movedTo(Position place) {
        List<Position> ends = new ArrayList<>(reached);
        if (place.hasEpoch() && place.offset() > reachedIn(place.epoch()).orElse(-1)) {
            ends.removeIf(end -> end.epoch() == place.epoch());
            ends.add(place);
            ends.sort(Comparator.comparingInt(Position::epoch));
        }
        return new ReadProgress(place, List.copyOf(ends.subList(Math.max(0, ends.size() - MAX_EPOCHS), ends.size())));
    }

    /** Returns the offset up to which an epoch has been read, if any of it is known to have been. */
    OptionalLong reachedIn(int epoch) {
        return reached.stream()
                .filter(end -> end.epoch() == epoch)
                .mapToLong(Position::offset)
                .findFirst();
    }

    /** Tells whether an epoch is too early to say how much of it has been read. */
    boolean hasForgotten(int epoch) {
        return !reached.isEmpty() && epoch < reached.getFirst().epoch();
    }

    /** Returns the latest epoch that has been read from. */
    public int latestEpoch() {
        return reached.isEmpty() ? Position.NO_EPOCH : reached.getLast().epoch();
    }

    /** Returns the offset from which no record of any log has been read. */
    public long highestOffset() {
        return reached.stream().mapToLong(Position::offset).reduce(position.offset(), Math::max);
    }
}
