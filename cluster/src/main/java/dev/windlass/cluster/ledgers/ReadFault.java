package dev.windlass.cluster.ledgers;

/**
 * An entry that this node's bookie should hold and could not read.
 *
 * @param damaged whether its bytes are known to be wrong or gone
 * @param cause what the read met
 */
record ReadFault(long ledgerId, long entryId, boolean damaged, String cause) {}
