package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.budget.Usage;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a node is doing.
 *
 * @param build of the job that it runs
 * @param sequence counts this process's reports
 * @param term of the last directive that the node heard
 * @param echo the sequence of that directive
 * @param wallMillis the time by its {@link SteadyClock}
 * @param clockJumpMillis how far its wall clock has jumped from that, while the jump is in doubt
 * @param epoch of the plan to which {@code input} and {@code loop} refer
 * @param unreachable the nodes that it needs and cannot reach
 * @param crowdedLedgers see {@link Ledgers#crowdedLedgers}
 * @param replicas the partitions of whose state it has a copy
 * @param leaving whether its process is about to end, and wants to hand its partitions over first
 * @param trouble why a partition cannot use its journals, or nothing
 * @param release names the program that it runs, for operators
 * @param kept what its partitions have not forgotten
 * @param keeping what its settings ask to keep
 */
public record Report(
        long incarnation,
        long build,
        long sequence,
        long term,
        long echo,
        long wallMillis,
        long clockJumpMillis,
        long epoch,
        Input input,
        Looping loop,
        int[] unreachable,
        Ledgers.Copies copies,
        int crowdedLedgers,
        List<Copy> replicas,
        Usage usage,
        boolean leaving,
        Timings timings,
        String trouble,
        String release,
        Kept kept,
        Keeping keeping)
        implements Message {

    /** Tells whether this says something, beyond an earlier report, that cannot wait for the coordinator's next round. */
    public boolean isNewsAfter(Report earlier) {
        return term != earlier.term
                || epoch != earlier.epoch
                || input.accepting != earlier.input.accepting
                || input.delayed.hasSettledFirstOf(earlier.input.delayed)
                || input.sealedBelow != earlier.input.sealedBelow
                || input.listedBelow != earlier.input.listedBelow
                || loop.ready != earlier.loop.ready
                || loop.finishedBatch() > earlier.loop.finishedBatch()
                || !Objects.equals(loop.failure, earlier.loop.failure)
                || !Arrays.equals(loop.damaged, earlier.loop.damaged)
                || !trouble.equals(earlier.trouble);
    }

    /**
     * The node's input.
     *
     * @param accepting whether all its partitions can log input
     * @param acceptingMillis for how long that has been so, with the node in contact with a coordinator
     * @param sealedBelow earlier windows are closed here, and all their input is logged and counted
     * @param waiting the first of those that have input here and are not published
     * @param listedBelow no earlier window is left out of {@code waiting}
     * @param firstLarge the first window that may need more than one pass here
     * @param firstOpen what it has logged so far for the first open window
     * @param fullPass whether it holds as much of that as a pass can take
     * @param lastWindow no unpublished window after this one has input here
     */
    public record Input(
            boolean accepting,
            long acceptingMillis,
            Delayed delayed,
            long sealedBelow,
            List<WindowCount> waiting,
            long listedBelow,
            long firstLarge,
            WindowCount firstOpen,
            boolean fullPass,
            long lastWindow,
            long backlogBytes,
            Senders senders) {}

    /**
     * The batches that the node knows to be on their way.
     *
     * @param holdsUp whether a call is taking long in it
     * @param pushesBack whether it expects a batch back for which it had no room or no time
     * @param refusedWindow the first window that such a batch needs
     * @param divertedWindow the first window that a batch needs which it has just sent to other nodes
     * @param queued the batches that it has just logged and that had waited in their clients, the last for each window
     * @param pending the batches that it has not dealt with and that may be for a due window, the oldest for each, by window
     * @param watchedMillis for how long this process has been keeping track
     * @param maxWaitMillis for how long its settings let a due window wait for such batches
     */
    public record Delayed(
            boolean holdsUp,
            boolean pushesBack,
            long refusedWindow,
            long divertedWindow,
            List<Queued> queued,
            List<Pending> pending,
            long watchedMillis,
            long maxWaitMillis) {
        /** Stands for no window. */
        public static final long NONE = Long.MAX_VALUE;

        /** Tells whether the node sees no client being delayed. */
        public boolean isCalm() {
            return !holdsUp && !pushesBack && divertedWindow == NONE;
        }

        /** Returns the first window that a batch may need which came before a directive, and is still pending. */
        public long firstPendingBefore(long sequence) {
            return pending.stream()
                    .filter(batch -> batch.since() < sequence)
                    .mapToLong(Pending::window)
                    .reduce(NONE, Math::min);
        }

        private boolean hasSettledFirstOf(Delayed earlier) {
            return !earlier.pending.isEmpty() && !pending.contains(earlier.pending.getFirst());
        }
    }

    /**
     * A batch of mostly old records.
     *
     * @param at when it was logged, as {@link Delayed#watchedMillis}
     * @param overdue whether it had waited for longer than the grace
     */
    public record Queued(long window, long at, boolean overdue) {}

    /** A batch that may have records from that window on. It came after the directive with the sequence {@code since}. */
    public record Pending(long window, long since) {}

    /**
     * The node's attempt in this epoch.
     *
     * @param ready whether all its partitions are restored
     * @param activity what it is doing, in words
     * @param waiting whether it has been waiting for other nodes for a while
     * @param failure why the attempt has ended, if it has
     * @param damaged its partitions that have met a damaged local file, and need to be restored again
     * @param directed the last batch that it was told to run
     * @param finished the last batch whose changes are durable, until that is recorded
     */
    public record Looping(
            boolean ready,
            String activity,
            boolean waiting,
            @Nullable Failure failure,
            int[] damaged,
            @Nullable Batch directed,
            @Nullable Finished finished) {
        /** A node without partitions has no attempt, and is ready for any plan that gives it none. */
        public static final Looping IDLE = new Looping(true, "", false, null, new int[0], null, null);

        public long finishedBatch() {
            return finished == null ? 0 : finished.batch();
        }
    }

    /** Why an attempt has ended. {@code ofJob} says that the job's own code failed, which another attempt will not cure. */
    public record Failure(String message, boolean ofJob) {
        public static Failure of(RuntimeException cause) {
            return new Failure(
                    String.valueOf(cause.getMessage()),
                    cause instanceof EngineException known && known.reason() == EngineException.Reason.JOB_FAILED);
        }
    }

    /** A node's results for the {@link Batch} with that number. */
    public record Finished(long batch, List<Result> results) {}

    /**
     * The result of one pass over a window, in which the loop took that many records.
     *
     * @param usedCache whether a later pass may need something that is only in the node's process
     */
    public record Result(int supersteps, long records, long[] totals, boolean usedCache) {}
}
