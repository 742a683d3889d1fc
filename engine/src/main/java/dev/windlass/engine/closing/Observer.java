package dev.windlass.engine.closing;

import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Report;
import java.util.List;
import java.util.Optional;

/** What closing needs of the coordinator. */
public interface Observer {
    long clusterTime();

    /** Counts the rounds in which every node is asked for a report. They stand still while nobody asks. */
    long round();

    long roundMillis();

    boolean isDown(int node);

    /** Returns the last report of a node that is not down. */
    Optional<Report> live(int node);

    /** Returns all members' reports about a plan, if all have sent one. */
    Optional<List<Report>> allCurrent(Plan plan);

    /** Has every node report at once, and returns the sequence that their reports will echo. */
    long probe();
}
