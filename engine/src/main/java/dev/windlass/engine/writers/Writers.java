package dev.windlass.engine.writers;

import static dev.windlass.engine.protocol.WriterCalls.MAX_WRITERS;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.ReplayStage;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterSummary;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Scope;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Retries;
import dev.windlass.engine.protocol.Senders;
import dev.windlass.engine.protocol.WriterCalls;
import dev.windlass.engine.protocol.WriterCalls.WriterId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writers and holds, as one coordinator knows them.
 *
 * <ol>
 *   <li>No window closes that ends after the earliest mark.
 *   <li>A writer counts from before its registration is stored until after its end is. So whatever fails, a
 *       coordinator waits for every writer that has been told that it is registered, and for none that windows have
 *       passed.
 *   <li>A writer's mark is not stored for its own sake. A successor starts from an earlier one, and asks each
 *       node's {@link MarkMemory}.
 *   <li>A writer lapses after its time-out by the {@link LapseClock}. A long silence is stored, or changes of
 *       coordinator would keep a dead writer for ever, and so the call that breaks it must be stored too.
 *   <li>One that has named no time-out also stays while its next call may be trying one absent node after another.
 *   <li>One that calls during a restored cluster's replay has its mark stored, and does not lapse. That lasts
 *       beyond the switch to the wall clock, until its mark has passed that moment or it says that it has caught up.
 * </ol>
 *
 * <p>A hold differs only in that its mark is stored, since its client may not call again for an hour.
 */
public final class Writers {
    /** What {@link Office#replayEndsAt} returns while a replay is still under way. */
    public static final long NOT_ENDED = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(Writers.class);
    private static final long TICK_MILLIS = 100;

    // How often the length of a writer's silence is stored: while a due window waits for the writer, and otherwise.
    private static final long AWAITED_STEP_MILLIS = 1_000;
    private static final long IDLE_STEP_MILLIS = 10_000;

    /**
     * A writer is expected to call again within this time. The default time-out leaves room after that for the call to
     * try one silent node.
     */
    private static final long NEXT_CALL_MILLIS = WriterTerms.DEFAULT_TIMEOUT.toMillis() - Retries.DETOUR_MILLIS;

    /**
     * The longest that a writer is kept because its call may be trying absent nodes. It may have died with a whole
     * zone, and its window must still be published within 90 s.
     */
    private static final long LONGEST_DETOURS_MILLIS = 60_000;

    private static final long RECENT_MILLIS = Duration.ofMinutes(15).toMillis();
    private static final Comparator<WriterId> BY_NAME =
            Comparator.comparing(WriterId::hold).thenComparing(WriterId::name);

    /** What the writers need of the coordinator. */
    public interface Office {
        long clusterTime();

        /** Returns when the cluster switched to the wall clock, or {@link #NOT_ENDED} during a replay. */
        long replayEndsAt();

        /** Tells whether a writer's calls get through, and its batches get their verdicts. */
        boolean isHearing();

        /** Tells whether a call that was begun by that time of the cluster may still be trying absent nodes. */
        boolean mayStillDetour(long begunBy);

        Senders senders();

        /** Returns once the control record counts at least so many pages. */
        void storePageCount(int pages);

        /** Called when {@link #firstHeld} has risen. */
        void wake();
    }

    private final NodeContext node;
    private final Fibers fibers;
    private final EngineSettings settings;
    private final Scope scope;
    private final Office office;
    private final WriterPages pages;
    private final LapseClock lapseClock;
    private final NavigableMap<WriterId, Writer> byName = new TreeMap<>(BY_NAME);
    private final NavigableSet<Writer> byMark =
            new TreeSet<>(Comparator.comparingLong(Writer::mark).thenComparing(Writer::id, BY_NAME));
    private final Deque<Long> lapsedAt = new ArrayDeque<>();
    private int holds;
    private boolean isWatching;

    /** {@code deafMillis} is for how long there has been no coordinator. */
    public Writers(NodeContext node, Scope scope, long term, long deafMillis, Office office) {
        this.node = node;
        this.fibers = node.fibers();
        this.settings = node.settings();
        this.scope = scope;
        this.office = office;
        this.lapseClock = new LapseClock(fibers::now, deafMillis);
        this.pages =
                new WriterPages(fibers, node.platform().metadata(), scope, term, office::storePageCount, this::remove);
    }

    /**
     * Goes on from a predecessor's pages, or throws if there is a successor already.
     *
     * @param firstOpen no writer's mark has kept an earlier window open
     * @param overlapMillis for how long the predecessor may still answer calls that need no write
     */
    public void takeOver(int pageCount, long firstOpen, long overlapMillis) {
        pages.takeOver(pageCount, saved -> {
            Writer writer = Writer.recall(saved, lapseClock.stamp() - saved.silentMillis());
            if (saved.silentMillis() == 0) {
                var _ = writer.noteCall(lapseClock.stamp() + overlapMillis, office.clusterTime());
            }
            if (firstOpen > writer.fromWindow()) {
                writer.raiseMark(settings.startOf(firstOpen));
            }
            add(writer);
            return writer;
        });
    }

    /** Returns the first window that a writer or a hold keeps open. */
    public long firstHeld() {
        return byMark.isEmpty()
                ? Long.MAX_VALUE
                : settings.windowOf(byMark.first().mark());
    }

    /**
     * Returns the first window that a replay must keep open: that of the earliest mark, or, if no writer is left, that of the
     * greatest mark that any has given. A hold can keep windows open, but never closes any.
     */
    public long firstNotReplayed() {
        return byName.size() > holds
                ? firstHeld()
                : Math.min(firstHeld(), settings.windowOf(pages.greatestReplayedMark()));
    }

    /** Tells whether a writer is still sending what a backup lacks, so that it must not lapse. */
    public boolean isReplaying(Writer writer) {
        return writer.replays() && writer.mark() < office.replayEndsAt();
    }

    public Optional<Writer> find(WriterId id) {
        return Optional.ofNullable(byName.get(id)).filter(writer -> !writer.isEnding());
    }

    /** Registers or renews a writer, given the first open window. It throws if there is no room. */
    public Writer mark(WriterId id, long mark, WriterTerms terms, long firstOpen, long call) {
        Writer known = find(id).orElse(null);
        Writer writer = known == null ? register(id, mark, firstOpen, call) : known;
        boolean replays =
                !id.hold() && (office.replayEndsAt() == NOT_ENDED || (isReplaying(writer) && !terms.caughtUp()));
        boolean storesMark = id.hold() || replays;
        if (known == null
                || writer.wouldChange(terms)
                || replays != writer.replays()
                || (storesMark && mark > writer.mark())) {
            pages.store(writer);
        }
        writer.take(terms);
        writer.setReplays(replays);
        if (terms.caughtUp()) {
            writer.noteCaughtUp(office.clusterTime());
        }
        renew(writer);
        raiseMark(writer, mark);
        if (replays) {
            pages.noteReplayedMark(mark);
        }
        return writer;
    }

    /** Takes in a mark that an earlier coordinator has accepted. */
    public void recall(WriterCalls.Shown shown) {
        find(new WriterId(shown.name(), /* hold= */ false))
                .filter(writer -> writer.registration() == shown.registration())
                .ifPresent(writer -> raiseMark(writer, shown.mark()));
    }

    /** Notes a sign of life. */
    public void renew(Writer writer) {
        if (writer.noteCall(lapseClock.stamp(), office.clusterTime())) {
            pages.store(writer);
        }
    }

    /** Notes that a writer showed a sign of life {@code ageMillis} ago, unless a later one is known. */
    public void renew(Writer writer, long ageMillis) {
        if (ageMillis == 0) {
            renew(writer);
            return;
        }
        long heardAt = lapseClock.stampAgo(ageMillis);
        long calledAt = Math.max(writer.calledAt(), office.clusterTime() - ageMillis);
        if (writer.silentMillis(heardAt) >= 0 && writer.noteCall(heardAt, calledAt)) {
            pages.store(writer);
        }
    }

    /**
     * Ends a writer, or a hold together with its parts, whose names are the hold's name, a dot and a suffix. Returns those that were
     * ended.
     */
    public List<Writer> end(WriterId id) {
        String last = id.hold() ? id.name() + "." + Character.MAX_VALUE : id.name();
        List<Writer> ended = byName.subMap(id, true, new WriterId(last, id.hold()), true).values().stream()
                .filter(writer -> writer.id().equals(id) || writer.id().name().startsWith(id.name() + "."))
                .toList();
        ended.forEach(this::end);
        return ended;
    }

    /** Returns a test of whether a successor would know all that it must of a writer's calls until now. */
    public BooleanSupplier whetherStored(Writer writer) {
        return pages.whetherStored(writer.id());
    }

    /** Waits until a condition holds that is made of {@link #whetherStored}, and tells whether it does. */
    public boolean await(BooleanSupplier stored, long timeoutMillis) {
        return pages.changed().await(stored, timeoutMillis);
    }

    /** Returns the names and marks of the writers that pass a test. Holds are left out. */
    public List<WriterMark> marksWhere(Predicate<Writer> wanted) {
        return byName.values().stream()
                .filter(writer -> !writer.id().hold() && wanted.test(writer))
                .map(writer -> new WriterMark(writer.id().name(), writer.mark()))
                .toList();
    }

    /** {@code closable} is the first window that would be due if the clock allowed, or {@link Long#MAX_VALUE} for none. */
    public WriterSummary summary(long closable, ReplayStage replay) {
        lapsedAt.removeIf(time -> fibers.now() - time > RECENT_MILLIS);
        WriterSummary.Awaited awaited = null;
        boolean isDue = replay == ReplayStage.FOLLOWING_MARKS || closable < firstNotDue();
        if (isDue && firstHeld() <= closable) {
            Writer first = byMark.first();
            awaited = new WriterSummary.Awaited(
                    first.id().name(),
                    first.id().hold(),
                    first.isSole(),
                    first.mark(),
                    first.leftMillis(lapseClock.time()),
                    isReplaying(first));
        }
        return new WriterSummary(byName.size() - holds, holds, awaited, lapsedAt.size(), replay);
    }

    private Writer register(WriterId id, long mark, long firstOpen, long call) {
        Writer ending = byName.get(id);
        if (ending == null && (id.hold() ? holds : byName.size() - holds) >= MAX_WRITERS) {
            throw new EngineException(
                    EngineException.Reason.OVERLOADED,
                    "There are " + MAX_WRITERS + (id.hold() ? " holds" : " writers") + " already");
        }
        if (ending != null) {
            remove(ending);
        } else if (byName.isEmpty()) {
            lapseClock.settle();
        }
        Writer writer = Writer.register(id, mark, firstOpen, call);
        add(writer);
        return writer;
    }

    private void add(Writer writer) {
        byName.put(writer.id(), writer);
        byMark.add(writer);
        holds += writer.id().hold() ? 1 : 0;
        if (!isWatching) {
            isWatching = true;
            scope.spawn(this::keepWatching);
        }
    }

    private void end(Writer writer) {
        writer.end();
        pages.store(writer);
    }

    private void remove(Writer writer) {
        byName.remove(writer.id());
        holds -= writer.id().hold() ? 1 : 0;
        reorder(() -> byMark.remove(writer));
    }

    private void raiseMark(Writer writer, long mark) {
        reorder(() -> {
            byMark.remove(writer);
            writer.raiseMark(mark);
            byMark.add(writer);
        });
    }

    private void reorder(Runnable change) {
        long before = firstHeld();
        change.run();
        if (firstHeld() > before) {
            office.wake();
        }
    }

    private void keepWatching() {
        while (!byName.isEmpty()) {
            fibers.sleep(TICK_MILLIS);
            lapseClock.step(office.isHearing());
            review();
        }
        isWatching = false;
    }

    private void review() {
        long dueUntil = settings.startOf(firstNotDue());
        Senders senders = office.senders();
        int lapses = 0;
        for (Writer writer : byName.values()) {
            if (writer.isEnding() || isReplaying(writer)) {
                continue;
            }
            boolean isAlone =
                    writer.isSole() && senders.lastOtherThan(writer.id().name()) <= writer.calledAt();
            if (writer.leftMillis(lapseClock.time()) == 0
                    && !isAlone
                    && !lapseClock.owesTime()
                    && !mayBeCalling(writer)) {
                noteLapse(writer, lapses++ == 0);
                end(writer);
            } else if (writer.noteSilence(
                    lapseClock.time(), writer.mark() < dueUntil ? AWAITED_STEP_MILLIS : IDLE_STEP_MILLIS)) {
                pages.store(writer);
            }
        }
    }

    private boolean mayBeCalling(Writer writer) {
        if (writer.silentMillis(lapseClock.time()) < WriterRelay.longestGapMillis(node.lineup())) {
            return true;
        }
        return writer.hasDefaultTimeout()
                && office.clusterTime() - writer.calledAt() < LONGEST_DETOURS_MILLIS
                && office.mayStillDetour(writer.calledAt() + NEXT_CALL_MILLIS);
    }

    /**
     * Counts a lapse, and logs it if {@code isLogged}. Thousands may lapse together, and one log line tells as much.
     */
    private void noteLapse(Writer writer, boolean isLogged) {
        if (isLogged) {
            LOG.warn(
                    "Windows no longer wait for {}, which has not called in time. What it still sends may be late.",
                    writer.id().inWords());
        }
        if (!writer.id().hold()) {
            lapsedAt.add(fibers.now());
            if (lapsedAt.size() > MAX_WRITERS) {
                lapsedAt.remove();
            }
        }
    }

    private long firstNotDue() {
        return settings.windowOf(office.clusterTime() - settings.grace().toMillis());
    }
}
