package dev.windlass.engine.closing;

import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.List;
import java.util.Optional;

/** What closing needs of the coordinator. */
public interface Observer {
    long clusterTime();

    /** Counts the rounds in which every node is asked for a report. The count does not advance while nobody asks. */
    long round();

    long roundMillis();

    boolean isDown(int node);

    /** Returns the last report of a node that is not down. */
    Optional<Report> live(int node);

    /** Returns every member's report under a plan, or nothing if one is missing. */
    Optional<List<Report>> allCurrent(Plan plan);

    /** Has every node report at once, and returns the sequence that their reports will echo. */
    long probe();
}
