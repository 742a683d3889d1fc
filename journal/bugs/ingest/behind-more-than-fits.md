# A link behind more than fits was late, or held its window for good

**Found by** the authors of [two](batch-across-a-held-window.md) [earlier fixes](../closing/late-behind-long-push-back.md) (models), who left it open.

**How it showed.** A sender had a link of the open window behind batches for later ones. Those were refused for memory, which only the open window's close could free. A plain sender's link was then `late`.
A writer or a Kafka source held the window until memory was added, even if all the input would have fitted.

**Cause.** Input that has not run counts as if all its accounts were new. But until it runs it needs no pages at all: it is in the journals and in scratch files.

**Fix.** Once the coordinator says that only a close would make room, a batch that the open window waits for is judged without the memory of later input. The budgets of disk, rows and metadata still count all of it.
That holds for the windows of the next 30 s, since finding it out again for each short window would be slower than the clock. A cluster whose state is at its limit still refuses everything.

We had held that any bound on accepted input has such a case. That is true, but the bound need not be the smallest resource. What is left is a cluster whose disks are full.

**Tests.** `BehindMoreThanFitsTest`, two of whose cases were known bugs. The Kafka source needed no change, and `KafkaSourceTest.aLinkBehindMore…` only checks that it asks for that room.
On a real node of 400 MB, a partition had one link behind 3 million of the next window. Release 0.5.0 was still stuck at 596,000 after a minute. Now all were read in 16 s, and the link was in its window.

**Cost.** If the guess was right, the state outgrows the pages by as much as was out of order, where it was two and a half times the pages at most. It goes on in scratch files, slowly, and the cluster refuses writes and may have to wait for a lost node.
A real node of 400 MB took 12 million accounts behind a held window, which is 568% of its budget. It published them in 44 s on busy cores, and answered again after a kill.
