package dev.windlass.components.contraction.stages;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs loops in a sequence that is chosen as it goes. Each such loop, a <em>stage</em>, gets an entry, steps that are
 * numbered from 1, and a finish, in which it cannot publish totals. That finish shares a superstep with the next
 * stage's entry, so a stage with nothing to do costs one superstep.
 *
 * @param <S> names the stages
 */
public final class Stages<S> implements Loop {
    /**
     * Bits that are ORed over all partitions. Bit 0 says that the running stage needs another superstep. The others are
     * the {@linkplain Plan#signals plan's signals}.
     */
    public static final Aggregate SIGNALS = new Aggregate("stage-signals", 0, (left, right) -> left | right);

    /**
     * The signal by which a plan ends the running stage at once, without a finish. The stage's messages are dropped.
     */
    public static final long ABANDON = 1;

    private static final int STAGE = 0;
    private static final int ENTERED_AT = 1;
    private static final int NONE = -1;

    /** Chooses the stages and makes their loops. Its choices must be the same in all partitions. */
    public interface Plan<S> {
        /**
         * Returns the stage that follows {@code ended}, or the first stage if {@code ended} is null. It returns null if
         * no stage follows.
         */
        @Nullable
        S after(@Nullable S ended, long signals, Superstep step);

        /**
         * Makes a stage's loop, when the stage starts or is restored. The state of {@code own} is freed when the stage
         * ends.
         */
        Loop loopOf(S stage, LoopContext own);

        /**
         * Returns the bits that this partition reports after each superstep. Those of a stage's last superstep are ORed
         * over all partitions, and passed to {@link #after}.
         */
        long signals();

        /** Tells whether {@code stage} is sure to be the last. Knowing that saves a superstep. */
        default boolean isLast(S stage) {
            return false;
        }
    }

    private final LoopContext context;
    private final List<S> all;
    private final Plan<S> plan;
    private final Rows position;
    private final List<Runnable> clearing = new ArrayList<>();
    private @Nullable Loop loop;

    public Stages(LoopContext context, List<S> all, Plan<S> plan) {
        this.context = context;
        this.all = all;
        this.plan = plan;
        position = context.rows("stage", 2);
    }

    /** Returns the signals of all partitions' plans from the previous superstep, ORed together. */
    public static long signalsIn(LoopPhase phase) {
        return phase.aggregated(SIGNALS) >>> 1;
    }

    /** Returns the running stage, or null before the first and after the last. */
    public @Nullable S current() {
        return position.isEmpty() || position.get(0, STAGE) == NONE ? null : stage();
    }

    @Override
    public void entry(Superstep step) {
        position.add(NONE, 0);
        enter(plan.after(null, 0, step), step);
    }

    @Override
    public void step(Superstep step) {

        if (current() == null) {
            return;
        }
        boolean abandoned = (signalsIn(step) & ABANDON) != 0;
        if (!abandoned && (step.aggregated(SIGNALS) & 1) != 0) {
            run(step, loop()::step);
            return;
        }
        Loop ended = loop();
        if (!abandoned) {
            ended.finish(new Turn(step));
        }
        clearing.forEach(Runnable::run);
        clearing.clear();
        enter(plan.after(stage(), signalsIn(step), step), step);
    }

    @Override
    public void finish(Finish finish) {
        if (current() != null) {
            loop().finish(finish);
        }
    }

    @Override
    public void finishLater(LoopContext later, Finish finish) {
        loop().finishLater(later, finish);
    }

    private void enter(@Nullable S stage, Superstep step) {
        loop = null;
        position.set(0, STAGE, stage == null ? NONE : all.indexOf(stage));
        position.set(0, ENTERED_AT, step.number());
        if (stage != null) {
            run(step, loop()::entry);
        }
    }

    private void run(Superstep step, Consumer<Superstep> call) {
        Turn turn = new Turn(step);
        call.accept(turn);
        step.contribute(SIGNALS, plan.signals() << 1 | (turn.goesOn || turn.isLast ? 1 : 0));
        if (!turn.isLast) {
            step.voteToContinue();
        }
    }

    private S stage() {
        return all.get((int) position.get(0, STAGE));
    }

    private Loop loop() {
        if (loop == null) {
            loop = plan.loopOf(stage(), new OwnContext());
        }
        return loop;
    }

    /**
     * Wraps a superstep for the running stage, and notes whether the stage sends or votes, and so needs another. For
     * the last stage, the engine notices that itself.
     */
    private final class Turn extends ForwardingPhase {
        final boolean isLast;
        boolean goesOn;

        Turn(Superstep step) {
            super(step);
            isLast = plan.isLast(stage());
        }

        @Override
        public int number() {
            return super.number() - (int) position.get(0, ENTERED_AT);
        }

        /** Only the last stage may let later windows share the pass, since no stage can run after those. */
        @Override
        public List<LaterWindow> laterWindows() {
            return isLast ? super.laterWindows() : List.of();
        }

        @Override
        public void voteToContinue() {
            goesOn = true;
            super.voteToContinue();
        }

        @Override
        public Outbox outbox(Channel channel) {
            return isLast || goesOn || channel.trailing() ? super.outbox(channel) : new Watched(super.outbox(channel));
        }

        private final class Watched implements Outbox {
            private final Outbox outbox;

            Watched(Outbox outbox) {
                this.outbox = outbox;
            }

            @Override
            public void send(long first) {
                goesOn = true;
                outbox.send(first);
            }

            @Override
            public void send(long first, long second) {
                goesOn = true;
                outbox.send(first, second);
            }

            @Override
            public void send(long first, long second, long third) {
                goesOn = true;
                outbox.send(first, second, third);
            }

            @Override
            public void send(long first, long second, long third, long fourth) {
                goesOn = true;
                outbox.send(first, second, third, fourth);
            }

            @Override
            public void send(long first, long second, long third, long fourth, long fifth) {
                goesOn = true;
                outbox.send(first, second, third, fourth, fifth);
            }

            @Override
            public void sendCopy(RowView source, int row) {
                goesOn = true;
                outbox.sendCopy(source, row);
            }

            @Override
            public void appendBytes(byte[] source, int offset, int length) {
                outbox.appendBytes(source, offset, length);
            }
        }
    }

    private final class OwnContext extends ForwardingContext {
        private final long enteredAt = position.get(0, ENTERED_AT);

        OwnContext() {
            super(context);
        }

        @Override
        public Rows rows(String name, int width) {
            Rows rows = context.rows(enteredAt + " " + name, width);
            clearing.add(rows::clear);
            return rows;
        }

        @Override
        public KeyedRows keyedRows(String name, int width) {
            KeyedRows rows = context.keyedRows(enteredAt + " " + name, width);
            clearing.add(rows::clear);
            return rows;
        }
    }
}
