package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Failure;
import dev.windlass.engine.Failure.Cause;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's latest failures. Each is logged once as it begins and once as it ends, by whoever is the coordinator then. They
 * have a record of their own in the metadata, which is written in the background, so that no failover waits for it.
 */
final class FailureLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
    private static final String KEY = "failures";
    private static final StoredFormat<Stored> FORMAT = new StoredFormat<>("failures", Stored.class, "Failures");
    private static final int MAX_FAILURES = 50;

    /**
     * The most planned stops that are kept, so that a rolling restart of a large cluster does not push out its real
     * failures.
     */
    private static final int KEPT_PLANNED_STOPS = 10;

    private final Fibers fibers;
    private final Metadata metadata;
    private final long term;
    private final Signal changed;

    /**
     * The failures. While very many nodes are failed at once, it has more than are shown and stored, so that each is
     * still logged just once.
     */
    private final List<Failure> failures = new ArrayList<>();

    private List<Failure> stored = List.of();
    private boolean recalled;

    /**
     * The stored failures. A coordinator of an earlier {@code term} may have been cut off and have blamed all others,
     * so it must not write.
     */
    private record Stored(long term, List<Failure> failures) {}

    FailureLog(Fibers fibers, Metadata metadata, long term) {
        this.fibers = fibers;
        this.metadata = metadata;
        this.term = term;
        this.changed = new Signal(fibers);
    }

    /** Returns the latest failures, oldest first. */
    List<Failure> all() {
        return recalled ? List.copyOf(latest()) : List.of();
    }

    List<Failure> ongoing() {
        return failures.stream()
                .filter(failure -> recalled && !failure.isOver())
                .toList();
    }

    /** Adds a failure, unless it is known. It may be told again and again. */
    void begin(Failure failure) {
        Optional<Failure> earlier = failures.stream()
                .filter(known -> !known.isOver() && haveSameSubject(known, failure))
                .findFirst();
        if (earlier.filter(known -> covers(known, failure)).isPresent()) {
            return;
        }
        earlier.ifPresent(known -> replace(known, known.endingAt(failure.beganAt())));
        failures.add(failure);
        forgetSurplus();
        if (recalled) {
            logBeginning(failure);
        }
        changed.raise();
    }

    void replace(Failure known, Failure next) {
        if (!next.equals(known)) {
            failures.set(failures.indexOf(known), next);
            changed.raise();
            // Windows may go on waiting for the clients of a node that is back.
            if (known.isOver() && !next.costInWords().equals(known.costInWords())) {
                LOG.info(
                        "A failure that is over has held up a further window: {} {}",
                        next.detail(),
                        next.costInWords());
            }
        }
    }

    void end(Failure ongoing, long time, String outcome) {
        end(ongoing, time, outcome, "");
    }

    /**
     * Ends a failure. {@code outcome} is a sentence without its full stop. {@code finding} is a sentence about the
     * cause, if only the end has shown it.
     */
    void end(Failure ongoing, long time, String outcome, String finding) {
        Failure ended = ongoing.explainedBy(finding).endingAt(time);
        failures.set(failures.indexOf(ongoing), ended);
        forgetSurplus();
        changed.raise();
        String duration = Failure.inSeconds(Math.max(0, time - ended.beganAt()));
        String rest = (finding + " " + ended.costInWords()).strip();
        LOG.info("{}", (outcome + " after " + duration + ". " + rest).strip());
    }

    /** Waits until all that has been noted is stored, and tells whether it is. */
    boolean awaitStored(long timeoutMillis) {
        return changed.await(() -> recalled && stored.equals(latest()), timeoutMillis);
    }

    /** Reads the earlier coordinators' failures, and stores every change until it is cancelled. */
    void keepStored() {
        Cell<Stored> cell = read();
        List<Failure> noticed = List.copyOf(failures);
        stored = cell.value().failures();
        failures.clear();
        failures.addAll(stored);
        recalled = true;
        noticed.forEach(this::begin);
        changed.raise();

        while (cell.value().term() <= term) {
            changed.await(() -> !stored.equals(latest()));
            List<Failure> next = all();
            try {
                cell.update(_ -> new Stored(term, next));
                stored = next;
                changed.raise();
            } catch (EngineException _) {
                // Another coordinator has written, which may have been the previous one.
                cell = read();
            }
        }
    }

    private Cell<Stored> read() {
        return fibers.retry(() -> Cell.read(fibers, metadata, KEY, FORMAT, new Stored(0, List.of())), _ -> {});
    }

    private static boolean haveSameSubject(Failure one, Failure other) {
        return one.cause().isShortage()
                ? other.cause().isShortage()
                : !other.cause().isShortage() && Objects.equals(one.node(), other.node());
    }

    /**
     * Tells whether {@code next} is part of a known failure. One process has one failure until it is up again, except
     * that slowness may first show as something else.
     */
    private static boolean covers(Failure known, Failure next) {
        if (next.cause() == Cause.SLOW || next.cause().isShortage()) {
            return known.cause() == next.cause();
        }
        return known.incarnation() == next.incarnation() || next.beganAt() < known.beganAt();
    }

    private List<Failure> latest() {
        return failures.subList(Math.max(0, failures.size() - MAX_FAILURES), failures.size());
    }

    private void forgetSurplus() {
        if (failures.size() > MAX_FAILURES) {
            leastWanted().ifPresent(failures::remove);
        }
    }

    private Optional<Failure> leastWanted() {
        List<Failure> over = failures.stream().filter(Failure::isOver).toList();
        List<Failure> planned = over.stream()
                .filter(failure -> failure.cause() == Cause.PLANNED_STOP)
                .toList();
        return (planned.size() > KEPT_PLANNED_STOPS ? planned : over).stream().findFirst();
    }

    private static void logBeginning(Failure failure) {
        String message = (failure.detail() + " " + nextStep(failure.cause())).strip();
        if (failure.cause() == Cause.PLANNED_STOP) {
            LOG.info("{}", message);
        } else {
            LOG.warn("{}", message);
        }
    }

    private static String nextStep(Cause cause) {
        return switch (cause) {
            case CRASH -> "Look at the end of its log and at its machine's, and see that it starts again.";
            case SILENCE -> "Check its machine and its network, and that its process runs and is not paused.";
            case SLOW -> "It gets no work and sends its clients elsewhere until it is fast again. Check its machine.";
            case FULL_DISK -> "Free some room on it, or enlarge it.";
            case BROKEN_LINK -> "Check the network and the firewalls between the nodes.";
            case UNUSABLE_JOURNALS -> "Look at its log, and check that it can reach all ports of the other nodes.";
            // These causes need no advice, or their descriptions already give it.
            case SHORT_OF_MEMORY, SHORT_OF_DISK, SHORT_OF_ROWS, ALL_DOWN, PLANNED_STOP, OTHER -> "";
        };
    }
}
