package dev.windlass.engine.coordinator;

import dev.windlass.api.Finish;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.closing.ClientPorts;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.log.Cell;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Publication;
import dev.windlass.engine.protocol.Report;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.protocol.Voters;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a voter stand for coordinator whenever {@link Vacancies} finds that there is none, and serve if its claim is
 * the first.
 */
public final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final long GREETING_MILLIS = 100;
    private static final long GREETINGS_APART_MILLIS = 20_000;

    private final NodeContext node;
    private final Fibers fibers;
    private final Shape shape;
    private final Vacancies vacancies;
    private final ClientPorts ports;
    private @Nullable Coordinator coordinator;

    private Election(NodeContext node, Consumer<Publication> onRead) {
        this.node = node;
        this.fibers = node.fibers();
        this.shape = Shape.of(node.settings(), node.catalog().job());
        this.ports = new ClientPorts(fibers, node.platform().network());
        this.vacancies = new Vacancies(node, shape, onRead);
    }

    /** Has this node stand for coordinator, if it is a voter. {@code onRead} is told what each read of the control record finds. */
    public static void join(NodeContext node, Consumer<Publication> onRead) {
        Election election = new Election(node, onRead);
        CoordinatorHandlers.open(node, election::current);
        RestoreHandlers.open(node, election::current);
        node.rpc()
                .serveNoticesAtOnce(
                        Report.Update.class, (sender, report) -> election.inOffice(it -> it.hear(sender, report)));
        node.rpc().onPulse(election::notePulse);
        node.rpc().onCrash(election::noteCrash);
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

    private void inOffice(Consumer<Coordinator> action) {
        Optional.ofNullable(coordinator).ifPresent(action);
    }

    private void notePulse(int other) {
        inOffice(it -> it.notePulse(other));
        vacancies.notePulse(other);
    }

    private void noteCrash(int other) {
        if (node.id() < node.lineup().voters()) {
            ports.watch(other);
        }
        inOffice(it -> it.noteCrash(other));
        vacancies.noteCrash(other);
    }

    private void run() {
        while (true) {
            Cell<Control> vacancy = vacancies.await();
            try {
                coordinator = claim(vacancy);
                coordinator.run();
                LOG.warn("Node {} resigns as coordinator: it does not hear a majority of the voters", node.id());
            } catch (EngineException e) {
                LOG.debug("Node {} is not the coordinator: {}", node.id(), e.getMessage());
            }
            if (coordinator != null) {
                coordinator = null;
                vacancies.noteServed();
                fibers.sleep(TimeLimits.TAKEOVER_MILLIS);
            }
        }
    }

    /** A job that has gained stores may have to fill them, or to mend what its earlier build left. So it is woken, if it can be. */
    private Control withOwnShape(Control control) {
        boolean wakes = !shape.equals(control.plan().shape())
                && node.catalog().aggregateNumbers().containsKey(Finish.WAKE.name());
        return wakes ? control.withShape(shape).waking() : control.withShape(shape);
    }

    private Coordinator claim(Cell<Control> cell) {
        var succession = new Coordinator.Succession(
                cell.value().coordinator(),
                node.view().lastHeardFrom(cell.value().coordinator()),
                fibers.now(),
                new Directive.Starvation(
                        vacancies.patience(), node.view().starvation().signs(), vacancies.hasLostPromptHolder()),
                ports);
        cell.update(control -> withOwnShape(control.claimedBy(node.id()))
                .withVoters(Objects.requireNonNullElse(
                        control.office().voters(), Voters.of(node.lineup().voters()))));
        LOG.info(
                "Node {} is the coordinator for term {}",
                node.id(),
                cell.value().term());
        Coordinator claimed = new Coordinator(node, cell, succession);
        vacancies.recentlyCrashed().forEach(claimed::noteCrash);
        return claimed;
    }

    /**
     * Pings every node now and then, in a large cluster. Connecting to hundreds of nodes takes seconds, so a voter does
     * that before it has to coordinate.
     */
    private void keepAcquainted() {
        while (true) {
            Lineup lineup = node.lineup();
            if (lineup.count() >= Tuning.SPARE_VOTERS_FROM_NODES) {
                lineup.nodes().forEach(other -> {
                    fibers.sleep(GREETING_MILLIS);
                    node.rpc().ping(other);
                });
            }
            fibers.sleep(GREETINGS_APART_MILLIS);
        }
    }
}
