/**
 * Assigns partitions, closes windows and commits them. It carries no data and takes no part in supersteps.
 *
 * <p>Every decision is a change to one stored {@link dev.windlass.engine.coordinator.Control} record, made by compare
 * and set, and announced only afterwards. So decisions have one order, and a deposed coordinator can make none.
 *
 * <p>The {@code Election} starts a {@code Coordinator}. The {@code Roster} keeps the nodes' reports and health, which
 * {@code SilenceLimit} and {@code NodeComparison} help to judge. From them {@code WallClosing} closes windows, the {@code Planner}
 * makes plans and the {@code Committer} commits. The {@code DirectiveSender} announces the outcome, and the handlers answer calls.
 */
package dev.windlass.engine.coordinator;
