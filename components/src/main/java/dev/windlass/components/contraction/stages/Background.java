package dev.windlass.components.contraction.stages;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Dataflow;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a loop in the supersteps of any number of passes, beside whatever else they do. Its messages and votes keep no pass going: when one ends,
 * the loop is <em>suspended</em> with its state and its messages, in the heap alone. A failure may lose that, so the caller must keep the
 * pass going while the loop is half way through a change of carried state.
 */
public final class Background {
    /**
     * A pass with links has about this many supersteps anyway. Any pass may last that long, so background work advances even in a
     * cluster that is behind.
     */
    private static final int LEAST_SUPERSTEPS = 6;

    // The fields of a row of "names", which describes one part of the loop's state: its width, and whether it is keyed.
    private static final int WIDTH = 1;
    private static final int IS_KEYED = 2;

    /**
     * Has a separate copy of each channel and aggregate that its background loops use, so that their messages do not mix with those
     * of other loops.
     */
    public static final class Track {
        private final String name;
        private final Map<Channel, Channel> channels = new LinkedHashMap<>();
        private final Map<Aggregate, Aggregate> aggregates = new LinkedHashMap<>();

        public Track(String name, List<List<Declaration>> used) {
            this.name = name + "/";
            Stream.concat(Stream.of(Stages.SIGNALS), used.stream().flatMap(List::stream))
                    .forEach(this::addTwin);
        }

        public void declareIn(Dataflow flow) {
            channels.values().forEach(flow::declare);
            aggregates.values().forEach(flow::declare);
        }

        private void addTwin(Declaration part) {
            switch (part) {
                case Channel channel ->
                    channels.put(
                            channel,
                            new Channel(name + channel.name(), channel.width(), channel.routing(), channel.combiner())
                                    .asTrailing());
                case Aggregate aggregate ->
                    aggregates.put(
                            aggregate, new Aggregate(name + aggregate.name(), aggregate.identity(), aggregate.fold()));
                default -> throw new IllegalArgumentException("'" + part.name() + "' is no channel or aggregate");
            }
        }

        private <T extends Declaration> T twinOf(Map<T, T> twins, T part) {
            return Objects.requireNonNull(
                    twins.get(part), () -> "The job does not declare '" + name + part.name() + "'");
        }
    }

    private enum Clock {
        IS_UNDER_WAY,
        FIRST_WINDOW,
        SUPERSTEP,
        /** The loop is suspended, and the messages and aggregates for its next superstep are kept in its state. */
        IS_SUSPENDED
    }

    private record Part(String name, @Nullable KeyedRows keyed, Rows rows) {}

    private record Suspended(long ticket, List<Part> parts) {}

    private static final class Shelf {
        final Map<Track, Suspended> loops = new HashMap<>();
    }

    private final Track track;
    private final LoopContext pass;
    /**
     * The names of all parts of the loop's state that have had rows. This list is loop state too, since after a restore
     * some parts may not be asked for again in that pass, and must still be suspended.
     */
    private final KeyedRows names;

    private final Map<String, Part> unlisted = new LinkedHashMap<>();
    private final LoopContext context;
    private final Variables<Clock> clock;

    public Background(Track track, LoopContext pass) {
        this.track = track;
        this.pass = pass;
        names = pass.keyedRows(track.name, IS_KEYED + 1);
        context = new LastingContext();
        clock = new Variables<>(context, "clock");
    }

    /**
     * Tells whether work that could wait may ask for another superstep. Half of the limit on supersteps is left for the work that
     * cannot wait.
     */
    public static boolean hasTime(Superstep step) {
        return (step.number() + 1 < LEAST_SUPERSTEPS || step.headroom().spareSupersteps() > 0)
                && step.number() < step.headroom().supersteps();
    }

    /** Returns the context for the background loop. Its window is the one in which that loop began. */
    public LoopContext context() {
        return context;
    }

    public boolean isUnderWay() {
        return clock.is(Clock.IS_UNDER_WAY);
    }

    /** Runs the loop's next superstep, or its first if it is not under way. */
    public void advance(Superstep step, Loop loop) {
        if (isUnderWay()) {
            clock.add(Clock.SUPERSTEP, 1);
            loop.step(new Turn(step));
        } else {
            clock.set(Clock.IS_UNDER_WAY, true);
            clock.set(Clock.FIRST_WINDOW, pass.window());
            loop.entry(new Turn(step));
        }
        if (clock.is(Clock.IS_SUSPENDED)) {
            clock.set(Clock.IS_SUSPENDED, false);
            track.channels
                    .keySet()
                    .forEach(channel -> kept(channel, channel.width()).clear());
            track.aggregates.keySet().forEach(aggregate -> kept(aggregate, 1).clear());
        }
        listNames();
    }

    /**
     * Skips one superstep of the loop, and keeps its messages for the next. Call it in place of {@link #advance}, in all partitions
     * or in none.
     */
    public void pause(LoopPhase phase) {
        if (!isUnderWay() || clock.is(Clock.IS_SUSPENDED)) {
            return;
        }
        clock.set(Clock.IS_SUSPENDED, true);
        track.channels.forEach((channel, twin) -> phase.inbox(twin)
                .forEach(batch -> kept(channel, channel.width()).addRange(batch, 0, batch.size())));
        track.aggregates.forEach((aggregate, twin) -> kept(aggregate, 1).add(phase.aggregated(twin)));
        listNames();
    }

    /** Ends the loop without a finish, and frees its state. */
    public void end() {
        if (!isUnderWay()) {
            return;
        }
        for (Part part : parts()) {
            if (part.keyed != null) {
                part.keyed.clear();
            } else {
                part.rows.clear();
            }
        }
        names.clear();
    }

    /**
     * Suspends the loop at the end of a pass. Returns a ticket with which the next pass resumes it, which is the same in all
     * partitions, or 0 if no loop is under way.
     */
    public long suspend(Finish finish) {
        Map<Track, Suspended> shelf = finish.memo(Shelf.class, Shelf::new).loops;
        shelf.remove(track);
        if (!isUnderWay()) {
            return 0;
        }
        pause(finish);
        long ticket = pass.window() * LoopContext.MAX_PASSES + pass.pass() + 1;
        shelf.put(
                track,
                new Suspended(
                        ticket,
                        parts().stream().filter(part -> !part.rows.isEmpty()).toList()));
        return ticket;
    }

    /** Resumes a suspended loop, and tells whether this partition still had it. If any partition has lost it, all must {@link #end} it. */
    public boolean resume(Superstep entry, long ticket) {
        Suspended suspended = entry.memo(Shelf.class, Shelf::new).loops.remove(track);
        if (suspended == null || suspended.ticket != ticket) {
            return false;
        }
        for (Part part : suspended.parts) {
            if (part.keyed != null) {
                context.keyedRows(part.name, part.rows.width()).takeOver(part.keyed);
            } else {
                context.rows(part.name, part.rows.width()).takeOver(part.rows);
            }
        }
        listNames();
        return true;
    }

    private Rows kept(Declaration part, int width) {
        return context.rows("kept " + part.name(), width);
    }

    private void listNames() {
        for (Part part :
                unlisted.values().stream().filter(each -> !each.rows.isEmpty()).toList()) {
            byte[] bytes = part.name.getBytes(StandardCharsets.UTF_8);
            int row = names.insert(Keys.hash(bytes, 0, bytes.length), bytes, 0, bytes.length);
            names.set(row, WIDTH, part.rows.width());
            names.set(row, IS_KEYED, part.keyed != null ? 1 : 0);
            unlisted.remove(part.name);
        }
    }

    private List<Part> parts() {
        listNames();
        return IntStream.range(0, names.size())
                .mapToObj(row -> {
                    String name = new String(names.copyBytes(row), StandardCharsets.UTF_8);
                    int width = (int) names.get(row, WIDTH);
                    KeyedRows keyed = names.get(row, IS_KEYED) != 0 ? context.keyedRows(name, width) : null;
                    return new Part(name, keyed, keyed != null ? keyed.rows() : context.rows(name, width));
                })
                .toList();
    }

    private final class LastingContext extends ForwardingContext {
        LastingContext() {
            super(pass);
        }

        @Override
        public long window() {
            return clock.get(Clock.FIRST_WINDOW);
        }

        @Override
        public Rows rows(String name, int width) {
            Rows rows = pass.rows(track.name + name, width);
            unlisted.put(name, new Part(name, null, rows));
            return rows;
        }

        @Override
        public KeyedRows keyedRows(String name, int width) {
            KeyedRows rows = pass.keyedRows(track.name + name, width);
            unlisted.put(name, new Part(name, rows, rows.rows()));
            return rows;
        }
    }

    private final class Turn extends ForwardingPhase {
        Turn(Superstep step) {
            super(step);
        }

        @Override
        public int number() {
            return (int) clock.get(Clock.SUPERSTEP);
        }

        @Override
        public boolean hasMessages() {
            return clock.is(Clock.IS_SUSPENDED) || super.hasMessages();
        }

        @Override
        public Iterable<Rows> inbox(Channel channel) {
            if (!clock.is(Clock.IS_SUSPENDED)) {
                return super.inbox(track.twinOf(track.channels, channel));
            }
            Rows messages = kept(channel, channel.width());
            return messages.isEmpty() ? List.of() : List.of(messages);
        }

        @Override
        public Outbox outbox(Channel channel) {
            return super.outbox(track.twinOf(track.channels, channel));
        }

        @Override
        public long aggregated(Aggregate aggregate) {
            return clock.is(Clock.IS_SUSPENDED)
                    ? kept(aggregate, 1).get(0, 0)
                    : super.aggregated(track.twinOf(track.aggregates, aggregate));
        }

        @Override
        public void contribute(Aggregate aggregate, long value) {
            super.contribute(track.twinOf(track.aggregates, aggregate), value);
        }

        @Override
        public void voteToContinue() {}
    }
}
