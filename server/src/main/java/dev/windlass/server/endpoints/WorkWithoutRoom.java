package dev.windlass.server.endpoints;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.budget.Room;
import dev.windlass.engine.calls.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns if a budget has too little left for work that the job starts by itself, although the budget may be far from
 * full.
 */
public record WorkWithoutRoom(Backend backend) {
    private static final Logger LOG = LoggerFactory.getLogger(WorkWithoutRoom.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(20);
    private static final Duration BETWEEN_REMINDERS = Duration.ofHours(1);

    /**
     * Keeps logging these warnings, on a voter. It logs only if two checks in a row find a lack, since a burst of
     * input uses the room up for a moment.
     */
    public void keepLogging() {
        Thread.ofVirtual().name("work-without-room").start(() -> {
            try {
                for (boolean lacked = false; ; ) {
                    List<String> warnings = warnings();
                    boolean lasts = lacked && !warnings.isEmpty();
                    if (lasts) {
                        warnings.forEach(LOG::warn);
                    }
                    lacked = !warnings.isEmpty();
                    Thread.sleep(lasts ? BETWEEN_REMINDERS : BETWEEN_LOOKS);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    Optional<String> warningOf(Room room, ClusterStatus.Reserves reserves) {
        return Stream.ofNullable(reserves.spare())
                .flatMap(spare -> backend.services().stream()
                        .flatMap(service -> service.workWithoutRoom(room.resource(), spare).stream()))
                .findFirst()
                .map(work -> room.warning() + ". " + work);
    }

    private List<String> warnings() {
        try {
            ClusterStatus.Reserves reserves = backend.status().reserves();
            return reserves.rooms().stream()
                    .flatMap(room -> warningOf(room, reserves).stream())
                    .toList();
        } catch (EngineException _) {
            return List.of();
        }
    }
}
