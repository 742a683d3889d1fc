# A start of all nodes

## Problem

At 2.1 billion accounts on 25 machines, a start of all nodes took 133 s where the loading alone needs under 30. Nodes that were still loading were dropped as
slow, their partitions made the next nodes load and look slow, and writes were refused on a disk forecast of 98% that soon fell to 72%. Thirty partitions had
been without a standby for four minutes by then, so one of them had to be replayed from its journal.

## The cascade in the simulation

`StartOfAllTest` makes a machine look slow for as long as it restores, and two of nine take four times as long as the rest. On the old code the first plan was
followed by three more: the two were dropped, then the node that took over from them, and so on.

Our first model multiplied the random time of each step. One step in 200 is fifty times longer, so now and then a node really took ten times as long as its
peers, and was rightly dropped. The model now adds a fixed time.

| Option | Verdict |
|---|---|
| Never drop a node that restores | A node with a dying disk would hold up every window. |
| Excuse it for as long as its bytes would take at 5 MB a second | Kept. It is all that is known when one node restores alone. It leaves out the input, a cold JVM and a wait for the voters, so it did not end the cascade in the test. |
| Also excuse it until it is far slower than most owners were | Added. It compares the cure with the wait by what has just been measured, and needs no new constant. |

## The forecast

A disk's size was reckoned as what the node knew of its files, plus the free space. A new process knows nothing of its copies until it has read them, so the disk
seemed to have shrunk by that much. The size of `copies/` is now measured like that of the ledgers. The memory forecast of 109% was no error: the survivors really
had ten partitions each, and it goes with the drops.

## Opening journals

A sleep of 15 ms for each partition past 128 protected the voters. It cost 22 s at 200 nodes however fast the voters were, and protected nothing once they were slower.

| Option | Verdict |
|---|---|
| One open at a time on each node | Enough up to a few hundred nodes. At 1,000 we reckon each call would wait 0.8 s, which is most of the coordinator's lease. |
| That, and a rest after each open in proportion to its time | Paces itself, but the first wave is still one call from every node. |
| A share of 256 for each node, and turns from the coordinator where that is less than one | Built. A failover is far below the bound, and waits for nothing. |

The state's journals go first, because reads need nothing else. We have not measured this on hundreds of machines.

## Loading before fencing

A node has twice as many copies as it will own, and memory for little more than its own. So it has to guess before the first plan. The stored plan would tell, but
only once the voters are up, and it does not name standbys. An empty file in the folder of each standby says the same from the first moment. A node reports those
copies as warmer than the rest, so its guess is also what the plan picks.

## Standbys that did not come back

There were two causes. No standby was made while any handover was pending, and the handovers to an empty disk took minutes. And a standby on a disk without room stayed
there for ever, reported as catching up. The first now only spares the partitions that are moving. For the second a node says that it has no room. The coordinator
could work that out from the free space, but a copy that is half made has used some of it, and would be moved again and again.

## A restart while a window is held

A handover waited for a moment just after a commit, or for 30 s. A held window has no commit, so each node waited 30 s to leave and 30 s to return. A window that is due
and held now counts as such a moment. A hold on a window that is not yet due does not, since a Kafka source always has one.

## Measured

On 25 two-core machines with 2.05 billion accounts under load, at `01653f1c`, a kill of all nodes cost 34.6 s of lag in one run. That is down from 133 s, and misses the aim of 15.
There was one plan, after 9.8 s, and no node was dropped. The restoring then took 25 s, far more than the local runs below had led us to expect. A slow machine had been given ten partitions
instead of eight. Three nodes had failed in the three minutes before, and their partitions had moved back only 15 s earlier, so many images may have been far behind. That build did
not log its restores, so we cannot say how much was loading and how much was replay.

The rest is from local processes on one machine, with their files in the page cache. Nodes were killed with SIGKILL, started
again at once, and had their [ahead-of-time cache](an-ahead-of-time-cache.md). The state came from `windlass bench` with `--preload`.

| Nodes | Accounts | What | Result |
|---|---|---|---|
| one on two cores, 8 partitions | 77 million, which is about a machine's share of 2 billion | until lookups answer, twice | 6.1 s each |
| three on four cores | 34 million | the same, four times | 4.4 to 4.6 s, and 6.5 to 7.6 s on `d7ed311` |
| the same, with all local copies deleted | 34 million | the same, three times | 5.8 to 6.1 s, and 17.0 to 17.4 s on `d7ed311` |
| three on four cores | 10 million | the same, three times each with 3 and with 1,001 windows kept | 3.9 to 4.0 s, and 4.0 s |

Seven nodes of `1200m` then shared four cores, with 28 partitions, 30 million accounts, 30,000 links and 50 lookups a second. All answers were exact, and no link was rejected.

| Fault | Result |
|---|---|
| A node came back with an empty disk. | It had its partitions after 3.4 s, and every partition had a standby after 9.8 s. |
| All were killed 45 s later. | One plan, ready after 11.2 s, and a worst lag of 11.0 s. |
| Another lost its disk, and all were killed 6 s later, while two partitions had no standby. | One plan, ready after 12.5 s, and a worst lag of 8.2 s. One more plan evened out the partitions. |

No node was dropped, and no budget ran short. The first plan came after 9 s both times, because seven JVMs were starting on four cores.

## Where the time goes

Two more starts of the 25 machines took 32.3 s under load and 30.3 s without. In the last, one node made a flight recording, which also cost it its ahead-of-time cache.

| Seconds after the kill | What that node did |
|---|---|
| 0 to 5 | It started, and waited for the voters. |
| 5 to 14 | It loaded eight images, with both cores busy. The first three took about 5.5 s, in cold code, and the other five about 3 s. The plan came at 9 s, and held nothing up. |
| 14 to 22 | It replayed journals and built indexes. For about 2 s of that it was half idle, just when the voters elected a new leader. |
| from 22 | It had restored its partitions, and began to load standbys and to check its ledgers, at up to 290 MB a second. |
| 30 | The last node was ready. We have no profile of that one. |

We had guessed at stale images, and at standbys that compete with the owners. Neither was so on this node. Of 1,253 samples of Java code, about 450 were loading images, 275 building
indexes and 100 replaying. Its standbys waited for its own partitions, and so did the reading through of its ledgers. The compilers took about a third of a core, and the kernel a quarter to a half of both.
So the node is short of processor time, and no single thing takes most of it.

A local node with 81 million accounts in 8 partitions, on two cores, showed the same. Its start took 16 CPU-seconds under async-profiler.

| Part | CPU-seconds |
|---|---|
| the two compilers | 3.1 |
| touching pages for the first time | 2.6 |
| unpacking images | 2.2 |
| building indexes | 2.0 |
| storing rows | 1.7 |
| the rest, such as starting the JVM, the voter and the bookie | 4.6 |

We killed and started that node with each change in turn. The machine was busy with other work, and one build's times differ by 2 s.

| Option | Seconds until lookups answer | Verdict |
|---|---|---|
| As it was | 7.0, 7.6, 7.3, 6.6, 6.7, 8.6 | |
| Copy rows to their pages 512 at a time, and find the places of the kinds of row once for all fields | 6.2, 5.8, 8.2, 6.8, 7.9, 7.4 | Kept, on the figures below. In a whole start the gain is lost in the noise. |
| That, and build an index by gathering entries in their own pages, with a counting sort of each page | 6.9, 7.2, 9.2 | Dropped. The sort took 0.6 CPU-seconds where probing takes 1.1. But gathering outside the heap took 1.8 instead of 0.6, and touching its borrowed pages 0.5. |
| The first change, and `-XX:-AOTReplayTraining`, so that the cache's methods do not crowd the compilers' queues | 6.9, 7.1, 6.0 | Dropped, as no clear gain. |

A small program then read 8.2 million rows of one of its images in a new JVM on two cores, into pages that had been touched. Old and new ran alternately.

| Milliseconds | Before | After |
|---|---|---|
| unpacking | 570, 541, 518, 440 | 501, 413, 387, 396 |
| storing | 323, 319, 321, 254 | 159, 130, 126, 134 |
| storing, the third time in that JVM | 219, 267, 213, 160 | 105, 87, 127, 82 |

That is about one CPU-second in fourteen, so tuning these loops will not bring 30 s down to 15. We have not tried the options that might.

| Option | What it would save | What it would cost |
|---|---|---|
| Keep the pages in a mapped file that outlasts the process | Touching, unpacking, storing and indexing, which are half of a start. | A killed process leaves them half written, so they need a way back to a sound state. It does not help after a reboot. |
| Keep the voters' leader while its node restores | The election, which came 5 to 8 s after the plan in two of the three starts. | A leader that is really slow would stay that long. |
| Rehearse a restore for the cache | Some of the 1.6 of 9.7 CPU-seconds that the local node's compute threads spent in code that was not yet optimised. | A second start in the rehearsal. |
| Put off the check of ledgers until all nodes have restored | Competition with the replays that this bookie serves to slower nodes. | Damage is found some seconds later. |

## What still feeds on itself

Seven nodes with TLS were ready after 14 s on four cores. On one core they took 115 s, and a new cluster was not ready after 120 s. The voters' leader found its commits slow and
gave way, which it does at most once a minute. But so did each successor, every election took 6 s, and each was followed by new TLS sessions.
On the 25 machines the leader also gave way once, 5 s after the first plan, while its node was restoring.

A rest that all voters share would end that. We did not build it, because a leader that really becomes slow soon after another has crashed would then stay for up to a minute. The
successor would have to learn that its predecessor gave way, and did not fail. It was [built later](../../bugs/cluster/start-short-of-cpu.md), and was the smaller part of the cure.

## At full size

| Machines | Accounts | Before the start | Publish lag |
|---|---|---|---|
| 25 of two cores | 2.05 billion | three single faults | 34.6 s |
| the same | 2.10 billion | a lost disk, three minutes earlier | 32.1 s |
| the same | 2.34 billion | 74 faults, the last one four minutes earlier | 54.6 s |
| 200 of one core | 2.09 billion | another start, four minutes earlier | 130 s |

On 25 machines no node was dropped while it restored, so the cascade is gone. In the slowest run the first plan came after 11 s, and the cluster then waited
for one node, on which an image of 131 MiB took 7 to 11 s to load. In a failover, other nodes loaded such an image in under a second.
On 200 machines [the voters are the limit](../reads/reads-without-a-leader.md#readers-who-kept-200-nodes-down), and that is worse than the 96 s of `86c105e`. Loading the accounts was slower
too, 572 s against 338 s, and we cannot say how much of either is the machines.
