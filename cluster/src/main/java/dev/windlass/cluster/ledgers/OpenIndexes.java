package dev.windlass.cluster.ledgers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.bookkeeper.bookie.storage.ldb.EntryLocationIndex;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorage;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorageFactory;
import org.apache.bookkeeper.bookie.storage.ldb.KeyValueStorageRocksDB;
import org.apache.bookkeeper.bookie.storage.ldb.LedgerMetadataIndex;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The RocksDB indexes that one run of a bookie has opened. BookKeeper forgets them if it fails part-way through opening or
 * closing a store, and their locks would then keep this process out of that path for good.
 */
final class OpenIndexes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OpenIndexes.class);
    private static final ScopedValue<OpenIndexes> OPENING = ScopedValue.newInstance();
    private static final KeyValueStorageFactory FACTORY = (base, name, type, settings) -> {
        KeyValueStorage index = new KeyValueStorageRocksDB(base, name, type, settings);
        OPENING.get().indexes.add(index);
        return index;
    };

    static {
        // BookKeeper's storage takes its factory from this field, and offers no other way to pass one.
        try {
            FieldUtils.writeStaticField(KeyValueStorageRocksDB.class, "factory", FACTORY, true);
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's index factory cannot be replaced", e);
        }
    }

    private final Queue<KeyValueStorage> indexes = new ConcurrentLinkedQueue<>();

    interface Opening {
        void run() throws IOException;
    }

    /** Opens a store's indexes alone, and closes them. A whole store that failed on them would also leak its caches. */
    static void requireReadable(ServerConfiguration settings, Path directory) throws IOException {
        try (OpenIndexes trial = new OpenIndexes()) {
            trial.collect(() -> {
                new LedgerMetadataIndex(settings, FACTORY, directory.toString(), NullStatsLogger.INSTANCE).close();
                new EntryLocationIndex(settings, FACTORY, directory.toString(), NullStatsLogger.INSTANCE).close();
            });
        }
    }

    /** Takes charge of every index that is opened during a call, whether or not the call succeeds. */
    void collect(Opening opening) throws IOException {
        ScopedValue.where(OPENING, this).call(() -> {
            opening.run();
            return this;
        });
    }

    /** Closing an index twice does no harm. */
    @Override
    public void close() {
        while (!indexes.isEmpty()) {
            try {
                indexes.remove().close();
            } catch (IOException e) {
                LOG.warn("An index could not be closed: {}", e.getMessage());
            }
        }
    }

    /** Tells whether a failure comes from damage in an index, and so will not pass. */
    static boolean isCorruption(Exception failure) {
        RocksDBException cause = ExceptionUtils.throwableOfType(failure, RocksDBException.class);
        return cause != null && cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption;
    }
}
