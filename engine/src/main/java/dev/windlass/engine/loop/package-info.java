/**
 * Runs a job's loops over the partitions of one node.
 *
 * <p>Nothing here waits, and nothing here knows of other nodes. A driver runs a superstep of a {@link
 * dev.windlass.engine.loop.Lockstep}, carries its {@link dev.windlass.engine.loop.Mail} to the other nodes, and hands
 * back the global {@link dev.windlass.engine.loop.Tally}.
 */
package dev.windlass.engine.loop;
