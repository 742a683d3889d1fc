/**
 * Does what the coordinator directs: restores partitions, runs windows over them, and makes their changes durable.
 *
 * <p>The {@code Worker} lasts as long as the process, a {@code Partition} as long as the process owns it, an
 * {@code Attempt} for one plan, and a {@code BatchRun} for one batch of windows.
 */
package dev.windlass.engine.worker;
