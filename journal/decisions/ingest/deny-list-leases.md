# A deny-list that holds on every node, without a round trip for each batch

**Problem.** Once the call that denies an account has returned, no node may accept a link of it. But a read of the metadata is
a quorum write here (a deposed leader can answer a plain one), and the voters can be silent for 2 to 4.3 s in a failover.
A repeated batch must also get its first verdict when the list has changed in between.

| Option | Why not, or why |
|---|---|
| Read the list for each batch | A synced write for each request, and ingest stops in every failover. |
| Tell every node, and wait for its answer | Quick while all are up. A paused node never answers, so a lease is needed anyway. |
| Send it with the coordinator's directives | The engine would have to know about accounts. |
| A lease on each node's copy, which a change waits out | Chosen. Nodes need not hear of a change at all. |

Only the last was built. The lease is 6 s and a copy is renewed after 0.5 s, which leaves 5.5 s for a failover. The price is that
every change takes 6.1 s, also one that changes nothing, since it may repeat a call that has just stored the change. That is
longer than the Java client's 5 s for a silent node, so a call can now say how long it needs. Renewal is driven by
batches, so an idle node costs nothing. It asks only for the key's version, because the list may be 900 KB.

**What a verdict remembers.** The list's version would be 4 bytes, but old lists would have to outlive every key, and keys of
open windows have no age limit. A bitmap of the batch is 2.5 KB for 20,000 links, for an hour. The note holds the denied ids that
the batch names: 26 bytes for one hub, and nothing if there is none. The repeat builds a filter from them.

**Cost**, in one thread's processor time on batches of 20,000 integer links, on a heavily loaded machine:

| List | None denied | 5% denied, which copies the batch |
|---|---|---|
| empty | 0.01 ns a link | |
| 10 ids | 4.6 ns | 10.8 ns |
| 10,000 ids | 3.6 ns | 7.7 ns |

The full list is no slower because a 32 KiB sieve stands before the table. The differences between the rows are noise.

`ListsIT` pauses a node for the whole of a change, so that it wakes with an old copy, and kills it before the batch is repeated.
Ingest through a failover of the voters' leader was not timed with the list in use.
