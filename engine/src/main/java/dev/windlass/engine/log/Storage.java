package dev.windlass.engine.log;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.platform.Ledgers;
import dev.windlass.engine.platform.Metadata;

/**
 * What journals are kept on.
 *
 * @param segmentBytes the size at which a journal moves on to a new ledger
 * @param readBytes about how much of a journal is read at once
 */
public record Storage(Fibers fibers, Metadata metadata, Ledgers ledgers, long segmentBytes, long readBytes) {}
