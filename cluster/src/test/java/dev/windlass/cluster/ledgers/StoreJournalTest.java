package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.stored;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests how a store makes entries durable when several arrive together. */
@Timeout(120)
class StoreJournalTest {
    private static final int MEDIUM = StoreJournal.MIN_UNCOPIED_BYTES;

    private final Queue<Runnable> afterBurst = new ArrayDeque<>();

    @TempDir
    private Path directory;

    @Test
    void entriesOfOneLedgerAreWrittenOnceAndThoseOfSeveralShareASync() throws Exception {
        Set<Path> synced = ConcurrentHashMap.newKeySet();
        try (LedgerStore store = new LedgerStore(directory, synced::add)) {
            burst(store, stored(2, 0, MEDIUM), stored(2, 1, MEDIUM)).join();
            assertThat(store.journalBytes()).isZero();
            assertThat(synced).containsExactlyInAnyOrder(directory, directory.resolve("2.ledger"));

            synced.clear();
            burst(store, stored(2, 2, MEDIUM), stored(3, 0, MEDIUM), stored(2, 3, MEDIUM))
                    .join();
            assertThat(synced).containsExactlyInAnyOrder(directory, directory.resolve("1.journal"));
        }
    }

    @Test
    void theReceivingThreadMakesTheSyncsOnlyWhileTheyAreQuick() throws Exception {
        Queue<Thread> syncers = new ConcurrentLinkedQueue<>();
        CompletableFuture<Void> slowsDown = new CompletableFuture<>();
        try (LedgerStore store = new LedgerStore(directory, _ -> {
            syncers.add(Thread.currentThread());
            for (long end = System.nanoTime() + 20_000_000; slowsDown.isDone() && System.nanoTime() < end; ) {
                LockSupport.parkNanos(1_000_000);
            }
        })) {
            long entryId = 0;
            while (!syncers.contains(Thread.currentThread())) {
                burst(store, stored(2, entryId++, MEDIUM)).join();
            }
            slowsDown.complete(null);
            burst(store, stored(2, entryId++, MEDIUM)).join();

            syncers.clear();
            burst(store, stored(2, entryId, MEDIUM)).join();
            assertThat(syncers).isNotEmpty().doesNotContain(Thread.currentThread());
        }
    }

    @ParameterizedTest
    @MethodSource("dev.windlass.cluster.ledgers.LedgerStoreTest#seeds")
    void powerCutsLoseNoBurstThatWasConfirmed(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        PowerCuts device = new PowerCuts(directory);
        Queue<ByteBuf> confirmed = new ConcurrentLinkedQueue<>();
        long entryId = 0;
        for (int run = 0; run < 4; run++) {
            device.failAfter(Integer.MAX_VALUE);
            try (LedgerStore store = new LedgerStore(directory, device)) {
                store.recover();
                for (ByteBuf entry : confirmed) {
                    ByteBuf read = store.read(Entries.ledgerIdOf(entry), Entries.entryIdOf(entry));
                    assertThat(read).isEqualTo(entry);
                    read.release();
                }
                device.failAfter(random.nextInt(60));
                while (true) {
                    ByteBuf[] entries = new ByteBuf[1 + random.nextInt(2)];
                    for (int place = 0; place < entries.length; place++) {
                        entries[place] = stored(2 + random.nextInt(3), entryId++, random.nextInt(3 * MEDIUM));
                    }
                    var noted = burst(store, entries).thenRun(() -> confirmed.addAll(List.of(entries)));
                    if (random.nextInt(4) > 0) {
                        Futures.await(noted);
                    }
                    if (random.nextInt(20) == 0) {
                        store.checkpoint();
                    }
                }
            } catch (IOException e) {
                assertThat(e).hasStackTraceContaining("The power is off");
            }
            afterBurst.clear();
            device.cut(random);
        }
    }

    private CompletableFuture<Void> burst(LedgerStore store, ByteBuf... entries) throws Exception {
        List<CompletableFuture<Void>> durable = new ArrayList<>();
        for (ByteBuf entry : entries) {
            durable.add(store.append(store.ledger(Entries.ledgerIdOf(entry)), entry, afterBurst::add));
        }
        while (!afterBurst.isEmpty()) {
            afterBurst.remove().run();
        }
        return CompletableFuture.allOf(durable.toArray(CompletableFuture<?>[]::new));
    }
}
