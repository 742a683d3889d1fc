package dev.windlass.engine.loop;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Channel;
import dev.windlass.api.Combiner;
import dev.windlass.api.Finish;
import dev.windlass.api.Headroom;
import dev.windlass.api.Job;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.engine.state.CarriedState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the job's loop is handed for one call in one partition: its input, messages and state. */
abstract sealed class Turn implements LoopPhase {
    final Catalog catalog;
    private final @Nullable CarriedState state;
    private final List<Rows> input;
    private final long[] aggregated;
    private final long[] totals;
    private final List<Mail.Parcel> parcels;
    private long received;
    private boolean usedCache;

    private Turn(
            Catalog catalog,
            @Nullable CarriedState state,
            List<Rows> input,
            long[] aggregated,
            List<Mail.Parcel> parcels,
            long[] totals) {
        this.totals = totals;
        this.parcels = parcels;
        this.catalog = catalog;
        this.state = state;
        this.input = Collections.unmodifiableList(input);
        this.aggregated = aggregated;
    }

    @Override
    public final List<Rows> input() {
        return input;
    }

    @Override
    public final Table table(TableSpec spec) {
        return state().table(spec);
    }

    @Override
    public final Archive archive(ArchiveSpec spec) {
        return state().archive(spec);
    }

    @Override
    public final Sets sets(SetsSpec spec) {
        return state().sets(spec);
    }

    @Override
    public final TableView tableBefore(TableSpec spec) {
        return state().tableBefore(spec);
    }

    @Override
    public final ArchiveView archiveBefore(ArchiveSpec spec) {
        return state().archiveBefore(spec);
    }

    @Override
    public final Table windowTable(String name, int width) {
        return state().windowTable(Objects.requireNonNull(name), width);
    }

    @Override
    public final <T> T memo(Class<T> type, Supplier<T> create) {
        return state().cache(type, create);
    }

    @Override
    public final <T> T cache(Class<T> type, Supplier<T> create) {
        usedCache = true;
        return memo(type, create);
    }

    @Override
    public final void publish(Aggregate total, long value) {
        catalog.contribute(totals, total, value);
    }

    @Override
    public final long aggregated(Aggregate aggregate) {
        return aggregated[catalog.numberOf(aggregate)];
    }

    @Override
    public final Iterable<Rows> inbox(Channel channel) {
        int channelNumber = catalog.numberOf(channel);
        List<Mail.Parcel> own = new ArrayList<>();
        for (Mail.Parcel parcel : parcels) {
            if (parcel.channel() == channelNumber) {
                own.add(parcel);
            }
        }
        Iterable<Rows> batches = () -> opening(own.iterator());
        Combiner combiner = channel.combiner();
        return combiner == null || own.isEmpty()
                ? batches
                : List.of(Combining.fold(combiner, channel.width(), batches));
    }

    public final boolean hasMessages() {
        return !parcels.isEmpty();
    }

    /** Returns how many messages the loop has read. */
    final long received() {
        return received;
    }

    final boolean usedCache() {
        return usedCache;
    }

    CarriedState state() {
        if (state == null) {
            throw new IllegalStateException(
                    "The loop uses a table, an archive or the cache in a call that its usingState leaves out");
        }
        return state;
    }

    /** Opens parcels one by one, so that those in scratch space are never all in memory. */
    private Iterator<Rows> opening(Iterator<Mail.Parcel> unopened) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return unopened.hasNext();
            }

            @Override
            public Rows next() {
                Rows messages = unopened.next().contents().get();
                received += messages.size();
                return messages;
            }
        };
    }

    /** What the job sees of one partition during one superstep. */
    static final class Stepping extends Turn implements Superstep {
        private static final Logger LOG = LoggerFactory.getLogger(Job.class);

        private final int number;
        private final Lane lane;
        private final List<LaterWindow> laterWindows;
        private final boolean hasLastInput;
        private final boolean isBeforeInput;
        private final boolean isReplayed;

        Stepping(
                Catalog catalog,
                @Nullable CarriedState state,
                List<Rows> input,
                Position position,
                List<Mail.Parcel> parcels,
                long[] totals,
                Lane lane,
                List<LaterWindow> laterWindows,
                boolean hasLastInput,
                boolean isBeforeInput,
                boolean isReplayed) {
            super(catalog, state, input, position.aggregated(), parcels, totals);
            this.number = position.superstep();
            this.lane = lane;
            this.laterWindows = laterWindows;
            this.hasLastInput = hasLastInput;
            this.isBeforeInput = isBeforeInput;
            this.isReplayed = isReplayed;
        }

        @Override
        public boolean isReplayed() {
            return isReplayed;
        }

        @Override
        public boolean isBeforeInput() {
            return isBeforeInput;
        }

        @Override
        public boolean hasLastInput() {
            return hasLastInput;
        }

        @Override
        public int number() {
            return number;
        }

        @Override
        public boolean isLastAllowed() {
            return headroom().supersteps() <= 0;
        }

        @Override
        public Headroom headroom() {
            return lane.headroom();
        }

        @Override
        public void log(String line) {
            LOG.info("{}", line);
        }

        @Override
        public long clockMillis() {
            return lane.clockMillis();
        }

        @Override
        public Outbox outbox(Channel channel) {
            return lane.outbox(channel);
        }

        @Override
        public void contribute(Aggregate aggregate, long value) {
            lane.contribute(aggregate, value);
        }

        @Override
        public void voteToContinue() {
            lane.voteToContinue();
        }

        @Override
        public List<LaterWindow> laterWindows() {
            return laterWindows;
        }
    }

    /** What the job sees of one partition when a loop finishes. */
    static sealed class Finishing extends Turn implements Finish {

        private final List<Rows> emitted = new ArrayList<>();

        Finishing(
                Catalog catalog,
                @Nullable CarriedState state,
                List<Rows> input,
                long[] aggregated,
                List<Mail.Parcel> parcels,
                long[] totals) {
            super(catalog, state, input, aggregated, parcels, totals);
        }

        @Override
        public void emit(Rows rows) {
            emitted.add(rows);
        }

        List<Rows> emitted() {
            return emitted;
        }
    }

    /**
     * What the job sees when it finishes a later window that shares the loop. A small window leaves most partitions untouched, so a
     * state enters the window only when it is used.
     */
    static final class FinishingLater extends Finishing {
        private final long window;
        private boolean hasEntered;

        FinishingLater(Catalog catalog, CarriedState state, LaterWindow later, long[] aggregated, long[] totals) {
            super(catalog, state, later.input(), aggregated, List.of(), totals);
            window = later.window();
        }

        boolean hasEntered() {
            return hasEntered;
        }

        @Override
        CarriedState state() {
            if (!hasEntered) {
                hasEntered = true;
                super.state().enter(window, 0);
            }
            return super.state();
        }
    }
}
