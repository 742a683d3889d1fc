# One benchmark for the whole target

## The problem

Each feature had a benchmark of its own, on five or six busy nodes. The target asks for all of them at once, on 200 nodes that each see little traffic, at 10 billion accounts.
The old check replays the traffic through a union-find. That takes 8 bytes for each account, names only 2^32 of them, and cannot remove a link.

## How to check answers at any size

| Option | For | Against |
|---|---|---|
| A larger union-find, rebuilt at each retraction | Any traffic will do. | 120 GB or more, and minutes for each of thousands of windows |
| An oracle in parts, on the clients | The same | It is a second distributed components job, with bugs of its own. |
| Check small rings by a local search, and trust the giant | No memory | The giant's size and tag count are where one wrong split anywhere shows. |
| **A graph that repeats one block** | No memory, and the giant is exact. | It has no long chain and only one giant. |

We took the last. A block has 256 accounts and 384 links, as the target has 1.5 for each. Its only links to the outside go to merchants, which never leave the giant. So a block is in one of six
states, and a window's totals are sums over those. Ids are scrambled and a window's links are shuffled, so the cluster cannot gain from the pattern. `JudgeTest` holds the formulas against a plain union-find.
Chains and two giants stay with the other benchmarks and the simulation.

A lookup can show a retraction before its sender has learnt that retraction's window. Keeping all answers until then would be 1.8 billion in half an hour. So each is reduced at once to the states of
its block that would explain it, and equal claims are kept once.

The clients of a run need no channel of their own. They all send each correction under the same key, and so learn its window. During the preload, their writers' marks are the barrier.

## What it showed first

On 32 quiet cores, 15 nodes got the target's load in proportion: 75,000 links and 18,750 lookups of four ids a second, on 60 million accounts. These are six runs of `afb2e49a`, without retractions, after only 15 s of warm-up.

| | |
|---|---|
| Acknowledged to readable, p99: calm, in the burst, and with a node killed | 1.16 to 1.35 s |
| Lookups answered a second | 11,800 to 17,300 |
| Lookups' p99 | 1.1 to 5.5 s, since they queued |

**Lookups were the limit, and no benchmark had shown it.** On five nodes a lookup of four ids had cost about 50 µs. A profile of 12 nodes at 60,000 links and 6,000 lookups a second, on a busy machine, had 12.4 cores:

| | Cores |
|---|---|
| Network threads, mostly for lookups' small messages | 4.6 |
| HTTP threads, which also send those messages | 2.3 |
| Fibers, timers and reports | 1.5 |
| Ledgers, client and bookies | 1.2 |
| Compiling, a minute after the start | 1.0 |
| The whole loop | 0.5 |

So at the target the cost is the number of messages, syncs and hand-overs between threads. Bytes and the algorithm hardly count.

## The question for many machines

32 cores give 15 nodes their two cores each, and our disk holds a tenth of their accounts. That leaves this open: **does a quarter of the target hold on 50 two-core machines, and if not, what is the limit?**
Only there do messages go by the grid and over a network, do the voters hold no state, and does each node have its 50 million accounts, which a rebuild has to scan.

## The answer: it does not hold

50 two-core virtual machines in three zones ran without TLS and with `--keep-links 30`, beside four clients of six cores. Round trips took 2 ms or more. The machines' tunnels took about as much processor time
as the nodes, and other tenants up to half of a machine. Each row is one run, with under a minute and a half of warm-up. None had the 2.5 billion accounts, since the limit showed long before.

| Build | Accounts | Window | Links a second | Lookups | Removals | Acknowledged to readable, p99 | Lookups' p99 |
|---|---|---|---|---|---|---|---|
| `37775c6c` | 64 million | 1 s | 12,500 | 200 | none | 1.47 s | 54 ms |
| | | | 62,500 | 1,000 | none | 1.70 s | 60 ms |
| | | | 125,000 | 2,000 | none | 1.88 s | 60 ms |
| | | | 250,000 | 4,000 | none | 4.17 s, barely keeping up | 101 ms |
| `37775c6c` | 250 million | 1 s | 62,500, then more | 15,600, then more | 1,000 | 200 s behind after five minutes, and stopped | |
| `0aa60f18` | 64 million | 5 s | 250,000 | 15,000 | 1,000 | 95 s when calm, and 186 s after the faults | 0.2 s when calm, 1.4 s with a pause, and 10 to 11 s with a node or zone killed |

The first four rows are one client's share of one run. The last run had a kill, a pause, a hub of 3 million and a lost zone. All its 19.7 million answers were exact, and no link was late. Its retractions took
four to six minutes, and the hub 263 s. The run that was stopped got no final check. Loading took 3.7 million links a second.

**The limit is supersteps.**

- One took about 40 ms with few lookups, and 110 to 190 ms with many. On one machine it takes a few.
- A window of 62,500 links has 12 to 15, and one of 12,500 has 6.
- The first repair had 178 and 195, and held its window for 20 and 35 s. Later windows had 16 to 19, and then 30 to 45. We take those for rebuilds, but did not confirm it.
- A cluster that is behind still loops each window by itself, so it has no way to catch up.

So the next steps are fewer supersteps for a window and for a repair, and [a backlog that shares them](../closing/cost-of-a-small-window.md). Why lookups queued for seconds after a kill is not known. The
client's 500 connections may have been stuck on nodes that were starting.

**One run was void.** Two clients had been given another `--start` than the other two. Half of each window's links were then missing, and the check reported wrong answers.

## The question again

A window now takes 6 supersteps, a backlog shares one loop, and a repair runs beside the windows. One machine shows those counts, but not what they cost over a network of small machines, nor a rebuild over 50 million accounts a node.
**What load now holds on 50 two-core machines, with removals, a hub and faults, and as near to their 2.5 billion accounts as a short loan can load?**

One run of `aa3928fe` had the earlier set-up: 64 million accounts, one-second windows, and 250,000 links, 16,000 lookups and 1,020 removals a second. Each phase lasted 30 s, and the figures are one client's.
All 22 million answers were exact, and no link was late.

| Phase, in order | Acknowledged to readable, p99 | Acknowledgement p99 | Lookups' p99 | Removals, median |
|---|---|---|---|---|
| Half the links and lookups | 3.1 s | 0.12 s | 66 ms | 16 s |
| Calm, twice | 4.4; 3.7 s | 0.15 s | 138; 115 ms | 20; 76 s |
| A node killed; one paused | 3.9; 3.9 s | 0.16; 0.14 s | 173; 146 ms | 60; 39 s |
| A hub of 3 million, and the minute after | 15.4; 11.7; 7.7 s | up to 0.25 s | up to 207 ms | behind the hub, which took 219 s |
| A zone killed for 10 s | 34.5 s | 0.57 s | 4.6 s, and 13% could not be sent | the same |
| Calm; the burst | 34.2; 30.0 s | 0.29; 0.25 s | 323; 268 ms | the same |

So the lag no longer grows without end, and a failed node costs nothing that shows. But the target does not hold. The hub's rebuild ended only when the load did, and the zone's backlog shrank slowly beside it.
We did not load more accounts, since a rebuild was already the limit.

**A second run, of `221566d4`, was worse in nearly every figure:** 7 to 9 s calm and through single faults, removals of 32 s to minutes, and a lag of 131 s from 40 s after the hub's request. Its 23 million answers were exact.
It had more spare time for repairs (`7b1476d8`), a hub that goes by a repair, and older processors, on which the machines were 12% busier. One run cannot tell those apart. We took the spare time back, since it also cost freshness
in the simulation. The stall may well remain.

## Two hundred machines

A run on 200 machines had [collapsed under lookups](../loop/the-time-of-a-superstep.md#200-machines-it-did-not-hold), which 50 never did. That leaves a question for 200: **is that mended, and what load holds there?**

It did not collapse again. `5230e7bf` ran with 128 million accounts, eight clients and no removals, and all 17.8 million answers were exact. The figures below meet the goals for freshness at a quarter
of the target's links and a sixteenth of its lookups. Twice that load still kept up for its 25 s, and four times did not. We did not profile that phase. The single solver and the lookups' packets are the suspects.

Two hundred such machines held 128 million accounts, **without removals**. This is one run of `5230e7bf`, in phases of 25 s. Every answer was exact, and no link was late.

| Links and lookups a second | p99 until a lookup shows a link | Acknowledgement p99 | Lookups' p99 |
|---|---|---|---|
| 250,000 and 16,000 | 1.85 s | 0.08 s | 45 ms |
| The same with a node killed; paused | 2.9; 4.4 s | 0.09 s | 50; 45 ms |
| 500,000 and 32,000 | 3.7 s | 0.12 s | 53 ms |
| 1,000,000 and 64,000 | 31 s: it fell behind | 0.29 s | 1.8 s |

The preload of 192 million links took 31.6 s, against 29.4 s for half as many on 50 machines. So four times the machines loaded 1.9 times as fast, though both were cold.

## A node's full share of accounts

No run so far gave a node more than a tenth of its 50 million accounts, and one machine has neither the memory nor the disk.
**Do 50 machines load and hold 2.5 billion accounts with their links, and what does that size do to windows, lookups, failovers and removals?**

**They load and hold them, and size alone costs windows nothing that shows.** `5230e7bf` loaded 2.5 billion accounts and 3.75 billion links in 860 s, as fast at the end as at the start. The fullest worker needed 56% of its memory, and the ledgers 0.55 TB.
Then came 250,000 links and 16,000 lookups a second, without removals, in phases of 30 s. These are one client's figures. Every answer was exact, and no link was late.

| Phase, in order | Acknowledged to readable, p99 | Acknowledgement p99 | Lookups' p99 |
|---|---|---|---|
| Calm | 2.1 s | 0.15 s | 298 ms |
| A node killed for 10 s; the phase after | 2.7; 6.3 s | 0.16; 0.18 s | 224; 879 ms |
| One paused; the burst | 2.3; 4.9 s | 0.17; 0.16 s | 227; 291 ms |
| A zone killed for 30 s | 6.4 s | 0.56 s | 13.7 s, and 46% were not sent |
| The two phases after | 12.0; 15.3 s | 2.5; 0.59 s | 6.4; 5.8 s |

Three things were new.

- **A return cost more than the failure.** The worst windows came as partitions were handed back.
- **The hub of 3 million was never applied.** We retracted it by hand once the cluster was idle. It stood at 0% of relabelling for 90 s, and then said that the cluster lacked the memory, until we ended the run a minute later.
  Windows went on. A thousand of its links, as pairs, had taken 6.3 s just before.
- In a profile of three calm workers, lookups' datagrams were the largest part, and the loop a small one.

## The target's full size

The solver, the backlog's loop, the lookups' relays and the repairs have all changed since 200 machines fell behind. Each was measured on one machine or on fifty.
**Do 200 two-core machines hold 10 billion accounts, and what load do they then carry, with removals, a hub, single faults and a lost zone?**

**They hold the accounts and carry a million links a second, but not the removals, the lookups or the burst.** [The figures](../../../docs/performance.md#two-hundred-machines) are one of eight clients', of `6ceb8baf`.

- **Loading** took 1,625 s, or 9.2 million links a second. That is 2.1 times the rate of 50 machines on an older build. The one client that we looked at was idle.
- **A million links a second** gave a p99 of 5.3 and 4.3 s, where the earlier run fell 31 s behind. But that one had four times the lookups, and 64,000 lookups alone now queued for 3 s. So this does not show what the loop's changes gained.
- **Repairs feed on their backlog.** Early ones took 4 to 5 s for 4,080 links. Two then took 22 and 28 s with as few supersteps, and we do not know why. The next was started again five times in 64 s, as partitions moved and our two faults struck.
  By then it had 112,200 links, and took 56 s. The one after, of 65,280, was given up: its busiest partition kept 1.4 million entries, and the one that logged it 10,634.
- **The rebuild never ended.** It showed 0% eight minutes later, and said that it lacked disk. A machine had about 24 GB, and the ledgers took 11 of those. We did not find out which disk was short, or since when.
- **The burst left a backlog that a quarter of the load hardly shrank,** so the zone was killed 45 s behind. Its rows are no measure of a zone's loss alone.

What to try next: take no more requests into a repair than its busiest partition can hold, and halve the batch before falling back on a rebuild. Let a repair outlive a new plan. Let local copies give way to a rebuild.
