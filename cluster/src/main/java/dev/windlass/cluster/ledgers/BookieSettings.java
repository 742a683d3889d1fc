package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.NodeConfig;
import dev.windlass.cluster.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** How a bookie is set up: small, since it shares its process with the engine, and quick to free space. */
final class BookieSettings {
    /** RocksDB takes most options only from a file. Left to itself it would reserve 80 MB of disk and 32 threads. */
    private static final String INDEX_OPTIONS = """
            [DBOptions]
            create_if_missing=true
            allow_fallocate=false
            max_background_jobs=2
            max_manifest_file_size=1048576
            info_log_level=ERROR_LEVEL
            keep_log_file_num=2
            stats_dump_period_sec=0
            [CFOptions "default"]
            compression=kLZ4Compression
            write_buffer_size=4194304
            max_write_buffer_number=4
            level_compaction_dynamic_level_bytes=true
            [TableOptions/BlockBasedTable "default"]
            block_cache=8388608
            cache_index_and_filter_blocks=true
            filter_policy=rocksdb.BloomFilter:10:false
            """;

    /** For the journal's queue, and again for the write cache. Both lie outside the heap, and follow its size. */
    private static final int BUFFER_MIB = Math.clamp((Runtime.getRuntime().maxMemory() >> 20) / 12, 8, 32);

    private BookieSettings() {}

    /** Also writes the index's options into the store, which must exist. */
    static ServerConfiguration of(NodeConfig config, Path store, long fileMib) throws IOException {
        ServerConfiguration settings = new ServerConfiguration();
        settings.setBookieId(Peers.bookieOf(config.id()).getId());
        settings.setBookiePort(config.self().port(Port.BOOKIE));
        settings.setAllowLoopback(true);
        // A bookie binds the advertised address only if an interface is named. Which one it is does not matter.
        settings.setAdvertisedAddress(config.bindAddress());
        settings.setListeningInterface("default");
        config.tls().ifPresent(tls -> BookieTls.applyTo(settings, tls));

        settings.setServerNumIOThreads(1);
        settings.setNumAddWorkerThreads(0);
        settings.setNumReadWorkerThreads(2);
        settings.setNumHighPriorityWorkerThreads(1);
        settings.setNumLongPollWorkerThreads(0);
        settings.setRequestTimerTickDurationMs(1_000);
        settings.setStatisticsEnabled(false);
        // Otherwise one paused reader holds up the threads that serve all the others.
        settings.setReadWorkerThreadsThrottlingEnabled(false);

        settings.setJournalDirName(store.resolve("journal").toString());
        settings.setJournalFlushWhenQueueEmpty(true);
        settings.setMaxJournalSizeMB(fileMib);
        settings.setMaxBackupJournals(0);
        settings.setProperty("journalPreAllocSizeMB", 2);
        settings.setJournalMaxMemorySizeMb(BUFFER_MIB);
        settings.setJournalWriteBufferSizeKB(256);
        settings.setJournalRemovePagesFromCache(false);

        settings.setLedgerDirNames(new String[] {store.resolve("entries").toString()});
        settings.setEntryLogSizeLimit(fileMib << 20);
        settings.setEntryLogFilePreAllocationEnabled(false);
        settings.setFlushInterval(2_000);
        settings.setReadBufferBytes(64 << 10);
        settings.setWriteBufferBytes(256 << 10);
        settings.setProperty("dbStorage_writeCacheMaxSizeMb", BUFFER_MIB);
        // The operating system caches reads. A cache here would also keep serving a damaged entry after its repair.
        settings.setProperty("dbStorage_readAheadCacheMaxSizeMb", 0);
        settings.setProperty("dbStorage_readAheadCacheBatchSize", 0);
        String indexOptions =
                Files.writeString(store.resolve("index.ini"), INDEX_OPTIONS).toString();
        settings.setEntryLocationRocksdbConf(indexOptions);
        settings.setLedgerMetadataRocksdbConf(indexOptions);

        // LocalBookie starts each collection itself, so these intervals are only a fallback.
        settings.setGcWaitTime(60_000);
        settings.setGcOverreplicatedLedgerWaitTime(0, TimeUnit.SECONDS);
        settings.setVerifyMetadataOnGc(false);
        settings.setMinorCompactionInterval(60);
        settings.setMinorCompactionThreshold(0.5);
        // Only on demand. Raw links share their files with state, which never expires, and are the smaller part of
        // them.
        settings.setMajorCompactionInterval(Integer.MAX_VALUE);
        settings.setMajorCompactionThreshold(0.95);
        // The default, 1,000 entries a second, takes minutes to free one file of small entries.
        settings.setIsThrottleByBytes(true);
        settings.setCompactionRateByBytes(64 << 20);
        return settings;
    }
}
