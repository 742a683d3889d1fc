package dev.windlass.engine.worker;

import dev.windlass.engine.log.Attachment;
import dev.windlass.engine.log.Extents;
import dev.windlass.engine.log.Journal;
import dev.windlass.engine.log.Logged;
import dev.windlass.engine.log.Span;
import dev.windlass.engine.loop.CutPart;
import dev.windlass.engine.protocol.Batch;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.read.QueryQueue;
import dev.windlass.engine.state.CarriedState;
import dev.windlass.engine.state.WindowChanges;
import dev.windlass.engine.wire.StoredFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One partition's carried state, and the journal from which it can be restored.
 *
 * <p>The journal holds the changes of every kept window, which a restore needs anyway to serve history. A checkpoint
 * stands in for all older ones. Being of a window long past, it never changes while it is written, so it holds nothing up.
 *
 * <p>Changes are logged before they are committed, so the journal may end with some that never were. Each record
 * therefore names the window that it builds on, and overrides whatever came after that.
 */
final class StateLog {
    private static final StoredFormat<Changes> CHANGES = new StoredFormat<>("state", Changes.class, 2).orPrevious();
    static final StoredFormat<WindowChanges> IMAGE =
            new StoredFormat<>("state checkpoint", WindowChanges.class, 2).orPrevious();

    private final NodeContext node;
    private final Journal journal;
    private final CarriedState state;
    private final QueryQueue queries;
    private final Loader loader;
    private final Extents extents = new Extents();
    private long checkpointBytes;
    private long forgottenBefore = CarriedState.NO_WINDOW;

    /** Whether the journal may end with changes that were rolled back, which the next commit must override. */
    private boolean endsWithAborted;

    private record Changes(long after, List<WindowChanges> windows) {}

    private StateLog(NodeContext node, Journal journal, CarriedState state) {
        this.node = node;
        this.journal = journal;
        this.state = state;
        this.queries = new QueryQueue(state, node.platform().scheduler());
        this.loader = new Loader(node, this);
    }

    /** Replays a journal into empty state, and drops whatever follows the published window {@code base}. */
    static StateLog restore(NodeContext node, Journal journal, CarriedState state, long base) {
        StateLog log = new StateLog(node, journal, state);
        for (Attachment attachment : journal.attachments()) {
            if (attachment instanceof Attachment.Checkpoint checkpoint) {
                log.restoreImage(checkpoint);
            }
        }
        List<WindowChanges> held = new ArrayList<>();
        journal.read(Span.ALL, records -> {
            node.fibers().compute(1, () -> records.forEach(logged -> log.replay(logged, held)));
            return true;
        });
        log.endsWithAborted = held.stream().anyMatch(changes -> changes.window() > base);
        node.fibers().compute(1, () -> {
            log.applyThrough(base, held);
            log.rollBackTo(base);
        });
        return log;
    }

    CarriedState state() {
        return state;
    }

    QueryQueue queries() {
        return queries;
    }

    Loader loader() {
        return loader;
    }

    boolean hasCheckpoint() {
        return checkpointBytes > 0;
    }

    /**
     * Stores a restored window as the first checkpoint. That is as of the window before, and unlike later ones it also
     * holds the window's own changes, for which the journal has no record.
     */
    void startFrom(long window, Iterable<Supplier<byte[]>> pages) {
        long bytes = journal.attach(new Attachment.Checkpoint(window - 1), pages, _ -> true);
        node.fibers().compute(1, () -> state.forgetBefore(window - 1));
        forgottenBefore = window - 1;
        checkpointBytes = bytes;
    }

    /** For compute threads. */
    void rollBackTo(long base) {
        endsWithAborted |= state.rollBackTo(base);
    }

    /** Returns the record, if one is needed, that makes a batch durable. For compute threads. */
    Optional<byte[]> encode(Batch batch, List<WindowChanges> windows) {
        List<WindowChanges> changed =
                windows.stream().filter(changes -> !changes.isEmpty()).toList();
        return changed.isEmpty() && !endsWithAborted
                ? Optional.empty()
                : Optional.of(CHANGES.encode(new Changes(batch.base(), changed)));
    }

    /** Appends what {@link #encode} returned. */
    CompletableFuture<?> append(Batch batch, byte[] record) {
        endsWithAborted = false;
        long lastWindow = batch.windows()[batch.windows().length - 1];
        int length = record.length;
        return journal.append(record).thenAccept(span -> extents.add(new Extents.Extent(lastWindow, span, length)));
    }

    /** Stores a cut, and drops all others but those in {@code lineage}. */
    void saveCut(Attachment.Cut cut, List<Supplier<CutPart>> parts, Collection<Attachment.Cut> lineage) {
        List<Supplier<byte[]>> records = parts.stream()
                .<Supplier<byte[]>>map(part -> () -> CutPart.FORMAT.encode(part.get()))
                .toList();
        journal.attach(cut, records, other -> other instanceof Attachment.Cut old && !lineage.contains(old));
        journal.collectGarbage();
    }

    /** Hands over a cut's parts, on compute threads. */
    void readCut(Attachment.Cut cut, Consumer<CutPart> handler) {
        journal.readAttachment(
                cut,
                records -> node.fibers()
                        .compute(
                                1, () -> records.forEach(part -> handler.accept(CutPart.FORMAT.decode(part.bytes())))));
    }

    /** Forgets the windows that are no longer kept, and writes a checkpoint if that frees enough. */
    void tidy() {
        long published = node.view().progress().published();
        long horizon = published - node.settings().keptWindows();
        if (horizon > forgottenBefore) {
            forgottenBefore = horizon;
            extents.expireThrough(horizon);
            node.fibers().compute(1, () -> state.forgetBefore(horizon));
        }
        if (extents.isWorthCompacting(checkpointBytes, node.tuning().segmentBytes())) {
            List<Supplier<byte[]>> pages = node.fibers().compute(() -> state.image(forgottenBefore)).stream()
                    .<Supplier<byte[]>>map(page -> () -> IMAGE.encode(page.get()))
                    .toList();
            checkpointBytes = journal.attach(
                    new Attachment.Checkpoint(forgottenBefore), pages, Attachment.Checkpoint.class::isInstance);
            extents.markCompacted();
            journal.trim(extents.firstPositionAfter(forgottenBefore, journal.end()));
        }
        journal.detach(attachment -> attachment instanceof Attachment.Cut cut && cut.window() <= published);
        journal.collectGarbage();
    }

    private void restoreImage(Attachment.Checkpoint checkpoint) {
        journal.readAttachment(checkpoint, pages -> {
            pages.forEach(page -> checkpointBytes += page.bytes().length);
            node.fibers().compute(1, () -> pages.forEach(page -> state.apply(IMAGE.decode(page.bytes()))));
        });
        forgottenBefore = checkpoint.window();
        extents.expireThrough(forgottenBefore);
        node.fibers().compute(1, () -> state.forgetBefore(checkpoint.window()));
    }

    /**
     * Holds a record's changes back until the next record tells which of them count. Dropped ones must not be applied
     * even for a moment: they may build on a dropped attempt at the checkpoint's window, whose rows were others.
     */
    private void replay(Logged logged, List<WindowChanges> held) {
        Changes changes = CHANGES.decode(logged.bytes());
        applyThrough(changes.after(), held);
        state.rollBackTo(changes.after());
        held.clear();
        held.addAll(changes.windows());
        long lastWindow = changes.windows().isEmpty()
                ? changes.after()
                : changes.windows().getLast().window();
        extents.add(new Extents.Extent(lastWindow, logged.span(), logged.bytes().length));
    }

    private void applyThrough(long window, List<WindowChanges> held) {
        held.stream()
                .filter(changes -> changes.window() > forgottenBefore && changes.window() <= window)
                .forEach(state::apply);
    }
}
