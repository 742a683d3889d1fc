/**
 * The engine's ledgers, on an embedded BookKeeper.
 *
 * <p>{@link dev.windlass.cluster.ledgers.BookKeeperLedgers} joins four parts. The catalog says in ZooKeeper where each
 * ledger's copies are. The client writes and reads them. The bookie stores this node's copies. The repairer checks
 * those, and replaces copies that are lost.
 */
package dev.windlass.cluster.ledgers;
