package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.InputWindows;
import dev.windlass.engine.Submission;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.wire.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Asks all owners about the input that they have accepted. An answer takes in every record whose verdict had come before the call. */
public final class InputSearch {
    /** The copies of a request that are under way take at most the heap divided by this, so a large request goes to few nodes at a time. */
    private static final int HEAP_PER_SENT_BYTE = 32;

    /**
     * How far beyond the windows that take input a covering submission, such as a retraction, may be dated. All later
     * ones would have to wait for it.
     */
    private static final Duration MAX_LEAD = Duration.ofDays(1);

    private final NodeContext node;
    private final EngineSettings settings;
    private final Supplier<Progress> stored;
    private int storedScreening;

    /** {@code stored} reads the progress from the voters. With an older plan, an owner that has been replaced might answer. */
    public InputSearch(NodeContext node, Supplier<Progress> stored) {
        this.node = node;
        this.settings = node.settings();
        this.stored = stored;
    }

    public InputWindows windowsInUse() {
        return search(0, round -> {
            Progress progress = round.progress;
            long first = progress.origin() != null
                    ? progress.origin().window()
                    : progress.emptyBefore() > progress.published() ? Long.MAX_VALUE : progress.emptyBefore();
            return round.askAll().values().stream()
                    .reduce(new InputWindows(first, progress.firstOpen()), InputWindows::and);
        });
    }

    /** Returns the earliest window that a {@linkplain Submission#covering covering} submission may get. */
    public long windowFor(Submission covering) {
        return search(covering.screening(), round -> {
            long window = round.lastCoveredBy(covering.records());
            requireWithinReach(window, round.progress);
            return window;
        });
    }

    /** Returns a time that is after every accepted record which the rows cover, and not before the start of {@code fromWindow}. */
    public long timeAfter(Rows covering, long fromWindow) {
        long latest = search(0, round -> round.latestCoveredBy(covering, fromWindow));
        // Input that has expired meanwhile may have had such records too.
        return Math.max(latest + 1, settings.startOf(node.view().kept().firstInput()));
    }

    private <T> T search(int screening, Function<Round, T> attempt) {
        return node.router().withPlan(TimeLimits.ROUTING_MILLIS, plan -> {
            if (screening > storedScreening) {
                Screening.store(node, screening);
                storedScreening = Math.max(storedScreening, screening);
            }
            Progress progress = stored.get();
            if (plan.epoch() < progress.epoch()) {
                throw EngineException.unavailable("Node " + node.id() + " has not heard of the latest plan");
            }
            return attempt.apply(new Round(plan, progress, screening));
        });
    }

    private void requireWithinReach(long window, Progress progress) {
        long present =
                Math.max(progress.firstOpen(), settings.windowOf(node.view().latestTime()));
        if (window > present + settings.futureWindows() + settings.windowOf(MAX_LEAD.toMillis())
                && window > stored.get().firstOpen() + settings.futureWindows()) {
            throw new EngineException(
                    EngineException.Reason.TOO_FAR_AHEAD,
                    "The request matches accepted input of the window that starts at "
                            + Instant.ofEpochMilli(settings.startOf(window))
                            + ", so neither it nor any later one could take effect before then."
                            + " Nothing has changed. Narrow it, so that it leaves that input out");
        }
    }

    /** One attempt, under one plan. */
    private final class Round {
        private final Plan plan;
        private final Progress progress;
        private final int screening;
        private long lastCovered;

        Round(Plan plan, Progress progress, int screening) {
            this.plan = plan;
            this.progress = progress;
            this.screening = screening;
            this.lastCovered = progress.firstOpen();
        }

        /** Asks all nodes that own partitions. Any other member may have left for good, since that causes no new plan. */
        Map<Integer, InputWindows> askAll() {
            Map<Integer, InputWindows> answers = new TreeMap<>();
            node.fibers()
                    .forEach(
                            plan.ownerMembers(), member -> answers.put(member.node(), ask(member.node(), new Rows(1))));
            return answers;
        }

        /**
         * Returns the last window with a record that the {@code covering} rows apply to, such as a link that they
         * retract. Mostly no node has input beyond the first open window, and the rows need not be sent anywhere.
         */
        long lastCoveredBy(Rows covering) {
            Permits atOnce = permitsToSend(covering);
            node.fibers()
                    .forEach(
                            List.copyOf(askAll().entrySet()),
                            answer -> atOnce.hold(() -> {
                                if (answer.getValue().lastWindow() > lastCovered) {
                                    long found = ask(answer.getKey(), covering).lastWindow();
                                    lastCovered = Math.max(lastCovered, found);
                                }
                            }));
            return lastCovered;
        }

        long latestCoveredBy(Rows covering, long fromWindow) {
            Permits atOnce = permitsToSend(covering);
            List<Long> times = new ArrayList<>();
            node.fibers()
                    .forEach(
                            plan.ownerMembers(),
                            member -> atOnce.hold(() -> {
                                var request =
                                        new FindLatest(plan.epoch(), partitionsOf(member.node()), covering, fromWindow);
                                times.add(transfer(member.node(), request).time());
                            }));
            return Collections.max(times);
        }

        private Permits permitsToSend(Rows covering) {
            return new Permits(
                    node.fibers(),
                    Math.clamp(
                            node.memory().heapBytes() / HEAP_PER_SENT_BYTE / Math.max(1, covering.encodedBytes()),
                            1,
                            Integer.MAX_VALUE));
        }

        private InputWindows ask(int member, Rows covering) {
            return transfer(
                    member, new FindInput(plan.epoch(), partitionsOf(member), covering, lastCovered, screening));
        }

        private int[] partitionsOf(int member) {
            return IntStream.range(0, plan.owners().length)
                    .filter(partition -> plan.owners()[partition] == member)
                    .toArray();
        }

        private <R extends Record, Q extends Record & Request<R>> R transfer(int member, Q request) {
            return node.rpc()
                    .transfer(
                            member,
                            request,
                            TimeLimits.RESEND_MILLIS,
                            () -> !node.view().isDown(member),
                            _ -> {});
        }
    }
}
