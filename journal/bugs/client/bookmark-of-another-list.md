# A bookmark went on with another list of the same name

**Found by** the tester of clients (a model).

**How it showed.** A watched ring changed while the reader was down. The list was then deleted and made again. The resumed feed gave no change, gap or error for that window.

**Cause.** A running feed [compares the list's number](../reads/remade-watchlist.md), but a bookmark left that out.

**Fix.** A bookmark is `WINDOW@CLUSTER/LIST`. In the same cluster, another list gives the 404 that a running feed gives. In another cluster the numbers cannot be compared, and the gap says so already.

**Test.** `ResumedFeedTest.aBookmarkIsOfOneListInItsCluster`, which failed before.

**Cost.** A bookmark of 0.7.0 still works, but cannot notice a new list. A client of 0.7.0 refuses the new form.
