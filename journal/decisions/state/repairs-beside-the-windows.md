# Repairs beside the windows

**Problem.** On [fifty machines](../testing/one-benchmark-for-the-target.md) a superstep cost 40 to 190 ms. A [repair](splitting-the-forest.md) took about 190 and held its window for 20 to 35 s, and a rebuild gave each window 30 to 45.
So 1,000 removals a second put one-second windows minutes behind. The aims were windows on time, each removal within 5 s, and 30 supersteps for a repair.

**Outcome.** A repair takes 50 to 110 supersteps, which misses the 30. But it holds a window for only about 7 of them, and the rest share the supersteps of ordinary passes. [On fifty machines](#on-fifty-machines) windows then kept up, and removals were still slow. [A later entry](repairs-on-fifty-machines.md) has the causes.

## Not holding the window

| Option | Why, or why not |
|---|---|
| Run repairs only between windows | A slow cluster has no time between windows. |
| Store the state of a repair at the end of each pass | All of it would be logged again every second. |
| Keep only hints of what to read, and read it all again in the window | It needs no reasoning about stale facts, but repeats a hub's work inside the window. |
| One solver that also joins anew | It would hold for 3 supersteps, but a hub needs a second, distributed way. |
| **Suspend the loop in the heap** | A failure costs the repair or the slice, and nothing is logged. |

Only the last was built (`6a9306200`). `Background` gives a loop twins of its channels, whose messages do not keep a pass going. So the loop that joins a rebuild's slice runs beside the window's own without a change.
A stage that has begun to write keeps the pass going until it has ended.

**Why old facts are good enough.** Between two repairs a spanning tree only grows. So a cut stays a cut, and a side can only gain accounts, by a new link at one of its own. The hold begins by reading the leaving accounts' links, which it needs anyway.
If one is newer than the survey, that goes on from there, and the hold takes about 15 supersteps. If it takes over 24, the window goes ahead, and the next hold may take twice as long.

**Time, not counts.** The coordinator knows what the last pass's supersteps cost. It gives a pass three quarters of the time until its window is due, or a quarter of a window once that has closed, or nothing if others wait.
Any pass may have six supersteps, so nothing starves. With 48 to spare, the pass holds for a whole repair, which then shows a window sooner.

**The rebuild** takes the windows' links from a queue, and is in step with the live forest only for the window before its switch. Removals used to be repaired in both forests, one after the other. Now the live one goes ahead, and the second
follows after every eighth slice. Two things nearly went wrong there. The store may purge a link that the second forest still has, so a search takes removed links from the repair's notes. And two rings of equal size may
differ while the live forest is ahead, so a bypass makes its ring a suspect.

## Fewer supersteps

A search used to ask its referee for leave at every hop, and to climb two chains of hooks for each link, at two supersteps a level. Now the referee gathers facts and runs the race in its own memory, from the start in each superstep.

One process with 200 partitions, 524,288 accounts, and three batches of 1,020 removals. *Blocks* is the graph of `bench whole`, *growing* has three links from each account to random older ones, and *uniform* as many at random.
Each cell has the supersteps of the whole pass, and then its messages in millions. The rows add up.

| | Blocks | Growing | Uniform |
|---|---|---|---|
| Before | 260 to 331; 0.35 to 0.54 | 169 to 219; 0.20 to 0.27 | 274 to 404; 0.8 to 1.2 |
| Races at the referee, and owners pass a question up the chain | 95 to 123; 0.28 to 0.54 | 68 to 94; 0.19 to 0.25 | 154 to 211; 0.7 to 1.0 |
| Reading one link ahead of the tests | 68 to 91; 0.46 to 0.86 | 50 to 53, and one given up | all given up |
| Two ahead | 68 to 89; 0.7 to 1.0 | the same | all given up |
| Two ahead for a referee's first 4,096 accounts, and probes | 67 to 78; 0.7 to 0.9 | 51 to 61; 0.46 to 0.58 | 82 to 113; 1.0 to 1.1 |

Three ahead saved 2 to 4 more for 40% more messages. So a partition looks further ahead the fewer cases it has, and not at all if the pass has 150 supersteps to spare. A head start of 50 or 500 in place of 150 was no better.
Of the 78, marking takes 4, the first heat 42, a second one 18, the roots' decisions 4, and the hold 7. The slowest cut sets the length of a heat.

**The wrong guess: that reading ahead costs a small factor.** A search that had reached 1,000 accounts had gathered 35,000, since each link that did not join leads into the giant.

**Probes.** One referee now bears all of a hard race, and searches meet only after the square root of the graph. At 10 billion accounts that would not fit its heap. So two large searches pause, and follow a few links that lead out of them.
The path of hooks from such a link's other end tells its side, for the cost of that path. The cap on reading ahead and the probes were not measured apart.

**Not built.**

- *Knowing in one hop whether a link joined.* Only a hook that is stored above its link's account would need a mark. But every cluster would pay for those, and the sets cannot drop an old generation's.
- *Easy removals before a hard one.* Retractions must take effect in order.
- *90 s for a hub with one-minute windows.* It shows in the window after the request's, 60 to 120 s later. Its own window would need a repair after the links. A piece then has accounts of several old rings, and merges, splits and growth all assume one.
- *Keeping `earliest` through a rebuild.*

## Measured

`SlowSuperstepsTest` has three simulated nodes, windows of 1 s, 3,000 accounts and 10 removals in each window. So its repairs are small: the old ones took 55 to 123 supersteps. One run of 60 windows each, as median and worst.
The new side also has backlogs that share a loop. Without that, the row of 110 ms was at the edge: its lag stayed near 2 s in two runs, and grew to 14 s in a third.

| A superstep takes about | Lag before | Lag after | Windows until applied, before | After |
|---|---|---|---|---|
| 20 ms | 0.1 s; 0.3 s | under 0.1 s; 0.1 s | 1; 2 | 2; 2 |
| 40 ms | 1.5 s; 2.4 s | 0.2 s; 0.4 s | 1; 2 | 2; 4 |
| 80 ms | 2.5 s; 3.7 s | 0.8 s; 1.6 s | 3; 5 | 6; 9 |
| 110 ms | 3.2 s; 5.1 s | 1.2 s; 3.1 s | 6; 12 | 9; 13 |
| 190 ms | 9.6 s; 43 s | 3.8 s; 7.8 s | 16; 31 | 16; 27 |
| 40 ms, with a rebuild | | 0.2 s; 0.5 s | | 2; 6 |
| 110 ms, with a rebuild | | 1.3 s; 4.0 s | | 11; 25 |

So windows gain, and removals wait for more of them. 5 s holds up to about 40 ms.

`bench whole --phases calm,hub --accounts 6000000 --hub 360000 --lookups 1000 --warm-up 10 --windows 12` ran six nodes on 32 idle cores, where supersteps are cheap. `6a9306200` and its parent took turns three times, and every answer was exact.

| | Before | After |
|---|---|---|
| 1,020 removals a second, median | 2.6 s | 2.6 s |
| The slowest of the calm phase, which before probably shared the hub's rebuild | 10.6 s | 3.1 to 3.2 s |
| Acknowledged to readable in the hub's phase, p99 | 1.71 to 1.92 s | 1.56 to 1.62 s |
| The hub | 9.6 s | **16.5 to 17.5 s** |
| Processor time of the whole run, which also lasted 4 s longer | 617 to 658 s | **686 to 696 s** |

**The second wrong guess: that a hub's cuts are all easy.** The one between the hub and the giant has all its rings on one side, so its referee gave up, and a rebuild followed. My first test graph had no such link.
That race now waits for the others, whose links are then *pruned* at the hub. On three nodes with four busy cores and 10 million accounts, a hub of 80,000 went from 19.3 to 5.2 s, in one run each.
In the same runs, two giants of 5 million lost their last bridge in 14.6 and 14.5 s, with every label right and no window more than 0.15 s late. Their first bridge took 1.2 s in one run, and 17.6 s by a rebuild in the other.

A hub's link cost a repair 30 entries, and a heap of 1 GiB with eight partitions allows 262,000 in each.
So a hub of 3 million should just fit on 50 nodes, and easily on 200. That was not run.

## On fifty machines

One run of `aa3928fe`, which lacks the pruning, had 64 million accounts, 250,000 links, 16,000 lookups and 1,000 removals a second. Every answer was exact. From acknowledged to readable, p99 was 3.7 to 4.4 s when calm, against 95 s before with windows of 5 s.
But small removals took 16 to 90 s, and the hub of 3 million 218 s, with windows up to 15 s late.

No pass was traced, so this is inferred. With a lag of 1 to 2 s, every pass counted as behind, and a repair got six supersteps in each. So batches grew, passed the limit up to which questions are passed on, and got slower still. Three changes followed (`7b1476d8a`), and **were reverted** (`5230e7bf1`):

- A closed window has its quarter on top of its own five supersteps, and keeps it until more than three windows wait.
- That limit is doubled.
- A rebuild begins a round only every 16 s while three later windows wait.

The first trades lag for removals. In the simulation at 80 ms, the median lag rose from 0.8 to 1.2 s, and the wait fell from 6 windows to 5. At 110 ms they went from 1.2 to 1.9 s and from 9 to 7. Nothing changed up to 40 ms.
I guessed that the same time would buy more on real machines, where a superstep without links costs less than half. **That was wrong, or something else hid it.** One run of `221566d46`, on other hosts, was exact and worse throughout:
p99 of 7 to 9 s, small removals a median of 32 to 160 s before the hub, and the hub 283 s. It also had the pruning and other changes, so it does not isolate these three. The reverted code, which keeps the pruning, has not run there.

**An open stall.** About 35 s after the hub's request, single windows took some 40 s, and the lag reached 131 s. The hub did not take effect then, but 90 s of small removals did. So the first stall may be a rebuild's switch, or the hold of a very large repair.
The hub's own repair could begin only after that. It would nearly fill its share of the heap, and a pass of over 5 s saves all of that state. Neither is confirmed. A hold and a switch are bounded by supersteps or not at all, and never by work or time.
The next run must log each pass's stage, supersteps, time and heap.

## Two wrong answers

A fuzzer that mixes backlogs, passes, spare time and lost heaps found both, as paths that cited a removed link. `SplitTest` had passed 160 seeds, and the simulation 120.

- The survey read the forest in the era of joining anew, where no hook counts as open. So it trusted hooks of the running window, which a later pass displaced (`3238bee1e`).
- The second forest stands still during its repair, so I took new links to be harmless there. But another referee may make one a bypass, and a side that was listed earlier then lacks it. `MixedRunTest` has a seed for each.

## A simulated cluster that could not catch up

Seeds 48 and 115 of `RetractedRunTest` save the loop at every superstep, in entries of 32 or 128 bytes. Fewer supersteps did not mend them. In seed 48, 1,771 cuts held 59 MB. A third of that was the names of mostly empty state,
and most of the rest a repair that only waited for the next window. Cuts now leave out what is empty, and a waiting repair stays suspended. Seed 115 then missed by three windows of 100 ms, so a cluster without spare time
begins repairs 5 s apart (`fb0760bd9`). Both then passed, as did all of the first 120.

On later code, seeds 35 and 1003 missed, with the same kind of set-up and over 100 passes in some windows. They end after 36 to 48 s without retractions, and with them after 72 s or more. So a window that has no spare time now gives
only two passes to the background, and a closed window has its spare time once. Neither clearly helped. Half of those passes seem to carry nothing but the retractions' own rows, which all go through one partition. That is open.

## Growth

A ring that was cut and joined again in one window counted as grown, since the loop measures from the largest piece. Carrying each root's shares of old rings through the loop would have touched every way of attaching.
Readers already add up the pieces for `merges`, so rankings now do that too (`9ebd2a69b`). The stored growth is never too low, so a ranking asks for twice as many rings until its last place is safe.
