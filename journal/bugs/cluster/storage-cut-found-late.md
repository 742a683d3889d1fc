# Nodes that were cut off from storage were found only after 40 s, and one at a time

**Found by** the fixer of [the first bug](cut-off-from-storage.md) (a model), as its cost.

**How it showed.** With two of five nodes cut off on the storage port, 20 batches and a window took 51 s. The first node was dropped after 43 s, and the second 8 s later. A zone of three took up to 69 s.

**Cause.** A node looked for a cut only once an append had failed. But a writer first moves up to 16 times, and each silent bookie takes 2 s. The simulation's writer knows at once that no node is left, and so hid that.
A node that wrote nothing looked only when it had been given the first one's partitions.

**Fix.** A node also looks when two bookies have just failed it without the coordinator's warning, and once whenever another node reports a cut. What it then asks, and when it is dropped, is unchanged.

**Weighed and left.** Fewer moves would fail appends that now get through two failures. Looking at each new plan would have a thousand nodes connect to five bookies in every failover.

**Test.** `CutPortsTest.aNodeThatWritesNothing…` and `PeersTest.aSecondBookieThatFails…`.

**Measured.** Real processes on busy cores, 20 batches and a window, one run each:

| Storage port | One of five | Two of five | A zone of two, of six |
|---|---|---|---|
| Inward | 3 s | 6 s | 10 s |
| Outward | 13 s | 21 s | 17 s |
| Both ways | 15 s | 22 s | 23 s |

**Cost.** Each node calls the voters' stores once for each node that reports a cut.
