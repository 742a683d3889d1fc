package dev.windlass.engine.protocol;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Keeping;
import dev.windlass.engine.Kept;
import dev.windlass.engine.budget.Usage;
import dev.windlass.engine.health.Effort;
import dev.windlass.engine.health.Timings;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a node is doing, as its coordinator has pieced it together from {@linkplain Update updates}. */
public record Report(Answer answer, Holdings holdings, Usage usage, Program program) {

    public long incarnation() {
        return answer.incarnation;
    }

    public long echo() {
        return answer.echo;
    }

    public long epoch() {
        return answer.work.epoch;
    }

    public Input input() {
        return answer.work.input;
    }

    public Looping loop() {
        return answer.work.loop;
    }

    public String trouble() {
        return answer.work.trouble;
    }

    public boolean isCutOff() {
        return answer.work.cutOff;
    }

    public Timings timings() {
        return answer.timings;
    }

    public boolean holdsAndRunsTheSameAs(Report other) {
        return incarnation() == other.incarnation() && holdings.equals(other.holdings) && program.equals(other.program);
    }

    /**
     * A report as it is sent. A part is null if it has not changed since a report that the coordinator has
     * {@linkplain Receipt acknowledged}.
     */
    public record Update(
            Answer answer,
            @Nullable Holdings holdings,
            @Nullable Usage usage,
            @Nullable Program program) implements Message {

        /**
         * Returns the whole report, with the missing parts taken from {@code last}. Returns nothing if parts are missing and
         * {@code last} is not a report of the same process.
         */
        public Optional<Report> after(@Nullable Report last) {
            if (holdings != null && usage != null && program != null) {
                return Optional.of(new Report(answer, holdings, usage, program));
            }
            if (last == null || last.incarnation() != answer.incarnation) {
                return Optional.empty();
            }
            return Optional.of(new Report(
                    answer,
                    Objects.requireNonNullElse(holdings, last.holdings),
                    Objects.requireNonNullElse(usage, last.usage),
                    Objects.requireNonNullElse(program, last.program)));
        }
    }

    /** Names the last report that the coordinator has of a node. */
    public record Receipt(long incarnation, long sequence) {
        public static final Receipt NONE = new Receipt(0, 0);
    }

    /**
     * What every update says.
     *
     * @param sequence counts this process's reports
     * @param term of the last directive that the node heard
     * @param echo the sequence of that directive
     * @param wallMillis the time by its {@link SteadyClock}
     * @param clockJumpMillis how far its wall clock has jumped from that, while the jump is in doubt
     * @param unreachable the nodes that it needs and cannot reach
     * @param kept what its partitions have not forgotten
     */
    public record Answer(
            long incarnation,
            long sequence,
            long term,
            long echo,
            long wallMillis,
            long clockJumpMillis,
            Work work,
            int[] unreachable,
            Timings timings,
            Effort effort,
            Kept kept) {}

    /**
     * The state of a node's work on the windows.
     *
     * @param epoch of the plan to which the rest refers
     * @param trouble why a partition cannot use its journals, or nothing
     * @param cutOff whether the trouble is that the node does not reach the stores, which it also says without
     *     partitions
     */
    public record Work(long epoch, Input input, Looping loop, String trouble, boolean cutOff) {

        /** Tells whether this says something, beyond an earlier report, that cannot wait for the coordinator's next round. */
        public boolean isNewsAfter(Work earlier) {
            return epoch != earlier.epoch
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
    }

    /**
     * The copies that a node has.
     *
     * @param crowdedLedgers see {@link Ledgers#crowdedLedgers}
     * @param replicas the partitions of whose state it has one
     */
    public record Holdings(Ledgers.Copies copies, int crowdedLedgers, List<Copy> replicas) {}

    /**
     * What a node runs.
     *
     * @param build of the job
     * @param release for operators
     * @param keeping what its settings ask to keep
     * @param leaving whether its process is about to end, and wants to hand its partitions over first
     */
    public record Program(long build, String release, Keeping keeping, boolean leaving) {}

    /**
     * The node's input.
     *
     * @param accepting whether all its partitions can log input
     * @param acceptingMillis for how long that has been so, with the node in contact with a coordinator
     * @param sealedBelow earlier windows are closed here, and all their input is logged and counted
     * @param waiting the first of those that have input here and are not published
     * @param listedBelow no earlier window is left out of {@code waiting}
     * @param firstLarge the first window that must be the last of its batch, such as one that may need more than one pass here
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
     * @param windowWithoutRoom the first window that waits for a batch for which it has no room, if that is among the next to close. A batch
     *     for which only a close makes room does not count.
     * @param knowsShortage whether it has been told that the cluster is short of a resource
     * @param lacksStorage whether that is any but memory, or the disks are nearly full too
     * @param closedPort the next node's client port, if that takes no connection
     */
    public record Delayed(
            boolean holdsUp,
            boolean pushesBack,
            long refusedWindow,
            long divertedWindow,
            List<Queued> queued,
            List<Pending> pending,
            long watchedMillis,
            long maxWaitMillis,
            @Nullable Long windowWithoutRoom,
            boolean knowsShortage,
            boolean lacksStorage,
            @Nullable ClosedPort closedPort) {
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

    /** A node whose client port cannot be reached. {@code refuses} tells whether it refuses connections or just does not answer. */
    public record ClosedPort(int node, boolean refuses) {}

    /**
     * A batch of mostly old records, which shows that its sender has a backlog.
     *
     * @param window {@link Delayed#NONE} for a batch that does not show its age, but may be old
     * @param at when it was logged, as {@link Delayed#watchedMillis}
     * @param overdue whether it had waited for longer than the grace or, if it does not show its age, may have
     * @param repeat whether it may have had its verdict already
     */
    public record Queued(long window, long at, boolean overdue, boolean repeat) {
        public boolean isAgeless() {
            return window == Delayed.NONE;
        }
    }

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
        /** The report of a node without partitions: it runs no attempt, and is ready for any plan that gives it no partitions. */
        public static final Looping IDLE = new Looping(true, "", false, null, new int[0], null, null);

        public long finishedBatch() {
            return finished == null ? 0 : finished.batch();
        }
    }

    /** Why an attempt has ended. {@code ofJob} says that the job's own code failed, which another attempt will not cure. */
    public record Failure(String message, boolean ofJob, boolean lacksHeap) {
        public static Failure of(RuntimeException cause) {
            return new Failure(
                    String.valueOf(cause.getMessage()),
                    cause instanceof EngineException known && known.reason() == EngineException.Reason.JOB_FAILED,
                    cause instanceof EngineException known && known.lacksHeap());
        }
    }

    /**
     * A node's results for the {@link Batch} with that number, which took so many loops and barriers in all.
     *
     * @param barrierMillis how long it has lately waited after a superstep with next to no work, or -1 if it has had none in this epoch
     * @param quietestMillis the whole time of the superstep in which all nodes sent the fewest messages
     */
    public record Finished(
            long batch, List<Result> results, int loops, int barriers, int barrierMillis, long quietestMillis) {}

    /**
     * The result of one pass over a window, in which the loop took that many records.
     *
     * @param usedCache whether a later pass may need something that is only in the node's process
     */
    public record Result(int supersteps, long records, long[] totals, boolean usedCache) {}
}
