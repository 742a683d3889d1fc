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
 * Makes a restored cluster's replay wait at the window in which the next change of a tag was written. {@link ChangeDates} keeps the
 * change back until that window is open, and without this the windows would race past it.
 *
 * <p>Each partition with unsent records has a mark of its own. If the backed-up cluster was live, that is a writer's mark, so
 * windows also close up to it when all links have been sent. Otherwise it is a hold, which closes nothing, since more history may
 * follow.
 */
final class TagMarks {
    private static final Duration RENEWAL = Duration.ofSeconds(5);

    /**
     * The time-out of the marks. A writer cannot lapse during a replay, but a hold can. This is also how long a mark delays the wall
     * clock if its source has gone.
     */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final long NO_MARK = Long.MIN_VALUE;

    /**
     * How far this source has got in one partition.
     *
     * @param offset the first record that has no verdict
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

    /** Updates the marks of this source's partitions, and returns whether any of them keeps windows open. */
    boolean tend(List<Unsent> own, List<PartitionSighting> sightings, Status cluster) {
        if (!cluster.isOnManualClock()) {
            endAll();
            return false;
        }
        if (isWriter == null) {
            boolean wasLive = client.backups().savedTurn(ReadingGroups.LIVE_KEY).number() > 0;
            // At first, hold all partitions that have unread records at time 0, so that no window closes before the
            // group's sources have been given theirs.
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
            // Repeat the call now and then even if nothing has changed or the mark was ended, since another source may
            // have set one when it started.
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

    /** Sets or ends one partition's mark, as a writer or as a hold. A mark never moves back, so sending 0 keeps it where it is. */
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

    /** Ends all of this group's marks. They are not needed on the wall clock, where a change gets the present window in any case. */
    private void endAll() {
        client.releaseHold(name);
        client.writers().list().stream()
                .filter(writer -> writer.name().startsWith(name + "."))
                .forEach(writer -> client.writers().end(writer.name()));
        isOver = true;
    }
}
