package dev.windlass.engine.read;

import dev.windlass.api.Rows;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.fiber.Signal;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes all of a node's exports give way to windows. While a loop runs, they fetch one page at a time between them, with long
 * pauses. So their share of a busy node does not grow with their number, and they still end if loops run without a break.
 */
final class ExportPace {
    /**
     * The pause after a page is this many times as long as fetching it took. An export works on a page for about as
     * long again, so this leaves it a quarter of a core.
     */
    private static final int PAUSES_PER_FETCH = 7;

    /** The longest pause. A fetch that has waited for a failover says nothing about the work in it. */
    private static final long MAX_PAUSE_MILLIS = 1_000;

    /**
     * A fetch counts as work for at most a millisecond for each this many rows, and the rest as waiting. A stream of
     * small pages that paused for its waiting too could not keep up with short windows.
     */
    private static final int FEWEST_ROWS_PER_MILLI = 1_000;

    private final Fibers fibers;
    private final Signal loopsChanged;
    private final BooleanSupplier isLooping;
    private final Permits besideLoops;
    private long pauseMillis;
    /**
     * The pause of under a millisecond that is left over from earlier pages. Without it, small pages would never pause.
     */
    private long carried;

    ExportPace(Fibers fibers, Signal loopsChanged, BooleanSupplier isLooping) {
        this.fibers = fibers;
        this.loopsChanged = loopsChanged;
        this.isLooping = isLooping;
        this.besideLoops = new Permits(fibers, 1);
    }

    /**
     * Fetches a page of an export, after a pause if a loop is running. {@code askedRows} counts the rows of the
     * question, since few may come back for many.
     */
    List<Rows> fetch(long askedRows, Supplier<List<Rows>> page) {
        Optional<List<Rows>> fetched = isLooping.getAsBoolean()
                ? besideLoops.call(() -> loopsChanged.await(() -> !isLooping.getAsBoolean(), pauseMillis)
                        ? Optional.empty()
                        : Optional.of(timed(askedRows, page)))
                : Optional.empty();
        return fetched.orElseGet(() -> timed(askedRows, page));
    }

    long pauseMillis() {
        return pauseMillis;
    }

    private List<Rows> timed(long askedRows, Supplier<List<Rows>> page) {
        long start = fibers.now();
        List<Rows> fetched = page.get();
        long rows = askedRows + fetched.stream().mapToLong(Rows::size).sum();
        long owed = PAUSES_PER_FETCH * rows + carried;
        carried = owed % FEWEST_ROWS_PER_MILLI;
        long longest = Math.min(owed / FEWEST_ROWS_PER_MILLI, MAX_PAUSE_MILLIS);
        pauseMillis = Math.min(PAUSES_PER_FETCH * (fibers.now() - start + 1), longest);
        return fetched;
    }
}
