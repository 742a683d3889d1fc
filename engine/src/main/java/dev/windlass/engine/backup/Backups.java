package dev.windlass.engine.backup;

import dev.windlass.api.LoopContext;
import dev.windlass.api.unstable.BackedUpInput;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Kept;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.CoordinatorCalls;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Origin;
import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.engine.read.LocalCopies;
import dev.windlass.engine.read.Reads;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a backup and of a restore, under the same rules as those of {@link dev.windlass.engine.calls.Engine}. Each is
 * safe to repeat, on any node, so the caller needs to remember nothing across a failure.
 */
public final class Backups {
    private final NodeContext node;
    private final Reads reads;
    private final BackupHolds holds;
    private final AtomicReference<InputPager.Bookmark> bookmark = new AtomicReference<>(InputPager.Bookmark.startOf(0));

    public Backups(NodeContext node, Reads reads, LocalCopies copies) {
        this.node = node;
        this.reads = reads;
        this.holds = new BackupHolds(node, copies);
    }

    /** Describes a window that is published and still kept. */
    public Head head(long window) {
        Commit commit = node.fibers().enter(() -> {
            Commit found = reads.commit(window);
            holds.renew(window);
            return found;
        });
        Commit ofWindow = new Commit(
                window,
                window,
                commit.records(),
                commit.supersteps(),
                commit.totals(),
                commit.dueAt(window, node.settings()),
                commit.closedAt(),
                commit.publishedAt(),
                commit.retryWaitMillis(),
                commit.graceMillis());
        return new Head(
                shape(),
                node.catalog().job().declared(BackedUpInput.class).isEmpty() ? ofWindow : ofWindow.waking(),
                node.fibers().enter(() -> node.view().progress()).clock() == ClockMode.WALL);
    }

    /** Reads one page of a backup: the one at {@link Page#FIRST}, or at a position that another page of that window and partition names. */
    public Page page(long window, int partition, long position) {
        boolean isOrdered = partition == LoopContext.ORDERED_PARTITION;
        if (isOrdered && position >= InputPager.FIRST) {
            node.fibers().enter(() -> {
                holds.renew(window);
                return true;
            });
            return inputAfter(window)
                    .orElseThrow(() -> EngineException.noLongerKept(window))
                    .read(position);
        }
        Page page = pageOfState(window, partition, position);
        return isOrdered && page.next() == Page.END && inputAfter(window).isPresent()
                ? new Page(window, partition, position, InputPager.FIRST, page.rows())
                : page;
    }

    private Optional<InputPager> inputAfter(long window) {
        return node.catalog().job().declared(BackedUpInput.class).stream()
                .map(input -> new InputPager(node, reads, input, window, bookmark))
                .filter(pager -> !pager.isEmpty())
                .findFirst();
    }

    private Page pageOfState(long window, int partition, long position) {
        return node.fibers().enter(() -> {
            holds.renew(window);
            reads.requireOwnersReadable(window, Kept::firstWindow);
            var request = new BackupCalls.ReadPage(node.view().plan().epoch(), partition, window, position);
            return node.router().callOwner(partition, request);
        });
    }

    /** Returns what a backup must have in common with this cluster. */
    public Shape shape() {
        return Shape.of(node.settings(), node.catalog().job());
    }

    /** Returns the shape that a backup would have here, where the job may have gained archives. */
    public Shape shapeOnceRestored(Head head) {
        return head.shape().withGainsOf(node.catalog().job());
    }

    /** Tells whether a restore has begun and not ended, as far as this node has heard. */
    public boolean isRestoring() {
        return node.fibers().enter(() -> node.view().progress()).isRestoring();
    }

    /** Tells whether a restore into this cluster has begun, as far as this node has heard. Once true, it stays true. */
    public boolean hasBegunRestore() {
        Origin origin = node.fibers().enter(() -> node.view().progress()).origin();
        return origin != null && origin.empty();
    }

    /**
     * Returns the window of the backup that this cluster started from, if any. That is settled once a window is published, and until this
     * node has heard of one, it throws.
     */
    public OptionalLong restoredWindow() {
        Progress progress = node.fibers().enter(() -> node.view().progress());
        if (progress.published() < 0) {
            throw EngineException.unavailable("This node has not heard from a coordinator since the first window");
        }
        Origin origin = progress.origin();
        return origin != null && origin.empty() ? OptionalLong.of(origin.window()) : OptionalLong.empty();
    }

    /**
     * Sets the cluster aside for a backup. It must be on the manual clock, and hold nothing but parts of that backup.
     *
     * @param backup any number that tells this backup from others
     */
    public void beginRestore(long backup, Head head) {
        if (!shapeOnceRestored(head).equals(shape())) {
            throw EngineException.cannotRestore(
                    "The backup has " + head.shape().describe() + ", but this cluster has " + shape().describe());
        }
        var request = new BackupCalls.BeginRestore(backup, head.window());
        node.fibers().enter(() -> node.router().callCoordinator(request));
    }

    /** Returns a backup's window, or throws unless its restore is under way at some moment during this call. */
    public long windowBeingRestored(long backup) {
        Progress progress =
                node.fibers().enter(() -> node.router().callCoordinator(new CoordinatorCalls.ReadProgress()));
        if (!progress.comesFrom(backup)) {
            throw EngineException.cannotRestore("No restore of this backup has begun");
        }
        if (!progress.isRestoring()) {
            throw EngineException.cannotRestore("The restore of this backup has finished");
        }
        return Objects.requireNonNull(progress.origin()).window();
    }

    /** Returns the position of the page that a partition needs, or {@link Page#END} once all of them are durable. */
    public long wanted(long backup, int partition) {
        return node.fibers().enter(() -> load(backup, partition, null));
    }

    /**
     * Loads a backup's page into its partition, and returns the position of the page that is {@link #wanted} next. After a failure
     * that is the first page again.
     */
    public long load(long backup, Page page) {
        return node.fibers().enter(() -> load(backup, page.partition(), page));
    }

    /** Publishes the backup's window, if no partition wants a page. */
    public void finishRestore(long backup, Head head) {
        List<Integer> partitions =
                IntStream.range(0, node.settings().partitions()).boxed().toList();
        node.fibers().enter(() -> {
            node.fibers().forEach(partitions, partition -> {
                if (load(backup, partition, null) != Page.END) {
                    throw EngineException.cannotRestore("Partition " + partition + " does not have all its pages");
                }
            });
            var request = new BackupCalls.PublishRestored(backup, head.commit(), head.isLive());
            return node.router().callCoordinator(request);
        });
    }

    private long load(long backup, int partition, @Nullable Page page) {
        if (!node.view()
                .changed()
                .await(() -> node.view().progress().comesFrom(backup), TimeLimits.RESEND_MILLIS / 2)) {
            var progress = node.router().callCoordinator(new CoordinatorCalls.ReadProgress());
            if (!progress.comesFrom(backup)) {
                throw EngineException.cannotRestore("No restore of this backup has begun");
            }
        }
        return node.router()
                .callOwner(partition, new BackupCalls.LoadPage(backup, partition, page))
                .position();
    }
}
