package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.disk.DurableFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.UncleanShutdownDetection;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.replication.ReplicationException;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.bookkeeper.util.DiskChecker;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/** One run of this node's bookie, from opening its files until it is closed or fails. */
final class LocalBookie implements AutoCloseable {
    private static final ByteBufAllocator ALLOCATOR = new BoundedAllocator();

    private final Consumer<ReadFault> onFault;
    private final CheckedStorage storage;
    private final OpenIndexes indexes = new OpenIndexes();
    private long lastCollectionNanos = System.nanoTime();
    private @Nullable GuardedBookie bookie;
    private @Nullable BookieServer server;

    LocalBookie(Consumer<ReadFault> onFault) {
        this.onFault = onFault;
        this.storage = new CheckedStorage(onFault);
    }

    /** Replays the journal and starts to serve. Must be closed also if it fails. */
    GuardedBookie start(NodeConfig config, Path store, Catalog catalog, DiskSpace space)
            throws IOException, InterruptedException {
        DurableFiles.createDirectories(store);
        ServerConfiguration settings = BookieSettings.of(config, store, space.fileMib());
        createLayout(settings);
        JournalFiles.requirePlausible(settings, markOf(settings));
        LedgerDirsManager directories = new LedgerDirsManager(settings, settings.getLedgerDirs(), new NeverFull());
        LiveLedgers live = new LiveLedgers(catalog, config.id(), storage);
        OpenIndexes.requireReadable(
                settings, directories.getAllLedgerDirs().getFirst().toPath());
        indexes.collect(() ->
                storage.initialize(settings, live, directories, directories, NullStatsLogger.INSTANCE, ALLOCATOR));
        storage.setCheckpointSource(CheckpointSource.DEFAULT);
        try {
            bookie = new GuardedBookie(settings, storage, directories, ALLOCATOR, catalog, space, onFault);
            server = new BookieServer(settings, bookie, NullStatsLogger.INSTANCE, ALLOCATOR, new AlwaysChecked());
        } catch (BookieException | KeeperException | ReplicationException | SecurityException e) {
            throw new IOException(e);
        }
        server.start();
        requireHealthy();
        DurableFiles.syncTree(store);
        return bookie;
    }

    void requireHealthy() throws IOException {
        if (storage.failure().isPresent()) {
            throw storage.failure().get();
        }
        if (server == null || !server.isRunning()) {
            throw new IOException("The bookie could not read or write its files");
        }
    }

    /**
     * Starts to free the space of deleted ledgers, unless that was done within the interval. BookKeeper's own timer would not do:
     * it waits one interval longer for each bookie that this process has ever started.
     */
    void collectGarbage(Duration interval, boolean thrifty) {
        if (System.nanoTime() - lastCollectionNanos >= interval.toNanos()) {
            lastCollectionNanos = System.nanoTime();
            storage.forceGC(/* forceMajor= */ thrifty, /* forceMinor= */ true);
        }
    }

    @Override
    public void close() {
        if (server != null) {
            server.shutdown();
        }
        if (bookie != null) {
            bookie.shutdown();
        }
        storage.shutdown();
        indexes.close();
    }

    private static void createLayout(ServerConfiguration settings) throws IOException {
        Path journal =
                BookieImpl.getCurrentDirectory(settings.getJournalDirs()[0]).toPath();
        Path entries =
                BookieImpl.getCurrentDirectory(settings.getLedgerDirs()[0]).toPath();
        DurableFiles.createDirectories(journal);
        DurableFiles.createDirectories(entries);
        // Without this mark of where to replay the journal from, BookKeeper logs an error and assumes the start.
        Path mark = markOf(settings);
        if (Files.notExists(mark)) {
            Files.write(mark, new byte[2 * Long.BYTES]);
        }
    }

    private static Path markOf(ServerConfiguration settings) {
        return BookieImpl.getCurrentDirectory(settings.getLedgerDirs()[0])
                .toPath()
                .resolve("lastMark");
    }

    /** {@link DiskSpace} decides when the disk is full. */
    private static final class NeverFull extends DiskChecker {
        NeverFull() {
            super(0.99f, 0.99f);
        }

        @Override
        public float checkDir(File directory) {
            return 0;
        }

        @Override
        public float getTotalDiskUsage(List<File> directories) {
            return 0;
        }
    }

    /** Every start checks every copy, so how the last run ended does not matter. */
    private static final class AlwaysChecked implements UncleanShutdownDetection {
        @Override
        public void registerStartUp() {}

        @Override
        public void registerCleanShutdown() {}

        @Override
        public boolean lastShutdownWasUnclean() {
            return true;
        }
    }

    /** BookKeeper allocates whatever length it finds on disk. A damaged one must fail a read, and not the process. */
    private static final class BoundedAllocator extends PooledByteBufAllocator {
        private static final int MAX_BUFFER_BYTES = 32 << 20;

        BoundedAllocator() {
            super(true, 1, 1, defaultPageSize(), defaultMaxOrder(), 0, 0, false);
        }

        @Override
        protected ByteBuf newDirectBuffer(int bytes, int maxBytes) {
            if (bytes > MAX_BUFFER_BYTES) {
                throw new IllegalArgumentException("No entry has " + bytes + " bytes");
            }
            return super.newDirectBuffer(bytes, maxBytes);
        }
    }
}
