package dev.windlass.engine.backup;

import dev.windlass.engine.platform.Network;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.wire.Message;
import dev.windlass.engine.wire.Request;
import org.jspecify.annotations.Nullable;

/** The requests of a backup and of a restore. */
public final class BackupCalls {
    private BackupCalls() {}

    /**
     * Asks a partition's owner for a page.
     *
     * @param epoch one in which, or before which, the window was published
     */
    public record ReadPage(long epoch, int partition, long window, long position) implements Request<Page> {
        @Override
        public Network.Lane lane() {
            return Network.Lane.BULK;
        }
    }

    /** Tells every node that a window is being backed up. */
    public record HoldWindow(long window, long millis) implements Message {}

    /** Answered by the coordinator once the cluster is known to be empty, and is set aside for that backup. */
    public record BeginRestore(long backup, long window) implements Request<Request.Done> {}

    /**
     * Asks a partition's owner which page it needs, after handing it one, if any. The owner ignores any page but the
     * one that it needs.
     */
    public record LoadPage(
            long backup, int partition, @Nullable Page page) implements Request<Wanted> {
        @Override
        public Network.Lane lane() {
            return Network.Lane.BULK;
        }
    }

    /** The position of the page that a partition needs, or {@link Page#END} once all are durable. */
    public record Wanted(long position) {}

    /** Tells the coordinator that every partition has stored its pages. */
    public record PublishRestored(long backup, Commit commit, boolean wasLive) implements Request<Request.Done> {}
}
