/**
 * What a job's author sees.
 *
 * <p>A {@link dev.windlass.api.Job} describes a {@link dev.windlass.api.Dataflow}: a source, transformations, a window,
 * and {@link dev.windlass.api.Loop loops} that run inside each window. All data is {@link dev.windlass.api.Rows}: flat
 * batches of longs and bytes, with no object for each record. A {@link dev.windlass.api.Format} gives rows a type.
 *
 * <p>Most jobs are written with {@link dev.windlass.api.keyed.KeyedLoop}, a key at a time, and never see a row.
 *
 * <p>Work and state are divided into a fixed number of <em>partitions</em>, which move between nodes as nodes come and
 * go. A job never sees nodes.
 */
package dev.windlass.api;
