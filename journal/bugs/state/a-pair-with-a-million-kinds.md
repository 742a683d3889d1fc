# A pair with a million kinds stopped windows, and ended a node

**Found by** the tester of limits (a model), with a payment's reference in the column of the kind. The last six causes were found by reading every read of the link store, and by running a million kinds on a node.

**How it showed.** A batch of 400,000 such links was not published in 90 s. With 500,000 stored, a retraction of another link failed every window, as did a rebuild, and an export ended the node.

| Where | Cause | Fix |
|---|---|---|
| `LinkKeeper` | It hashed only the pair, so all kinds shared one chain. | The key has a hash of the kind. That batch takes 1.4 s. |
| `Pages` | It doubled a page until it had all kinds of a neighbour. | Such a neighbour gets a page of one entry: the earliest that may bind, which binds if any does. |
| `Rebuild` | It read all links of an account to itself. | It reads up to the first that is left. |
| The export | It read a whole pair for each page. | `Kinds.find` reads from the wanted kinds on, 4,096 entries at a time. |
| A run's index | It has no texts, so each read within a pair began at the pair's first block. Paging was quadratic in every scan, export and backup. | The read bisects those blocks by their first texts. |
| `RangeRead` | It narrowed a read only to a pair, so each run gave the whole limit. | It narrows to the kind. Removing half of a million by time went from 51 to 22 s. |
| `DueSearch` | Each step of an expiry read the whole pair again. | It skips the blocks of a pair that it has found. |
| `SeenScan` | It made one read for each kind of a hub's pair. | `Kinds.find` |
| `StoredNeighbours` | It read all kinds of a neighbour that it had counted. | It skips to the next neighbour. |
| A history | The owner sent all kinds of one time, and the reader picked one. | The owner picks it. |

**An option that was not taken.** A page could end within a pair, with the kind in its cursor. But cursors are stored in the flood's queues, and each kind would still be a probe and a link to join again.

**Tests.** `OddShapesTest` has three shapes with 30,000 kinds. `ManyKindsTest` takes in and exports a million. `RunsTest` and `DueSearchTest` have the store's part.

**Cost.** An account that leaves its ring still has all its kinds read, in little heap, while a window waits. That took 0.6 s for a million once the store had merged them, and 20 s for 600,000 with caps, while they still lay in 30 runs. A search reads only up to the first that is left, or looks up the kinds that bind. `near`, shortest paths and previews refuse such a pair with a 413 on a node of 450m.
