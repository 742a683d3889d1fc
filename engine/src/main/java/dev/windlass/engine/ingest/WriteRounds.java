package dev.windlass.engine.ingest;

import dev.windlass.engine.fiber.Fibers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds how many records of small submissions a node writes, since each costs as much as several requests. Past the bound its partitions
 * write together once in each round, and so also share their packets and syncs. Below it nothing waits.
 */
final class WriteRounds {
    private static final long ROUND_MILLIS = 25;

    /** Writing these one by one takes about a fifth of a core. */
    private static final int RECORDS_PER_CORE = 8;

    private final Fibers fibers;
    private final int recordsPerRound;
    private final Set<InputWriter> waiting = new LinkedHashSet<>();
    private long endsAt = Long.MIN_VALUE;
    private int written;

    WriteRounds(Fibers fibers, int cores) {
        this.fibers = fibers;
        this.recordsPerRound = RECORDS_PER_CORE * cores;
    }

    /** Has a writer write what it has gathered, now or when the round ends. */
    void request(InputWriter writer) {
        if (waiting.isEmpty() && fibers.now() >= endsAt) {
            startRound(0);
        }
        if (written < recordsPerRound) {
            written++;
            writer.writeGathered();
        } else if (waiting.add(writer) && waiting.size() == 1) {
            fibers.spawn(this::writeAfterRound);
        }
    }

    private void writeAfterRound() {
        fibers.sleep(Math.max(0, endsAt - fibers.now()));
        List<InputWriter> writers = List.copyOf(waiting);
        waiting.clear();
        startRound(writers.size());
        writers.forEach(InputWriter::writeGathered);
    }

    private void startRound(int records) {
        endsAt = fibers.now() + ROUND_MILLIS;
        written = records;
    }
}
