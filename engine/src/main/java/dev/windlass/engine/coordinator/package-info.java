/**
 * Assigns partitions, closes windows and commits them. It carries no data and takes no part in supersteps.
 *
 * <p>Every decision is a change to one stored {@link dev.windlass.engine.coordinator.Control} record, made by compare
 * and set, and announced only afterwards. So decisions have one order, and a deposed coordinator can make none.
 */
package dev.windlass.engine.coordinator;
