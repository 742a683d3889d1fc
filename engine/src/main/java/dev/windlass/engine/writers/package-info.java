/**
 * Named writers and holds: senders that say how far they have come, so that no window closes past the earliest of their marks.
 *
 * <p>A node's {@link dev.windlass.engine.writers.WriterRelay} takes their calls to the coordinator, whose {@link
 * dev.windlass.engine.writers.Writers} state the rules.
 */
package dev.windlass.engine.writers;
