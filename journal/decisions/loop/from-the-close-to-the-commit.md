# From the close to the commit

## Problem

Wherever all nodes wait for the slowest, a busy host or a congested network costs 20 to 50 ms, whatever there is to do. So we counted those points between a window's end and its publication, and timed each from the nodes' traces.

| Step | Points at which all wait | Calm | Four nodes stopped | Busy hosts | Jitter | 24 machines |
|---|---|--:|--:|--:|--:|--:|
| The last batches are acknowledged, the marks arrive, and the window is closed | 2: copies, receipts | 21 | 61 | 50 | 38 | 134 |
| The last pass waits for an earlier one, or for reports that the window is sealed | 0 to 30 | 0 | 169 | 76 | 46 | 214 |
| Its supersteps | 7 for the links, and up to 16 for removals | 167 | 596 | 457 | 359 | 811 |
| Finishing and syncing | 2: copies, receipts | 42 | 81 | 69 | 62 | 78 |
| Telling the standbys | 1 | 6 | 30 | 14 | 12 | 29 |
| Reports, the commit and its news | 1 | 12 | 8 | 14 | 21 | 46 |
| **All** | | **248** | **945** | **680** | **539** | **1,311** |

These are means in ms, over 24 to 60 one-second windows of one run of `0ce566b0`, with 1,000 removals a second. The last column had eight-core machines and a million links a second, and its hosts took 1 to 2% of the median machine's time.
The others are twelve nodes on sixteen cores of one machine, with 200,000 links a second and every answer checked. Its host took 0.4 to 2.2% of the time, and the compilers were still at work. Nodes were stopped by signals:

- *Four nodes stopped:* for 40% of the time, 30 ms at once.
- *Busy hosts:* every node for 2 to 50% of the time, 15 ms at once.
- *Jitter:* every node for 15% of the time, 4 ms at once. It stands in for a slow network.

The removals' supersteps are the subject of [time for background work](time-for-background-work.md). This page is about the rest.

## What changed

Two runs on one machine differ by more than most of these gains. So trial builds switched each change on and off every few windows, within one run. The host took 1 to 9% of the time in those runs.

| Change | Without it | With it |
|---|---|---|
| **Standbys are told during the sync** (`092b97ac`). The wait for them after it, on busy hosts and with jitter, 72 windows each: median; mean | 16; 22 ms | 1; 3 ms |
| The sync itself in those windows, mean | 91 ms | 91 ms |
| **The last pass is ordered with the close, also after a straggler** (`2274a956`). From the close until the first owner begins, 48 windows each, median | 10 ms | 1 ms |
| Until those windows were published, median. The gain is lost in the noise. | 231 ms | 258 ms |
| From the decision until it begins, in the simulation with 15 ms for each hop | 126 to 144 ms | 77 to 107 ms |
| **Early passes keep further from the close** (`304f6db5`). Until published on busy hosts, 36 windows each: median; mean; worst | 663; 696; 1,216 ms | 536; 674; 1,540 ms |
| With jitter, about 20 each | 336; 350; 513 ms | 372; 366; 549 ms |
| Calm, about 17 each | 119; 142; 328 ms | 115; 116; 150 ms |
| **No stars below 40 nodes** (`ad3b3633`). A light superstep on 24 machines, in two phases, median | 33 to 35; 23 ms | 30; 19 ms |
| A heavy one after a light one | 82; 50 ms | 41; 33 ms |

The figures for stars compare supersteps of one run that happened to go either way, and not two builds. Two more changes were not timed. A window no longer waits for a member without partitions to report that it has heard of the close.
And the Java client sends its marks only to nodes that own partitions, since the others may have lost them for being slow.

### Telling the standbys

A standby must be able to answer for a window whose owner dies at the commit. So the owner told it where the journal ends, and waited for the answer before it reported the pass.

| Option | |
|---|---|
| Do not wait | A power cut just after the report could lose the news, and reads would wait for the failover. That weakens a promise. |
| Send the journals' ends through the coordinator, with the commit | Up to 2 MB for each pass at 1,000 nodes, and a new coordinator would lack them. |
| Report at once, and hold back only the news of the commit | The commit exists whether or not the standby has heard. |
| **Say where the journal will end, as soon as the record is sent** | Chosen. A commit in the same epoch proves to the standby that the record was synced. |

The forecast is wrong if the ledger fails, as each one does whose node has restarted. A standby that believed it would read entries that nobody has confirmed. The simulation forbids that, and we kept its check.
So the owner then reports only once the standby has confirmed the true end. After 5 s of silence it fails the attempt, and the new epoch voids the forecast.

### The pass at the close

That pass starts while the close is being stored, and must be repeated if a record slips in. After one such straggler, the next 200 windows waited for a round of reports in its place. We had taken stragglers for rare.
But the traces showed that wait in most windows of some runs. Retractions and tags wait for no mark, so we infer that they were the stragglers.
The order now always leaves with the decision. After a straggler, each owner waits by itself until it has heard of the close and logged its input.

Owners could instead hold new records back from the moment of the order. That would save the four hops of storing the close, but it changes ingest, and was not built.

### Early passes

Whether a pass fits before the close went by the last pass alone. It now goes by the second slowest of sixteen. A window's first pass may start later if the job has work, since a removal can take effect only before the window's links. It then takes no input.

We expected most from this change, and **it gained least.** Background work had meanwhile learned to stop at the close, which ends most of the same collisions. Before that, the simulation gave the figures below for a job with the same supersteps, with one seed and 100 windows each.

| Each hop takes 2 to 5 ms, and a node is late… | Without removals: p90; p97, ms | With the change | With removals | With the change |
|---|---|---|---|---|
| 5% of the time, by 15 ms | 96; 130 | 113; 147 | 137; 165 | 119; 150 |
| 20%, by 15 ms | 238; 278 | 212; 260 | 257; 321 | 230; 279 |
| 25%, by 20 ms | 393; 477 | 377; 433 | 398; 489 | 366; 458 |
| 20%, by 30 ms | 363; 633 | 453; 554 | 434; 546 | 366; 483 |

Background work got 3 to 8% fewer supersteps there. The removals' median cannot be told apart within one run.

**That rule then did harm on real machines.** We had tuned it at 200,000 links a second, where a pass costs much the same whatever it carries. With a million, on twelve and on twenty-four machines, a superstep of two million messages took 62 to 92 ms, and a quiet one 17 to 24.
Only 10 to 17 ms of the former were the nodes' mean computing, so the rest counted as the fixed cost of any pass. That came to 460 to 680 ms, and first passes took input in 4 of 120 windows. Each last pass then had a whole window's links, which kept the estimate high.

The passes' times are now scaled down until their mean is that of ten quiet supersteps (`7be3396c`). A first pass may also use the time by which closes are usually late. We replayed each candidate's decisions on those traces:

| The fixed cost is… | First passes with input, of 120 | |
|---|--:|---|
| the second longest wait of sixteen passes | 4 | |
| ten times each pass's quietest superstep, second longest of sixteen | 26 | One superstep varies far more than ten do. |
| the same with a moving mean of eight | 69 | It forgets that whole passes are slow, and failed the test for that. |
| **the first, scaled** | 61 | Chosen |

By the supersteps' times that should gain about 130 ms a window there. **We did not measure that.** On one machine at 500,000 links a second it made no difference that we could tell from the noise: on busy hosts the median window took 446 ms without it and 448 with it, and the p90 816 and 1,187 ms.
With jitter the cluster was behind either way, at 1,413 and 1,353 ms. Each figure is of 39 to 45 windows of one run.

## Together, on a quiet machine

`7be3396c` ran in turn with a build of it that had the former rule for early passes, waited for reports after a straggler, and told standbys after the sync. Both had all other changes of this round.
There were twelve nodes on 32 cores, 800,000 links and 1,000 removals a second, and two phases with jitter and then a calm one, of 25 windows each. Every answer was exact.

| Three runs each, in their order | Without | With |
|---|---|---|
| From acknowledged to readable, p99, with jitter: first phase, s | 4.68; 1.41; 1.42 | 1.55; 1.39; 1.34 |
| The second phase | 5.49; 1.37; 1.42 | 2.22; 1.67; 1.36 |
| Calm | 1.16; 1.15; 1.16 | 1.11; 1.14; 1.12 |
| The removals' median in the second phase, s | 13.0; 2.8; 2.8 | 3.9; 3.2; 2.8 |
| Calm | 2.6; 1.6; 1.6 | 1.6; 2.6; 1.6 |
| The time that the cores waited for their host, s | 314; 12; 1 | 35; 10; 2 |

So a calm cluster gains 10 to 50 ms. **With jitter the runs show no gain:** they follow the host's load, and the second pair is worse with the changes. Processor time is the same. The removal of the standbys' round trip is the only gain that every trace shows.

## What failed

**Tracing a superstep sooner** (`89a6b9f3`, taken back). The sixth of the links' seven supersteps carries about thirty messages, for the few accounts that lie three levels below their root. So a parent's owner also began to trace the grandparent, while it answered the asker.
That left three to ten such messages in many windows, and one is enough: a last pass had 7.1 supersteps against 7.2, over 72 windows each. In an old forest it would also send the solver many accounts that join nothing.

## Not built

- **Starting the last pass while an early one is synced.** After the changes above, the wait for an early pass is 1 ms in the median and 20 at the p90. It needs two unconfirmed passes in each partition and at the coordinator.
- **Syncing on two of three copies, or without receipts.** Both would weaken what a commit promises.
- **Starting the last pass on input that is not synced yet,** which would hide most of the wait for the marks. A pass names its input by its place in the journal, which is not known until then.

## What is left

With all of this round's changes up to `2274a956`, on busy hosts and with jitter, the median window is published after about 240 ms: 27 for the close, 150 for seven supersteps, 43 for the sync and 11 for the commit.
That is twelve points at which all wait, each of about 20 ms.

On real machines at a million links a second, whose hosts took about 10% of their time, it was published after 580 to 1,060 ms in eight phases, before the last change above. The close took 60 to 160 of those, the supersteps 330 to 680, the sync 50 to 110, the standbys 1 and the commit 20 to 50.
**So twelve machines miss the goal of 1.5 s,** with a p99 of 2.0 to 3.0 s in calm phases, and 6.7 in the one after a hub. What stands in the way there is the size of the last pass's messages, and closes that came 300 to 600 ms late in over a tenth of the windows. We take those for the slowest acknowledgement before a mark. Acknowledgements had a p99 of 0.17 to 0.35 s on twelve machines, and of 0.3 to 0.5 s at one of the four clients of twenty-four.

Going lower takes cheaper points, or a forest in which no account is more than two levels deep.

## The 6% of processor time

The [fixes of 0.8.0](../testing/first-testers-of-0.8.0.md#what-the-fixes-cost) cost that much, and we looked for it in 3,966 samples of Java code from three calm nodes. Probes had 0.1%, the watch on disk calls 0.6%, the job's checks 0.5% and the mending 0.7%.
So the two guesses explain little, at least outside the kernel. Nothing else stood out, and nothing was changed for it. The compilers, which those samples miss, took 15% of two nodes' time in another run, a minute after their start. More code to compile is our next guess.
