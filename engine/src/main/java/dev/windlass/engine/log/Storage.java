package dev.windlass.engine.log;

import dev.windlass.engine.Limit;
import dev.windlass.engine.Tuning;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.memory.MemoryAccount;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Metadata;

/**
 * What journals are kept on.
 *
 * @param readBytes about how much of a journal is read at once
 */
public record Storage(
        Fibers fibers, Metadata metadata, Ledgers ledgers, MemoryAccount memory, Tuning tuning, long readBytes) {
    /** Returns the size at which a journal moves on to a new ledger. */
    long segmentBytes() {
        return tuning.segmentBytes();
    }

    int entryBytes() {
        return tuning.limit(Limit.LEDGER_ENTRY_BYTES);
    }
}
