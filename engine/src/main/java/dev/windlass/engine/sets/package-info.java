/**
 * The sorted runs behind {@link dev.windlass.api.Sets}.
 *
 * <p>Each pass sorts what it adds into a {@link dev.windlass.engine.sets.Run} of packed blocks, which the journal gets as they are.
 * Every copy of the partition {@linkplain dev.windlass.engine.sets.Merge merges} its runs by itself. Two entries for one value become
 * one, with the earlier first time and the later last. That gives the same in any order and however often it is done, so copies need
 * not agree on their runs, and a run that is taken in twice does no harm.
 */
package dev.windlass.engine.sets;
