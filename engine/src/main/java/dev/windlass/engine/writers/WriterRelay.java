package dev.windlass.engine.writers;

import static dev.windlass.engine.protocol.WriterCalls.MAX_WRITERS;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Signal;
import dev.windlass.engine.platform.Lineup;
import dev.windlass.engine.protocol.Directive;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Orders;
import dev.windlass.engine.protocol.WriterCalls.OldSign;
import dev.windlass.engine.protocol.WriterCalls.Order;
import dev.windlass.engine.protocol.WriterCalls.Outcome;
import dev.windlass.engine.protocol.WriterCalls.Outcomes;
import dev.windlass.engine.protocol.WriterCalls.Relay;
import dev.windlass.engine.protocol.WriterCalls.Shown;
import dev.windlass.engine.protocol.WriterCalls.WriterId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the calls of writers from one node to the coordinator. A window may be waiting for a mark, so a call is sent at
 * once, unless a message has only just left. Calls then share the next message, and the coordinator's work does not
 * grow with their number.
 */
public final class WriterRelay {
    /**
     * A node's messages are one millisecond apart for each this many nodes, which holds all nodes together to 4,000 a
     * second.
     */
    private static final int NODES_PER_MILLI_APART = 4;

    /**
     * A writer's batches only show that it is alive. Once a node has told the coordinator that, it can wait so many
     * rounds to do so again.
     */
    private static final int ROUNDS_BETWEEN_SIGNS = 2;

    private final NodeContext node;
    private final Fibers fibers;
    private final Signal urged;
    private final MarkMemory memory;
    private final AtomicLong nextCall;

    /** The marks that the coordinator last gave for the writers that send to this node, the most recent last. */
    private final LinkedHashMap<String, Long> marks = new LinkedHashMap<>();

    /** How many calls of each writer are arriving or waiting in this node. */
    private final Map<String, Integer> callsUnderWay = new LinkedHashMap<>();

    /**
     * For each writer with a call under way, the first message that leaves after its latest call began. The writer is surely
     * registered once the answer to that has its mark.
     */
    private final Map<String, Load> firstAsking = new HashMap<>();

    /** The writers whose signs of life have just been relayed, and when the next may be. */
    private final Map<String, Long> quietUntil = new HashMap<>();

    private Load next = new Load();
    private boolean isRelaying;

    private static final class Load {
        final List<Order> orders = new ArrayList<>();
        final Set<String> sending = new LinkedHashSet<>();

        /** For signs of life that are being sent again after a failure, when each was first sent. */
        final Map<String, Long> firstSentAt = new LinkedHashMap<>();

        final CompletableFuture<Outcomes> outcomes = new CompletableFuture<>();
        long dueAt = Long.MAX_VALUE;

        /** Whether this message has something that had to be sent at once. */
        boolean isUrgent;
    }

    public WriterRelay(NodeContext node) {
        this.node = node;
        this.fibers = node.fibers();
        this.urged = new Signal(fibers);
        this.memory = new MarkMemory(node);
        this.nextCall = new AtomicLong(node.platform().scheduler().random().nextLong());
    }

    /** Returns how long the coordinator may hear nothing of a writer whose batches keep coming. That leaves a round for the way. */
    static long longestGapMillis(Lineup lineup) {
        return (ROUNDS_BETWEEN_SIGNS + 1) * Directive.roundMillis(lineup);
    }

    /** Registers or renews a writer through the coordinator. This is for threads that are not fibers. */
    public WriterState mark(WriterId id, long mark, WriterTerms terms) {
        return Objects.requireNonNull(send(id, mark, terms).state());
    }

    /** Ends a writer through the coordinator. This is for threads that are not fibers. */
    public void end(WriterId id) {
        var _ = send(id, null, WriterTerms.UNCHANGED);
    }

    /** Has a writer show signs of life until the matching {@link #endCall}. */
    public void beginCall(String name) {
        callsUnderWay.merge(name, 1, Integer::sum);
        firstAsking.put(name, next);
        noteSending(name);
    }

    public void endCall(String name) {
        if (callsUnderWay.computeIfPresent(name, (_, calls) -> calls > 1 ? calls - 1 : null) == null) {
            firstAsking.remove(name);
        }
    }

    /** Tells whether the coordinator has shown a writer's mark since its latest call here began. An older copy may outlast the writer. */
    public boolean isSurelyRegistered(String name) {
        Load asking = firstAsking.get(name);
        return asking != null && asking.outcomes.state() == Future.State.SUCCESS && marks.containsKey(name);
    }

    private void noteSending(String name) {
        next.firstSentAt.remove(name);
        addSign(name);
    }

    private void repeatSign(String name, long firstSentAt) {
        if (next.sending.contains(name)) {
            next.firstSentAt.computeIfPresent(name, (_, other) -> Math.max(other, firstSentAt));
        } else if (next.sending.size() < MAX_WRITERS) {
            next.firstSentAt.put(name, firstSentAt);
            addSign(name);
        }
    }

    private void addSign(String name) {
        if (next.sending.size() < MAX_WRITERS && next.sending.add(name)) {
            // Send the sign of life at once, unless one has just been sent for this writer. Otherwise it may be about
            // to lapse.
            relayBy(quietUntil.getOrDefault(name, Long.MIN_VALUE));
        }
    }

    /** Returns a mark that a writer has had, if it has lately sent batches here. */
    public Optional<Long> markOf(String name) {
        return Optional.ofNullable(marks.get(name));
    }

    private Outcome send(WriterId id, @Nullable Long mark, WriterTerms terms) {
        long call = nextCall.getAndIncrement();
        return new Orders(node).carryOut(basis -> {
            Load load = next;
            int place = load.orders.size();
            load.orders.add(new Order(id, mark, terms, basis, call));
            relayBy(fibers.now());
            Outcome outcome = fibers.await(load.outcomes).all().get(place);
            if (outcome.refusal() != null) {
                throw new EngineException(
                        outcome.refusal().reason(), outcome.refusal().message());
            }
            return outcome;
        });
    }

    private void relayBy(long time) {
        next.isUrgent |= time <= fibers.now();
        next.dueAt = Math.min(next.dueAt, Math.max(time, fibers.now()));
        urged.raise();
        if (!isRelaying) {
            isRelaying = true;
            fibers.spawn(this::keepRelaying);
        }
    }

    private void keepRelaying() {
        while (!next.orders.isEmpty() || !next.sending.isEmpty()) {
            Load load = next;
            while (fibers.now() < load.dueAt) {
                long dueAt = load.dueAt;
                urged.await(() -> load.dueAt < dueAt, dueAt - fibers.now());
            }
            next = new Load();
            long now = fibers.now();
            quietUntil.values().removeIf(until -> until <= now);
            long until = now + ROUNDS_BETWEEN_SIGNS * Directive.roundMillis(node.lineup());
            load.sending.forEach(name -> quietUntil.put(name, until));
            callsUnderWay.keySet().forEach(this::noteSending);
            fibers.spawn(() -> relay(load));
            // Pause only after an urgent message. Mere signs of life are spaced out already, and a pause after them
            // would keep a mark waiting.
            if (load.isUrgent) {
                fibers.sleep(node.lineup().count() / NODES_PER_MILLI_APART);
            }
        }
        isRelaying = false;
    }

    private void relay(Load load) {
        long now = fibers.now();
        List<OldSign> oldSigns = load.firstSentAt.entrySet().stream()
                .map(sign -> new OldSign(sign.getKey(), now - sign.getValue()))
                .toList();
        try {
            Outcomes outcomes = node.router()
                    .callCoordinator(new Relay(node.id(), load.orders, List.copyOf(load.sending), oldSigns));
            load.sending.forEach(marks::remove);
            outcomes.marks().forEach(writer -> marks.putLast(writer.name(), writer.mark()));
            while (marks.size() > MAX_WRITERS) {
                marks.pollFirstEntry();
            }
            memory.noteShown(outcomes.all().stream()
                    .flatMap(outcome -> Stream.ofNullable(outcome.state())
                            .map(state -> new Shown(state.name(), outcome.registration(), state.mark())))
                    .toList());
            load.outcomes.complete(outcomes);
        } catch (EngineException e) {
            load.outcomes.completeExceptionally(e);
            // Send the signs of life again. Their batches may have been answered, so no client will repeat them.
            load.sending.forEach(name -> repeatSign(name, load.firstSentAt.getOrDefault(name, now)));
        }
    }
}
