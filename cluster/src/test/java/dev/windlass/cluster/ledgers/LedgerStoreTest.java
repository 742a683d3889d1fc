package dev.windlass.cluster.ledgers;

import static dev.windlass.cluster.ledgers.Samples.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.cluster.disk.DurableFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.bookkeeper.bookie.Bookie.NoEntryException;
import org.apache.bookkeeper.bookie.Bookie.NoLedgerException;
import org.apache.bookkeeper.bookie.BookieException.LedgerFencedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LedgerStoreTest {
    private static final long LEDGER = 0x0123_4567_89ab_cdefL;
    private static final int SMALL = 300;
    private static final int LARGE = LedgerStore.MIN_DIRECT_BYTES;

    @TempDir
    private Path directory;

    private record Sent(long ledgerId, long entryId, int dataBytes) {
        ByteBuf entry() {
            return stored(ledgerId, entryId, dataBytes);
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("windlass.seeds", 40));
    }

    @Test
    void aCopyThatIsBeingFreedNeitherShowsNorTakesAnEntry() throws Exception {
        try (LedgerStore store = open()) {
            Sent first = new Sent(LEDGER, 0, SMALL);
            Futures.await(store.restore(first.entry()));

            store.ledger(LEDGER).setWithdrawn(true);
            assertThatThrownBy(() -> store.read(LEDGER, 0)).isInstanceOf(NoEntryException.class);
            assertThatThrownBy(() -> store.restore(stored(LEDGER, 1, SMALL))).hasMessageContaining("being freed");
            assertThat(store.refusesRestoresFor(Duration.ZERO)).isFalse();

            store.ledger(LEDGER).setWithdrawn(false);
            assertHoldsOrDenies(store, first, /* mustHold= */ true);
        }
    }

    /** The power also fails during checkpoints, and during the replay after the last cut. */
    @ParameterizedTest
    @MethodSource("seeds")
    void powerCutsLoseNothingConfirmedAndLeaveNothingUnreadable(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        PowerCuts device = new PowerCuts(directory);
        List<Sent> sent = new ArrayList<>();
        Set<Sent> confirmed = ConcurrentHashMap.newKeySet();
        Set<Long> fenced = new HashSet<>();

        for (int run = 0; run < 6; run++) {
            device.failAfter(random.nextInt(40));
            try (LedgerStore store = new LedgerStore(directory, device)) {
                store.recover();
                for (Sent entry : sent) {
                    assertHoldsOrDenies(store, entry, confirmed.contains(entry));
                }
                for (long ledgerId : fenced) {
                    assertRefusesWriter(store, ledgerId);
                }
                writeUntilFailure(store, random, sent, confirmed, fenced);
            } catch (IOException e) {
                assertThat(e).hasStackTraceContaining("The power is off");
            }
            device.cut(random);
        }

        try (LedgerStore store = open()) {
            for (Sent entry : sent) {
                assertHoldsOrDenies(store, entry, confirmed.contains(entry));
            }
        }
    }

    @Test
    void aFlippedBitCostsOnlyTheRecordThatItIsIn() throws Exception {
        List<Sent> entries =
                LongStream.range(0, 3).mapToObj(id -> new Sent(LEDGER, id, 20)).toList();
        try (LedgerStore store = open()) {
            for (Sent entry : entries) {
                store.restore(entry.entry()).join();
            }
            store.checkpoint();
        }
        byte[] whole = Files.readAllBytes(fileOf(LEDGER));
        int recordBytes = Records.PREFIX_BYTES + entries.getFirst().entry().readableBytes();

        for (int position = 0; position < whole.length; position++) {
            byte[] damaged = whole.clone();
            damaged[position] ^= (byte) (1 << position % Byte.SIZE);
            Files.write(fileOf(LEDGER), damaged);
            try (LedgerStore store = open()) {
                for (Sent entry : entries) {
                    if (entry.entryId() == position / recordBytes) {
                        assertThatThrownBy(() -> store.read(LEDGER, entry.entryId()))
                                .isInstanceOf(DamagedEntryException.class);
                    } else {
                        assertHoldsOrDenies(store, entry, true);
                    }
                }
                assertThatThrownBy(() -> store.read(LEDGER, entries.size())).isInstanceOf(NoEntryException.class);
            }
        }
    }

    /** Once in 256 times, the next record begins with the very byte that a torn head lacks. */
    @Test
    void aTornHeadIsNotCompletedByTheNextRecord() throws Exception {
        int keptBytes = Records.PREFIX_BYTES + Records.MIN_BODY_BYTES - 1;
        Sent torn = new Sent(LEDGER, 0, 2 * LARGE);
        try (LedgerStore store = open()) {
            store.restore(torn.entry()).join();
        }
        byte[] whole = Files.readAllBytes(fileOf(LEDGER));
        Files.write(fileOf(LEDGER), Arrays.copyOf(whole, keptBytes));
        Sent next = LongStream.range(1, Long.MAX_VALUE)
                .mapToObj(id -> new Sent(LEDGER, id, LARGE))
                .filter(entry -> Records.prefix(keptBytes, entry.entry()).get(0) == whole[keptBytes])
                .findFirst()
                .orElseThrow();

        try (LedgerStore store = open()) {
            store.restore(next.entry()).join();
        }

        try (LedgerStore store = open()) {
            assertHoldsOrDenies(store, next, true);
            assertThatThrownBy(() -> store.read(LEDGER, torn.entryId())).isInstanceOf(NoEntryException.class);
        }
    }

    /** The system may drop the bytes of a failed sync, and report success for the next. */
    @Test
    void afterOneFailedSyncNothingIsConfirmedAndTheJournalIsKept() throws Exception {
        Sent confirmed = new Sent(LEDGER, 0, SMALL);
        AtomicBoolean failed = new AtomicBoolean();
        try (LedgerStore store = new LedgerStore(directory, path -> {
            if (path.equals(fileOf(LEDGER)) && !failed.getAndSet(true)) {
                throw new IOException("Input/output error");
            }
        })) {
            store.restore(confirmed.entry()).join();
            assertThatIOException().isThrownBy(store::checkpoint);

            assertThatIOException().isThrownBy(() -> store.restore(stored(LEDGER + 1, 0, SMALL)));
            assertThatIOException().isThrownBy(() -> store.fence(LEDGER));
            assertThatIOException().isThrownBy(store::requireHealthy);
        }
        Files.write(fileOf(LEDGER), new byte[(int) Files.size(fileOf(LEDGER))]);

        try (LedgerStore store = open()) {
            assertHoldsOrDenies(store, confirmed, true);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aCheckpointOfManyLedgersLeavesNoMoreFilesOpenThanTheLimit() throws Exception {
        try (LedgerStore store = open()) {
            for (long ledgerId = 2; ledgerId < 3 * LedgerStore.MAX_OPEN_FILES; ledgerId++) {
                store.load(stored(ledgerId, 0, SMALL));
            }

            store.checkpoint();

            assertThat(openFiles()).isBetween(1L, (long) LedgerStore.MAX_OPEN_FILES);
        }
    }

    @Test
    void aLargeEntryIsWrittenOnceAndSmallOnesShareASync() throws Exception {
        Set<Path> synced = ConcurrentHashMap.newKeySet();
        try (LedgerStore store = new LedgerStore(directory, synced::add)) {
            store.restore(stored(LEDGER, 0, LARGE)).join();
            assertThat(store.journalBytes()).isZero();

            for (long ledgerId = 2; ledgerId < 10; ledgerId++) {
                store.restore(stored(ledgerId, 0, SMALL)).join();
            }
            assertThat(synced).containsExactlyInAnyOrder(directory, fileOf(LEDGER), directory.resolve("1.journal"));

            store.checkpoint();
            assertThat(DurableFiles.list(directory))
                    .hasSize(10)
                    .contains(directory.resolve("1.ends"))
                    .allMatch(synced::contains);
        }
    }

    @Test
    void whileTheDiskIsBehindOnlyMuchLargerEntriesGetASyncOfTheirOwn() throws Exception {
        CompletableFuture<Void> diskIsFree = new CompletableFuture<>();
        Set<Path> synced = ConcurrentHashMap.newKeySet();
        try (LedgerStore store = new LedgerStore(directory, path -> {
            diskIsFree.join();
            synced.add(path);
        })) {
            List<CompletableFuture<Void>> confirmations = new ArrayList<>();
            try {
                for (long ledgerId = 2; ledgerId < 30; ledgerId++) {
                    confirmations.add(store.restore(stored(ledgerId, 0, LARGE)));
                }
                confirmations.add(store.restore(stored(LEDGER, 0, 3 * LARGE)));
                assertThat(confirmations).noneMatch(CompletableFuture::isDone);
            } finally {
                diskIsFree.complete(null);
            }
            confirmations.forEach(CompletableFuture::join);

            assertThat(synced)
                    .containsExactlyInAnyOrder(directory, fileOf(2), fileOf(LEDGER), directory.resolve("1.journal"));
        }
    }

    @Test
    void ledgersThatHaveLostTheirPlaceInMemoryGoOnAsBefore() throws Exception {
        try (LedgerStore store = open()) {
            store.fence(LEDGER).join();
            for (long entryId = 0; entryId < 2; entryId++) {
                for (long ledgerId = 2; ledgerId < 700; ledgerId++) {
                    store.append(store.ledger(ledgerId), stored(ledgerId, entryId, SMALL), Runnable::run)
                            .join();
                }
            }

            for (long ledgerId = 2; ledgerId < 700; ledgerId++) {
                assertHoldsOrDenies(store, new Sent(ledgerId, 0, SMALL), true);
                assertHoldsOrDenies(store, new Sent(ledgerId, 1, SMALL), true);
            }
            assertRefusesWriter(store, LEDGER);
        }
    }

    @Test
    void aWriterThatWasAdmittedBeforeADeletionIsRefused() throws Exception {
        try (LedgerStore store = open()) {
            StoredLedger admitted = store.ledger(LEDGER);
            store.append(admitted, stored(LEDGER, 0, SMALL), Runnable::run).join();

            store.delete(LEDGER);

            assertThatThrownBy(() -> store.append(admitted, stored(LEDGER, 1, SMALL), Runnable::run))
                    .isInstanceOf(LedgerFencedException.class);
            store.checkpoint();
            assertThat(directory).isEmptyDirectory();
        }
    }

    /** The ledger that takes the probes of a bookie is in no catalog, so it is deleted again and again. */
    @Test
    void aCopyThatMeetsADeletionIsConfirmedAndLeavesNoFile() throws Exception {
        try (LedgerStore store = open()) {
            store.ledger(LEDGER).delete();

            store.restore(stored(LEDGER, 0, SMALL)).join();
            store.restore(stored(LEDGER, 1, LARGE)).join();

            store.checkpoint();
            assertThat(directory).isEmptyDirectory();
        }
    }

    /** Real stores of each release are opened by {@code StoredFormatsIT}. */
    @Test
    void anImportPassesOverDamageAndGarbageAndCanBeInterrupted(@TempDir Path oldStore) throws Exception {
        List<Sent> kept = LongStream.range(0, 6)
                .mapToObj(id -> new Sent(LEDGER, id, id % 2 == 0 ? SMALL : LARGE))
                .toList();
        List<String> names = List.of("entries/current/0.log", "entries/current/a.log", "journal/current/1f.txn");
        for (int file = 0; file < names.size(); file++) {
            ByteBuf bytes = Unpooled.buffer().writeZero(1_024);
            ByteBuf torn = stored(LEDGER, 9, LARGE).capacity(100);
            bytes.writeInt(LARGE).writeBytes(torn);
            for (Sent entry : List.of(kept.get(2 * file), new Sent(7, file, SMALL), kept.get(2 * file + 1))) {
                bytes.writeInt(entry.entry().readableBytes()).writeBytes(entry.entry());
            }
            Files.createDirectories(oldStore.resolve(names.get(file)).getParent());
            Files.write(oldStore.resolve(names.get(file)), ByteBufUtil.getBytes(bytes));
        }

        PowerCuts device = new PowerCuts(directory);
        for (int syncs = 0; Files.exists(oldStore); syncs++) {
            device.failAfter(syncs);
            try (LedgerStore store = new LedgerStore(directory, device)) {
                store.recover();
                EntryLogImport.run(oldStore, Set.of(LEDGER), store);
            } catch (IOException e) {
                assertThat(e).hasStackTraceContaining("The power is off");
            }
            device.cut(new SplittableRandom(syncs));
        }

        try (LedgerStore store = open()) {
            for (Sent entry : kept) {
                assertHoldsOrDenies(store, entry, true);
            }
            assertThat(store.ledgerIds()).containsExactly(LEDGER);
            assertThat(store.lastEntryBefore(LEDGER, Long.MAX_VALUE)).isEqualTo(5);
        }
    }

    @Test
    void anImportDoesNotDenyALastEntryThatWasDamagedAfterItWasWritten(@TempDir Path oldStore) throws Exception {
        ByteBuf damaged = stored(LEDGER, 1, SMALL);
        damaged.setByte(40, damaged.getByte(40) ^ 1);
        ByteBuf torn = stored(7, 1, SMALL).setZero(40, 8);
        ByteBuf bytes = Unpooled.buffer();
        for (ByteBuf entry : List.of(stored(LEDGER, 0, SMALL), damaged, stored(7, 0, SMALL), torn)) {
            bytes.writeInt(entry.readableBytes()).writeBytes(entry);
        }
        Files.write(
                Files.createDirectories(oldStore.resolve("journal/current")).resolve("1.txn"),
                ByteBufUtil.getBytes(bytes));

        try (LedgerStore store = open()) {
            EntryLogImport.run(oldStore, Set.of(LEDGER, 7L), store);
        }

        try (LedgerStore store = open()) {
            assertThatThrownBy(() -> store.read(LEDGER, 1)).isInstanceOf(DamagedEntryException.class);
            assertThat(store.lastEntryBefore(7, Long.MAX_VALUE)).isZero();
        }
    }

    /** Without a note that it was synced, the file alone could not tell this from an entry that a crash has torn. */
    @Test
    void anEntryThatThisRunHasTakenIsNeverDeniedThoughTheFileHasLostIt() throws Exception {
        try (LedgerStore store = open()) {
            for (long entryId = 0; entryId < 3; entryId++) {
                store.append(store.ledger(LEDGER), stored(LEDGER, entryId, LARGE), Runnable::run)
                        .join();
            }
            store.release(LEDGER);
            byte[] bytes = Files.readAllBytes(fileOf(LEDGER));
            Arrays.fill(bytes, bytes.length / 3, 2 * bytes.length / 3, (byte) 0);
            Files.write(fileOf(LEDGER), bytes);

            assertThat(store.lastEntryBefore(LEDGER, Long.MAX_VALUE)).isEqualTo(2);
            assertThatThrownBy(() -> store.read(LEDGER, 1)).isInstanceOf(DamagedEntryException.class);
            assertThatThrownBy(() -> store.read(LEDGER, 3)).isInstanceOf(NoEntryException.class);
        }
    }

    private static void writeUntilFailure(
            LedgerStore store, SplittableRandom random, List<Sent> sent, Set<Sent> confirmed, Set<Long> fenced)
            throws IOException, InterruptedException {
        while (true) {
            long ledgerId = LEDGER + random.nextInt(5);
            switch (random.nextInt(12)) {
                case 0 -> store.checkpoint();
                case 1 -> {
                    Futures.await(store.fence(ledgerId));
                    fenced.add(ledgerId);
                }
                default -> {
                    Sent entry =
                            new Sent(ledgerId, sent.size(), random.nextInt(random.nextBoolean() ? SMALL : 2 * LARGE));
                    sent.add(entry);
                    CompletableFuture<Void> noted = store.restore(entry.entry()).thenRun(() -> confirmed.add(entry));
                    if (random.nextInt(3) == 0) {
                        Futures.await(noted);
                    }
                }
            }
        }
    }

    private static void assertHoldsOrDenies(LedgerStore store, Sent entry, boolean mustHold) throws IOException {
        try {
            ByteBuf read = store.read(entry.ledgerId(), entry.entryId());
            assertThat(read).isEqualTo(entry.entry());
            read.release();
        } catch (NoEntryException | NoLedgerException _) {
            assertThat(mustHold).as("%s was confirmed, and is gone", entry).isFalse();
        }
    }

    private static void assertRefusesWriter(LedgerStore store, long ledgerId) {
        assertThatThrownBy(() -> store.append(store.ledger(ledgerId), stored(ledgerId, 0, SMALL), Runnable::run))
                .isInstanceOf(LedgerFencedException.class);
    }

    private LedgerStore open() throws IOException, InterruptedException {
        LedgerStore store = new LedgerStore(directory, _ -> {});
        store.recover();
        return store;
    }

    private long openFiles() throws IOException {
        long count = 0;
        for (Path descriptor : DurableFiles.list(Path.of("/proc/self/fd"))) {
            try {
                count += Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath()) ? 1 : 0;
            } catch (NoSuchFileException _) {
                // The descriptor has been closed since it was listed.
            }
        }
        return count;
    }

    private Path fileOf(long ledgerId) {
        return directory.resolve(ledgerId + ".ledger");
    }
}
