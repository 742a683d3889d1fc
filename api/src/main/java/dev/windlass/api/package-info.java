/**
 * What a job's author sees. Most jobs need only {@link dev.windlass.api.Job}, {@link dev.windlass.api.Dataflow} and {@link
 * dev.windlass.api.Stream} from here, and are written a key at a time with {@link dev.windlass.api.keyed.KeyedLoop}.
 *
 * <p>A job describes a dataflow: a source, transformations, a window, and loops that run inside each window. Work and state
 * are divided into a fixed number of <em>partitions</em>, which move between nodes as nodes come and go. A job never sees
 * nodes.
 *
 * <p>The other types are for a {@link dev.windlass.api.Loop}, which works on a whole partition at a time. It is faster than a
 * keyed loop, and much longer to write.
 *
 * <ul>
 *   <li>Its data is {@link dev.windlass.api.Rows}: flat batches of longs and bytes, with no object for each record. A {@link
 *       dev.windlass.api.Format} gives rows a type.
 *   <li>In a {@link dev.windlass.api.Superstep} it sends rows through a {@link dev.windlass.api.Channel}, and contributes to an
 *       {@link dev.windlass.api.Aggregate}.
 *   <li>It carries state in a {@link dev.windlass.api.Table}, an {@link dev.windlass.api.Archive} or {@link
 *       dev.windlass.api.Sets}, and a {@link dev.windlass.api.Query} reads that in a {@link dev.windlass.api.PublishedWindow}.
 *   <li>Few loops need {@link dev.windlass.api.LaterWindow}, {@link dev.windlass.api.DueWindows}, {@link
 *       dev.windlass.api.Headroom}, {@link dev.windlass.api.HeapGate}, {@link dev.windlass.api.RowPacking} or {@link
 *       dev.windlass.api.Ends}. They serve backlogs, work that spans many windows, very large state and batches of reads.
 * </ul>
 */
package dev.windlass.api;
