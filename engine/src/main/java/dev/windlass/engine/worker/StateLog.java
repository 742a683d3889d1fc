package dev.windlass.engine.worker;

import dev.windlass.engine.Limit;
import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.loop.CutPart;
import dev.windlass.engine.loop.LoopMemory;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.InputMark;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.replica.Committed;
import dev.windlass.engine.replica.Follow;
import dev.windlass.engine.replica.MemoryCopy;
import dev.windlass.engine.replica.PassMarks;
import dev.windlass.engine.replica.Replica;
import dev.windlass.engine.replica.StateRecord;
import dev.windlass.engine.replica.Upkeep;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.Version;
import dev.windlass.engine.state.WindowChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of one partition's carried state: it writes the journal from which every {@link Replica} follows.
 *
 * <p>The journal holds the changes of every kept window, and a checkpoint stands in for all older ones. The checkpoint
 * is of a window long past, whose state never changes while it is written, so it holds nothing up.
 */
final class StateLog {

    /**
     * How many small ledgers may pile up before a checkpoint frees them. Every start of a node ends the ledgers that it holds,
     * however little is in them.
     */
    private static final int TOLERATED_SMALL_LEDGERS = 16;

    private final NodeContext node;
    private final Journal journal;
    private final Replica replica;
    private final MemoryCopy copy;
    private final CarriedState state;
    private final Loader loader;
    private final SetsLog sets;

    /** The nodes that have asked for the journal's end. */
    private final Set<Integer> followers = new TreeSet<>();

    private long descriptions;

    /** What a standby has been told of the batch that is being synced. */
    private @Nullable Forecast forecast;

    private record Forecast(int standby, Span span) {}

    /** The last pass that has not been dropped. Each new record builds on it, and so overrides the records of dropped passes. */
    private Version lastPass;

    /**
     * The state here is as committed for the published windows up to this one. Later ones may be published without a
     * pass that it has, from the moment at which a new plan drops that pass until it is rolled back.
     */
    private long exactThrough;

    /**
     * Makes the next batch write a record even if it changes nothing. Copies of the state refer to the last record, so its ledger
     * cannot be deleted until there is a newer one.
     */
    private boolean wantsNewAnchor;

    /** Whether the state may have changes beyond {@link #lastPass}. */
    private boolean isInPass;

    private CompletableFuture<?> lastAppend = CompletableFuture.completedFuture(null);

    /** Brings a replica to the end of a journal that has been fenced, and drops whatever a plan did not keep when it was made. */
    StateLog(NodeContext node, Journal journal, Replica replica, Committed kept) {
        this.node = node;
        this.journal = journal;
        this.replica = replica;
        this.copy = replica.restore(journal.view(), kept.lastPass());
        this.state = copy.state();
        this.loader = new Loader(node, this);
        this.sets = new SetsLog(node, journal, copy);
        this.lastPass = kept.lastPass();
        this.exactThrough = kept.published();
        copy.noteExactThrough(exactThrough);
    }

    /** Undoes all passes after a new plan's base. No pass may be running. */
    static void rollBack(NodeContext node, List<StateLog> logs, Plan plan) {
        node.fibers().compute(1, () -> logs.forEach(log -> log.copy.rollBackTo(plan.base())));
        FollowerNews news = new FollowerNews(node);
        for (StateLog log : logs) {
            log.lastPass = plan.base();
            log.isInPass = false;
            log.forecast = null;
            log.exactThrough = Long.MAX_VALUE;
            log.copy.noteRolledBack(plan.epoch());
            log.addTo(news, null);
        }
        news.tell();
    }

    /** Called with each new plan, before any window is published under it. The plan may drop passes that the state here has. */
    void expectRollBack() {
        exactThrough = committed().published();
        copy.noteExactThrough(exactThrough);
    }

    /** Called before a batch changes the state. */
    void notePassBegun() {
        isInPass = true;
    }

    /**
     * Turns the copy in memory into a standby's, and tells whether it did. That needs the state to be exactly the
     * journal's, and the very next plan to keep all of it.
     */
    boolean handOver(Plan next) {
        boolean isAtRest = exactThrough == Long.MAX_VALUE && !isInPass && lastAppend.isDone() && !loader.wasUsed();
        if (!isAtRest
                || copy.endsAfter(lastPass)
                || lastPass.isAfter(next.base())
                || state.damage().isDone()) {
            return false;
        }
        // Claim only the windows that this copy knows of, since the next plan may have published further ones already.
        exactThrough = copy.published();
        replica.handOver();
        return true;
    }

    /** Tells whether the state holds exactly what was committed, up to a window that is published. */
    boolean isExactThrough(long window) {
        return window <= exactThrough;
    }

    CarriedState state() {
        return state;
    }

    /** Returns the first window that has not been forgotten. */
    long firstKept() {
        return copy.extents().expiredThrough() + 1;
    }

    PassMarks marks() {
        return copy.marks();
    }

    Loader loader() {
        return loader;
    }

    /** Tells a standby what there is to read, now and after each further pass. */
    Follow.End addFollower(int follower) {
        followers.add(follower);
        return end();
    }

    /** Adds the journal's new end to the news for the followers. Only the standby that has the state in memory gets the record itself. */
    private void addTo(FollowerNews news, @Nullable Logged record) {
        if (followers.isEmpty()) {
            return;
        }
        Follow.End end = end();
        int standby = node.view().followerOf(state.partition());
        for (int follower : followers) {
            FollowerNews.Wait wait = waitFor(follower, record, news);
            boolean hasRecord = forecast != null && forecast.standby() == follower && wait == FollowerNews.Wait.NONE;
            Logged handed = follower == standby && !hasRecord ? toHand(record, standby) : null;
            news.add(follower, new Follow.Move(state.partition(), end, handed, null), wait);
        }
    }

    private FollowerNews.Wait waitFor(int follower, @Nullable Logged record, FollowerNews news) {
        if (forecast != null && forecast.standby() == follower) {
            boolean wasRight = record == null || record.span().equals(forecast.span());
            return wasRight ? FollowerNews.Wait.NONE : FollowerNews.Wait.UNTIL_CONFIRMED;
        }
        return follower == node.view().followerOf(state.partition()) && news.isAwaited(follower)
                ? FollowerNews.Wait.A_MOMENT
                : FollowerNews.Wait.NONE;
    }

    private @Nullable Logged toHand(@Nullable Logged record, int standby) {
        boolean isSmall =
                record != null && record.bytes().length <= node.tuning().limit(Limit.HANDED_RECORD_BYTES);
        return isSmall && !node.view().isSlow(standby) ? record : null;
    }

    /**
     * {@linkplain Follow.Foretold Foretells} the journal's end after a batch to the standby that serves reads, if that would be waited
     * for. Call it just after the batch's entry, if it has one, has been appended.
     */
    void foretell(Batch batch, @Nullable Entry entry, FollowerNews news) {
        int standby = node.view().followerOf(state.partition());
        Span span = entry == null
                ? new Span(journal.end(), journal.end())
                : journal.lastSent().orElse(null);
        if (span == null || !followers.contains(standby) || !news.isAwaited(standby)) {
            return;
        }
        forecast = new Forecast(standby, span);
        Follow.Move move = new Follow.Move(
                state.partition(),
                end(span.end(), Version.afterPass(batch.lastWindow(), batch.pass())),
                entry == null ? null : toHand(new Logged(span, entry.bytes()), standby),
                new Follow.Foretold(lastPass, journal.end()));
        news.add(standby, move, FollowerNews.Wait.A_MOMENT);
    }

    private Follow.End end() {
        return end(journal.end(), lastPass);
    }

    /**
     * Describes the journal's end for standbys. During a restore it never counts as rolled back, since the plan's base
     * then includes changes that are not made yet.
     */
    private Follow.End end(long position, Version pass) {
        Progress progress = node.view().progress();
        boolean rolledBack = exactThrough == Long.MAX_VALUE && !progress.isRestoring();
        return new Follow.End(
                journal.outlineUpTo(position),
                new Committed(committed().published(), pass),
                replica.footprint(),
                copy.settledBytes(),
                new Follow.Moment(node.view().plan().epoch(), ++descriptions, rolledBack));
    }

    boolean hasCheckpoint() {
        return journal.attachments().stream().anyMatch(Attachment.Checkpoint.class::isInstance);
    }

    /**
     * Stores a restored window as the first checkpoint. That is as of the window before, and unlike later ones it also
     * holds the window's own changes, for which the journal has no record. An empty record follows, since a disk image
     * must refer to a record.
     */
    void startFrom(long window, Iterable<Supplier<byte[]>> pages) {
        journal.attach(new Attachment.Checkpoint(window - 1), pages, _ -> true);
        copy.startFromCheckpoint(window - 1);
        lastPass = Version.endOf(window);
        StateRecord empty = new StateRecord(lastPass, 0, List.of(), null, copy.journalBytes());
        var _ = append(new Entry(empty, empty.encode()));
        node.fibers().compute(1, () -> state.forgetBefore(window - 1));
    }

    /** A batch's journal record, and its stored form in {@code bytes}. */
    record Entry(StateRecord record, byte[] bytes) {}

    /** Returns what must be stored of a batch, if anything: its changes, and where in the input it stopped if a later pass may have to know. */
    Optional<Entry> entryOf(Batch batch, List<WindowChanges> windows, @Nullable InputMark taken, Encodings encodings) {
        List<WindowChanges> changed =
                windows.stream().filter(changes -> !changes.isEmpty()).toList();
        boolean mayEndWithDropped = !lastAppend.isDone() || copy.endsAfter(lastPass);
        if (changed.isEmpty() && taken == null && !mayEndWithDropped && !wantsNewAnchor) {
            return Optional.empty();
        }
        wantsNewAnchor = false;
        StateRecord record = new StateRecord(lastPass, batch.pass(), changed, taken, copy.journalBytes());
        return Optional.of(new Entry(record, encodings.encode(batch.lastWindow(), record::encode)));
    }

    /** Completes once the entry is durable. */
    CompletableFuture<Logged> append(Entry entry) {
        copy.marks().add(entry.record());
        CompletableFuture<Logged> logged = journal.append(entry.bytes()).thenApply(span -> {
            copy.note(entry.record(), span, journal.stampOf(span), entry.bytes().length);
            return new Logged(span, entry.bytes());
        });
        lastAppend = logged.thenRun(() -> {});
        return logged;
    }

    /** Called once a batch is durable, with its journal record if it has one. */
    void noteSynced(Batch batch, @Nullable Logged record, FollowerNews news) {
        lastPass = Version.afterPass(batch.lastWindow(), batch.pass());
        isInPass = false;
        addTo(news, record);
        forecast = null;
    }

    private Committed committed() {
        return new Committed(Math.min(node.view().progress().published(), exactThrough), lastPass);
    }

    /**
     * Stores a cut (a saved loop state), and drops all other cuts but those in {@code lineage}. The loop is waiting, so deleting
     * them is left to {@link #tidy}.
     */
    void saveCut(
            Attachment.Cut cut,
            List<Supplier<CutPart>> parts,
            Collection<Attachment.Cut> lineage,
            Encodings encodings) {
        journal.attach(
                writer -> {
                    Iterator<Supplier<CutPart>> rest = parts.iterator();
                    while (rest.hasNext()) {
                        encodings.encode(cut.window(), () -> encodeSome(rest)).forEach(writer::append);
                    }
                    return cut;
                },
                cutsExcept(lineage));
    }

    void dropCutsExcept(Collection<Attachment.Cut> kept) {
        journal.detach(cutsExcept(kept));
    }

    private static Predicate<Attachment> cutsExcept(Collection<Attachment.Cut> kept) {
        return attachment -> attachment instanceof Attachment.Cut cut && !kept.contains(cut);
    }

    /**
     * Encodes parts up to a byte limit. Most parts are tiny, and a separate trip to a compute thread for each would take longer than
     * storing them all.
     */
    private List<byte[]> encodeSome(Iterator<Supplier<CutPart>> parts) {
        int limit = node.tuning().limit(Limit.CUT_SLICE_BYTES);
        List<byte[]> records = new ArrayList<>();
        for (long bytes = 0; bytes < limit && parts.hasNext(); bytes += records.getLast().length) {
            records.add(CutPart.FORMAT.encode(parts.next().get()));
        }
        return records;
    }

    /** Reads a saved loop and passes its parts to {@code handler}, on compute threads. */
    void readCut(Attachment.Cut cut, LoopMemory memory, Consumer<CutPart> handler) {
        journal.readAttachment(
                cut,
                records -> node.fibers()
                        .compute(
                                1,
                                () -> memory.run(
                                        cut.window(),
                                        () -> records.forEach(
                                                part -> handler.accept(CutPart.FORMAT.decode(part.bytes()))))));
    }

    /**
     * Forgets the windows that are no longer kept, and merges runs. Writes a checkpoint if that frees enough, and a
     * disk image if that shortens a restore enough.
     */
    void tidy(Upkeep upkeep) {
        // On a full disk, drop the saved loops: they can be computed again, and their window may need the room. This
        // comes first, since the rest may fail on a full disk.
        if (node.view().isOutOfDisk()) {
            dropCutsExcept(List.of());
            journal.collectGarbage();
        }
        Committed committed = committed();
        long published = committed.published();
        replica.settle(committed);
        if (replica.wantsMerge()) {
            upkeep.offerMerge(replica);
        }
        long setsBytes = sets.bytesToCover(copy.extents().expiredThrough());
        if (copy.isWorthCompacting(node.tuning().segmentBytes(), setsBytes) || hasManySmallExpiredLedgers()) {
            compact(upkeep);
        }
        if (replica.wantsImage(journal.view(), published, copy.settledBytes())) {
            upkeep.offer(replica::writeImage);
        }
        journal.detach(attachment -> attachment instanceof Attachment.Cut cut && cut.window() <= published);
        journal.collectGarbage();
        sets.tidy(upkeep);
    }

    /**
     * Tells whether a checkpoint is worthwhile just to delete ledgers. It frees no bytes of a state that only grows, but each ledger
     * costs the voters heap, and every start a check.
     */
    private boolean hasManySmallExpiredLedgers() {
        Extents extents = copy.extents();
        long tolerated = TOLERATED_SMALL_LEDGERS
                + 2
                        * (extents.expiredBytes() + state.sets().bytes())
                        / node.tuning().segmentBytes();
        return journal.segments() > tolerated
                && extents.expiredBytes() > 0
                && journal.segmentsBefore(firstNeeded()) > tolerated;
    }

    private long firstNeeded() {
        return copy.extents().firstPositionAfter(copy.extents().expiredThrough(), copy.anchoredFrom());
    }

    /**
     * Offers to write a checkpoint if that would free a ledger. Only whole ledgers can be deleted, so otherwise it ends
     * the open one first.
     */
    private void compact(Upkeep upkeep) {
        Extents extents = copy.extents();
        if (journal.segmentsBefore(firstNeeded()) > 0) {
            upkeep.offer(this::writeCheckpoint);
        } else {
            journal.prepareToTrim(extents.firstPositionAfter(extents.expiredThrough(), journal.end()), List.of());
            wantsNewAnchor = extents.isEmpty();
        }
    }

    private void writeCheckpoint() {
        Extents extents = copy.extents();
        long window = extents.expiredThrough();
        sets.cover(window);
        int pageRows = node.tuning().limit(Limit.CHECKPOINT_PAGE_ROWS);
        List<Supplier<byte[]>> pages = node.fibers().compute(() -> state.rowsOf(window, pageRows)).stream()
                .<Supplier<byte[]>>map(page -> () -> StateRecord.CHECKPOINT_PAGE.encode(page.get()))
                .toList();
        journal.attach(new Attachment.Checkpoint(window), pages, Attachment.Checkpoint.class::isInstance);
        copy.noteCheckpoint(window);
        extents.markCompacted();
        long needed = extents.firstPositionAfter(window, copy.anchoredFrom());
        journal.trim(needed);
        extents.noteTrimmedTo(needed);
    }
}
