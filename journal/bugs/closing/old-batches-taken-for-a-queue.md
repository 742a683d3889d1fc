# Writers' old batches and restamped ones are taken for a plain sender's queue

**Found by** the tester of recorded runs (a model). Its seed 90217 had 36 windows over 90 s, up to 99.2 s. No link was late or lost. The part on restamped batches was [fixed first](stamped-times-taken-for-a-queue.md), and that on writers later, by the last row of the second table.

**How it showed.** Whenever a node was away, windows fell 60 to 89 s behind, although no plain batch took over 4.1 s. About once a second, that check registers a new writer, sends links at the start of the
window that it was promised, and ends it.

**Cause.** Two waits added up.

1. A batch's owner takes every batch that it logs for the head of a plain queue if it is over a second old (`Outstanding.noteLogged`). It does not know who sent it. Each of those writers' batches so held the first open window
   until the next came, and looked overdue, which lets an absent node raise the setback. That took windows to the bound. In the record they closed 89 s after their end, which fits the bound plus a failover of 4 s.
2. With two nodes paused, such a writer needed up to 10 s for its calls, and its mark held the window for that long. That is as promised. Each run of windows over 90 s begins with one that such a writer had been promised, and that closed as the writer ended.
   Publishing then took at most 0.6 s.

The owner also sees a restamped link only with its new time, the start of the first open window. So a sender with `late=restamp` whose links are mostly late does the same as in 1.
That is what is left of [an earlier bug](late-links-take-windows-to-the-bound.md).

| One node of five is dead, and a batch comes every 0.7 s | Lag in the simulation | On real nodes, 50 s after the kill |
|---|---|---|
| No sender | 2.3 s | not run |
| New writers send the present | 2.3 s | 3.1 s |
| New writers send into the first open window | 85.0 s | 51.3 s, so none had closed |
| The same with `--max-retry-wait 0s`, or with no dead node | under 0.1 s | not run |
| A plain sender has links of an hour ago restamped | 85.0 s | 51.2 s |

Each is one run. The simulation shows the first wait only. The second was read from the record.

| Tried in the simulation, or weighed | Result |
|---|---|
| The owner passes over a batch for which the node that took it knew a mark | No change. A node learns a writer's mark only after a batch of it, so a first batch has none. Its copy may also outlast the writer. |
| It passes over every batch that names a writer | The writers' lag is gone, which confirms the cause. But a link was late behind a batch whose writer had ended, and such a batch is plain. |
| The report of a head names the writer, and the coordinator drops it if that is registered | Not tried. It changes two messages, and needs a rule for a writer that ends before the report comes. |
| The owner judges a restamped batch by the times that it came with | [Done](stamped-times-taken-for-a-queue.md). The queue behind it gets only the [arrears](late-behind-batches-without-an-age.md). |
| The owner passes over every batch that names a writer. The node that took it reports its age instead, unless the coordinator has by then answered that batch's sign of life with the writer's mark. | **Done.** That sign leaves before the batch, so it needs no rule for a writer that ends, and any doubt counts as a plain batch. It costs one field in a submission. A writer that sends several batches a second shares their signs, so most of those still count as plain. Its own mark holds their windows anyway. |

**Tests.** `FalseQueuesTest.norDoWriters…` was a known bug until then. `aQueueIsWaitedFor…` fails with the second try.
