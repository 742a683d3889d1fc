package dev.windlass.kafka.source.closing;

import dev.windlass.client.Status;
import dev.windlass.client.WindlassClient;
import dev.windlass.kafka.source.delivery.ReadingGroups;
import dev.windlass.kafka.source.log.Position;
import dev.windlass.kafka.source.time.PartitionSighting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Has a restored cluster's replay wait at the window in which the next change of a tag was written. {@link ChangeDates} keeps the change
 * back until then, and windows would otherwise race past it.
 *
 * <p>Each partition with unsent records has a mark of its own. If the original followed the present, that is a writer's, so windows also
 * close up to it when all links have been sent. Otherwise it is a hold's, which closes nothing, since more history may follow.
 */
final class TagMarks {
    private static final Duration RENEWAL = Duration.ofSeconds(5);

    /** A writer does not lapse in a replay, but a hold does. It also holds the wall clock if its source has gone. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final long NO_MARK = Long.MIN_VALUE;

    /**
     * Where a partition of this source stands.
     *
     * @param offset the first that has no verdict
     * @param nextChange the {@linkplain ChangeDates#dateOf date} of the first unsent change, if one has been fetched
     */
    record Unsent(int partition, long offset, OptionalLong nextChange) {}

    private record Told(long mark, long atNanos) {}

    private final WindlassClient client;
    private final String name;
    private final Map<Integer, Told> told = new HashMap<>();
    private @Nullable Boolean isWriter;
    private boolean isOver;

    TagMarks(WindlassClient client, String prefixOfKeys) {
        this.client = client;
        name = prefixOfKeys + "tags";
    }

    /** Tells whether {@link #tend} has anything to do in that cluster. */
    boolean areNeededIn(Status cluster) {
        return cluster.restored() && !isOver;
    }

    /** Returns whether a partition of this source holds windows. */
    boolean tend(List<Unsent> own, List<PartitionSighting> sightings, Status cluster) {
        if (!cluster.isOnManualClock()) {
            endAll();
            return false;
        }
        if (isWriter == null) {
            boolean wasLive = client.backups().savedTurn(ReadingGroups.LIVE_KEY).number() > 0;
            // No window may close before the group's sources have got their partitions.
            sightings.stream()
                    .filter(sighting -> hasRecordsFrom(sighting.read().offset(), sighting))
                    .forEach(sighting -> send(sighting.partition(), 0, wasLive));
            isWriter = wasLive;
        }
        boolean holds = false;
        for (Unsent unsent : own) {
            boolean hasMore = sightings.stream()
                    .anyMatch(sighting ->
                            sighting.partition() == unsent.partition() && hasRecordsFrom(unsent.offset(), sighting));
            long mark = unsent.nextChange().orElse(hasMore ? 0 : NO_MARK);
            holds |= mark != NO_MARK;
            Told last = told.get(unsent.partition());
            // An end is repeated too, since another source's start may have set a mark.
            if (last == null || last.mark() != mark || System.nanoTime() - last.atNanos() >= RENEWAL.toNanos()) {
                send(unsent.partition(), mark, isWriter);
                told.put(unsent.partition(), new Told(mark, System.nanoTime()));
            }
        }
        return holds;
    }

    private static boolean hasRecordsFrom(long offset, PartitionSighting sighting) {
        Position end = sighting.end();
        return end == null || offset < end.offset();
    }

    /** A mark never moves back, so 0 keeps it where it is. */
    private void send(int partition, long mark, boolean asWriter) {
        String part = name + "." + partition;
        if (mark == NO_MARK && asWriter) {
            client.writers().end(part);
        } else if (mark == NO_MARK) {
            client.releaseHold(part);
        } else if (asWriter) {
            var _ = client.writers().mark(part, mark, TIMEOUT);
        } else {
            client.hold(part, mark, TIMEOUT);
        }
    }

    /** On the wall clock a change gets the present window, whichever are open. */
    private void endAll() {
        client.releaseHold(name);
        client.writers().list().stream()
                .filter(writer -> writer.name().startsWith(name + "."))
                .forEach(writer -> client.writers().end(writer.name()));
        isOver = true;
    }
}
