package dev.windlass.cluster.ledgers;

import java.io.IOException;

/** An entry's bytes are wrong or gone. Any other failure to read it may pass, and proves nothing about them. */
final class DamagedEntryException extends IOException {
    DamagedEntryException(long ledgerId, long entryId) {
        super("Entry " + entryId + " of ledger " + ledgerId + " is damaged");
    }
}
