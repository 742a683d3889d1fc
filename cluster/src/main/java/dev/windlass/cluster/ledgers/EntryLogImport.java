package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.RareLog;
import dev.windlass.cluster.disk.DurableFiles;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Moves the entries of a store of format 1 into a {@link LedgerStore}. That format is BookKeeper's own: journals, entry logs, and an
 * index in RocksDB.
 *
 * <p>Journals and logs alike hold each entry behind its length, and an entry has its ledger's id and a checksum. So entries are
 * recognised wherever they lie, and neither the index nor the rest of the layout matters. Each file is deleted once its entries
 * are synced, so the import needs little room and can be interrupted.
 */
final class EntryLogImport {
    private static final int ENTRY_START_BYTES = Integer.BYTES + 2 * Long.BYTES;

    /** Bytes whose header says that they are a ledger's next entry, but whose checksum is wrong. */
    private record Suspect(long position, int length) {}

    private EntryLogImport() {}

    /**
     * Imports an old store. {@code ledgers} are all that the catalog has, and not just this node's, since the store may
     * have {@link Strays}.
     */
    static void run(Path oldStore, Set<Long> ledgers, LedgerStore store) throws IOException, InterruptedException {
        List<Path> files = new ArrayList<>(filesIn(oldStore.resolve("entries/current"), ".log"));
        files.addAll(filesIn(oldStore.resolve("journal/current"), ".txn"));
        RareLog progress = new RareLog(LoggerFactory.getLogger(EntryLogImport.class));
        for (int done = 0; done < files.size(); done++) {
            progress.info("The ledgers are being converted to this release's format. %d files are left"
                    .formatted(files.size() - done));
            copyEntries(files.get(done), ledgers, store);
            store.checkpoint();
            Files.delete(files.get(done));
        }
        DurableFiles.deleteTree(oldStore);
    }

    private static void copyEntries(Path path, Set<Long> ledgers, LedgerStore store) throws IOException {
        try (FileWindow file = new FileWindow(path)) {
            List<Suspect> suspects = new ArrayList<>();
            for (long position = 0; position + ENTRY_START_BYTES <= file.size(); ) {
                ByteBuf start = file.at(position, ENTRY_START_BYTES);
                int length = start.getInt(0);
                long end = position + Integer.BYTES + length;
                if (Records.isBodyLength(length)
                        && end <= file.size()
                        && ledgers.contains(start.getLong(Integer.BYTES))) {
                    ByteBuf entry = file.at(position + Integer.BYTES, length);
                    if (Entries.isIntact(entry)) {
                        store.load(entry);
                        keepDamaged(suspects, position, file, store);
                        position = end;
                        continue;
                    }
                    if (Entries.entryIdOf(entry)
                            == store.ledger(Entries.ledgerIdOf(entry)).lastEntryBefore(Long.MAX_VALUE) + 1) {
                        suspects.add(new Suspect(position + Integer.BYTES, length));
                    }
                }
                position++;
            }
        }
    }

    /**
     * Keeps the damaged entries that lie before a sound one. A crash tears only the end of a file, so these were
     * damaged later, and may have been confirmed. The bookie must not claim that it never had them. A sound copy in a
     * later file takes their place.
     */
    private static void keepDamaged(List<Suspect> suspects, long soundFrom, FileWindow file, LedgerStore store)
            throws IOException {
        for (Suspect suspect : suspects) {
            ByteBuf entry = file.at(suspect.position(), suspect.length());
            long entryId = Entries.entryIdOf(entry);
            if (suspect.position() + suspect.length() <= soundFrom
                    && store.ledger(Entries.ledgerIdOf(entry)).lastEntryBefore(entryId + 1) < entryId) {
                store.load(entry);
            }
        }
        suspects.clear();
    }

    private static List<Path> filesIn(Path directory, String suffix) throws IOException {
        return Files.notExists(directory)
                ? List.of()
                : DurableFiles.list(directory).stream()
                        .filter(file -> file.toString().endsWith(suffix))
                        .toList();
    }
}
