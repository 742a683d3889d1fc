package dev.windlass.cluster.ledgers;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.windlass.cluster.ledgers.Records.Head;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger's file holds, as found from the heads of its records.
 *
 * <p>An entry that a crash has torn was never confirmed, and is left out: if two bookies could neither read it nor say
 * that they lack it, nobody could seal its ledger. An entry that a {@linkplain Records#SYNCED note in the file} shows
 * to have been synced is never reported as absent, whatever has become of its bytes or its head.
 */
final class LedgerScan {
    private static final int SECTOR_BYTES = 4 << 10;

    private final LedgerIndex index = new LedgerIndex();

    /** The entries that no {@link Records#SYNCED} note in the file has covered so far. */
    private final List<Head> unproven = new ArrayList<>();

    /** The stretches in which no record could be found. */
    private final RangeSet<Long> gaps = TreeRangeSet.create();

    private long highestIdInDoubt = -1;
    private boolean fenced;
    private long end;
    private @Nullable IOException error;

    private LedgerScan() {}

    /** Finds all that can be read, and throws only if the file cannot be opened. */
    static LedgerScan of(Path path) throws IOException {
        LedgerScan scan = new LedgerScan();
        try (FileWindow file = new FileWindow(path)) {
            scan.readHeads(file);
            scan.checkUnproven(file);
        } catch (NoSuchFileException _) {
            // The ledger has no record yet, or has lost them all.
        }
        return scan;
    }

    LedgerIndex index() {
        return index;
    }

    boolean isFenced() {
        return fenced;
    }

    /**
     * Returns a position at which new records can safely go. It lies within no record, not even one that is cut short
     * or has a damaged header.
     */
    long end() {
        return end;
    }

    /**
     * Tells whether an entry that is not in the index may have been synced, and have had its record's header damaged
     * since.
     */
    boolean mayHaveLost(long entryId) {
        return entryId >= 0 && entryId <= highestIdInDoubt;
    }

    /** Returns why a part of the file has been passed over, if one has. Nothing is then known to be absent. */
    Optional<IOException> error() {
        return Optional.ofNullable(error);
    }

    private void readHeads(FileWindow file) {
        long position = 0;
        long leap = SECTOR_BYTES;
        while (Records.fitsAt(file, position)) {
            try {
                Optional<Head> head = Records.headAt(file, position);
                if (head.isPresent()) {
                    gaps.add(Range.closedOpen(end, position));
                    take(head.get());
                    end = head.get().end();
                }
                position = head.isPresent() ? end : Records.nextTryAfter(file, position);
                leap = SECTOR_BYTES;
            } catch (IOException e) {
                // Skip ahead by ever larger steps, since a disk can take seconds to fail a read.
                error = e;
                position += leap;
                leap *= 2;
            }
        }
        if (end < file.size() || error != null) {
            // Leave a gap of the largest record's size. New bytes right after a torn header might happen to complete
            // it, and its length would then hide them.
            end = Math.max(end, file.size()) + Records.MAX_BYTES;
        }
    }

    private void take(Head head) {
        if (head.entryId() == Records.FENCED) {
            fenced = true;
        } else if (head.entryId() == Records.SYNCED) {
            Predicate<Head> covered = entry -> entry.bodyPosition() > head.from() && entry.end() <= head.to();
            unproven.stream().filter(covered).forEach(this::add);
            unproven.removeIf(covered);
            if (gaps.intersects(Range.closedOpen(head.from(), head.to()))) {
                highestIdInDoubt = Math.max(highestIdInDoubt, head.highestId());
            }
        } else {
            unproven.add(head);
        }
    }

    private void checkUnproven(FileWindow file) {
        for (Head entry : unproven) {
            try {
                entry.intactEntry(file).ifPresent(_ -> add(entry));
            } catch (IOException e) {
                error = e;
            }
        }
        unproven.clear();
    }

    private void add(Head entry) {
        index.add(entry.entryId(), entry.bodyPosition(), entry.bodyBytes());
    }
}
