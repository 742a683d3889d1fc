# The bundled `wcc` and `pagerank` ran their nodes out of heap

Found by the tester of the engine's answers (a model).

**How it showed.** 800,000 edges on a node of `500m` were accepted. After the close the node ended, and again at each start.

**Cause.** Loop state was counted only after a partition's whole turn, against 68% of the heap. The window's input, the mail and the running turns
came on top, so the heap was full first.

**Fix, test and cost.** The guard that is described [for propagation](propagation-runs-out-of-heap.md). The window now fails with its cause, and
the node lives. `FullHeapIT` has a keyed loop.
