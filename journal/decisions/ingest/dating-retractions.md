# Which window a retraction gets

**Problem.** A retraction removes the matching sightings before its `until`. That was the end of the first open window, so it [left acknowledged links](../../bugs/ingest/retraction-left-links-of-later-windows.md)
in later open ones. Those links are in the input logs of all partitions, by the hash of their batch's key. A late `until` is harmful too: the retraction shows later, and removes good links that come meanwhile.

| Option | Why not, or why |
|---|---|
| The window of the present | It misses links that are dated ahead, and the manual clock has no present. |
| The last window that may take links | Each retraction would wait eight windows, and `?until=` leaves no bound. |
| The last window with any input, from the nodes' reports | One sender with a fast clock would delay every retraction, and one stray row for years. |
| Work `until` out in the loop | The reply must name it. |
| Search the waiting input for matches | Chosen, and the only one that was built. |

**The search** has two rounds. The first asks each owner for its last window with input, which outside a grace is mostly the first open one. Only nodes with later input get the request's rows, which may be megabytes.
They scan the backlog in memory. Reading the journals was simpler, but under a hold of an hour it would read an hour of links for each request. It is what a node falls back on if its scratch space is damaged.

**An owner that has been replaced** must not answer. A proof for each partition costs the voters a write each, and asking the coordinator waits up to 400 ms for its next write. So the node reads the control record once,
and every owner must have adopted that plan.

**A batch under way.** A deny returns when no node can screen by the old list any more. But a batch that was screened just before may be stuck in a paused node, and be logged after the search. A deadline on batches
would refuse every batch on a slow line. So each batch carries the edition of its list, and the search tells the owners to refuse older ones. At first that was kept in memory only, and [a restart lost it](../../bugs/ingest/stuck-batch-behind-a-retraction.md).

**A link far ahead.** No `until` is before an earlier one, so retracting a link of the year 2169 would stop all retractions for good. Such a request is refused.

**During an upgrade** a node of 0.5.0 cannot be searched. At first it counted as having matches up to the present. That [gave wrong answers](../../bugs/ingest/retraction-during-an-upgrade.md), so an upgraded node now answers 503.
