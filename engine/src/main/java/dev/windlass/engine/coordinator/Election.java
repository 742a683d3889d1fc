package dev.windlass.engine.coordinator;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.Shape;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one voter the coordinator, and another when that one stops.
 *
 * <p>The coordinator rewrites the control record a few times a second, and a voter that sees it unchanged for longer
 * than a lease claims it. Judging by the record, and not by messages, means that two voters who cannot reach each other
 * do not depose each other in turn.
 */
public final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final long WATCH_MILLIS = 200;
    private static final long GREETING_MILLIS = 100;
    private static final long GREETINGS_APART_MILLIS = 20_000;
    private static final long TAKEOVER_MILLIS = Coordinator.LEASE_MILLIS + 300;

    /** After an outage of the metadata store, the coordinator gets this many looks' time to write again. */
    private static final int MIN_LOOKS = 5;

    private final NodeContext node;
    private final Fibers fibers;
    private final Shape shape;
    private final Turnover turnover = new Turnover();
    private @Nullable Coordinator coordinator;

    private Election(NodeContext node) {
        this.node = node;
        this.fibers = node.fibers();
        this.shape = Shape.of(node.settings(), node.catalog().job());
    }

    /** Has this node stand for coordinator, if it is a voter. */
    public static void join(NodeContext node) {
        Election election = new Election(node);
        FrontDesk.open(node, election::current);
        RestoreDesk.open(node, election::current);
        node.rpc()
                .serveNotices(
                        Report.class,
                        (sender, report) -> Optional.ofNullable(election.coordinator)
                                .ifPresent(current -> current.hear(sender, report)));
        if (node.id() < node.lineup().voters()) {
            node.fibers().spawn(election::run);
            node.fibers().spawn(election::keepAcquainted);
        }
    }

    private Coordinator current() {
        if (coordinator == null) {
            throw EngineException.unavailable("The cluster is changing its coordinator");
        }
        return coordinator;
    }

    private void run() {
        while (true) {
            Cell<Control> cell = awaitVacancy();
            try {
                int predecessor = cell.value().coordinator();
                long claimedAt = fibers.now();
                Patience patience = new Patience(
                        node.lineup().count(),
                        patience(cell.value()),
                        node.view().starvation().signs());
                cell.update(control -> control.claimedBy(node.id()).withShape(shape));
                LOG.info(
                        "Node {} is the coordinator for term {}",
                        node.id(),
                        cell.value().term());
                coordinator = new Coordinator(node, cell, predecessor, claimedAt, patience);
                String reason = coordinator.run();
                LOG.warn("Node {} resigns as coordinator: {}", node.id(), reason);
            } catch (EngineException e) {
                LOG.debug("Node {} is not the coordinator: {}", node.id(), e.getMessage());
            }
            coordinator = null;
            fibers.sleep(TAKEOVER_MILLIS);
        }
    }

    /** Connecting to hundreds of nodes takes seconds, so the voters of a large cluster do that before they are needed. */
    private void keepAcquainted() {
        while (true) {
            Lineup lineup = node.lineup();
            if (lineup.count() >= Tuning.SPARE_VOTERS_FROM_NODES) {
                lineup.nodes().forEach(other -> {
                    fibers.sleep(GREETING_MILLIS);
                    node.rpc().greet(other);
                });
            }
            fibers.sleep(GREETINGS_APART_MILLIS);
        }
    }

    /** Returns how many times longer than usual to wait for a silent coordinator. */
    private int patience(Control control) {
        return Math.max(node.view().starvation().patience(), turnover.factorAt(fibers.now(), control.term()));
    }

    /** Low node numbers go first. The metadata store tends to be led by a high one, and one death should not hit both. */
    private Cell<Control> awaitVacancy() {
        int version = Integer.MIN_VALUE;
        long unchangedSince = 0;
        int looks = 0;
        long lookedAt = fibers.now();
        while (true) {
            try {
                Cell<Control> cell = Cell.read(
                        fibers,
                        node.platform().metadata(),
                        Control.KEY,
                        Control.FORMAT,
                        Control.initial(shape, node.settings().clock()));
                shape.requireSameAs(cell.value()
                        .plan()
                        .shape()
                        .withArchivesOf(node.catalog().job()));
                if (cell.version() != version) {
                    version = cell.version();
                    unchangedSince = fibers.now();
                }
                // A gap means that the store was out, or that this voter was paused and may have been its leader.
                looks = fibers.now() - lookedAt > WATCH_MILLIS + Coordinator.LEASE_MILLIS / 2 ? 0 : looks + 1;
                lookedAt = fibers.now();
                long unchangedMillis = fibers.now() - unchangedSince - node.id() * WATCH_MILLIS;
                long takeoverMillis = TAKEOVER_MILLIS * patience(cell.value());
                boolean vacant = version == Metadata.ABSENT
                        ? unchangedMillis >= 0
                        : unchangedMillis >= takeoverMillis
                                && (looks >= MIN_LOOKS || unchangedMillis >= takeoverMillis + 3 * TAKEOVER_MILLIS);
                if (vacant) {
                    return cell;
                }
            } catch (EngineException e) {
                looks = 0;
            }
            fibers.sleep(WATCH_MILLIS);
        }
    }
}
