# Repairs on fifty machines

**Problem.** On [fifty loaded machines](repairs-beside-the-windows.md#on-fifty-machines), small removals took 16 s to minutes, a hub of 3 million over 200 s, and windows once fell 131 s behind. One machine took 2.6 s. The goals are 5 s and 90 s.

**Outcome.** On one set of hosts, small removals went from a median of 15 to 19 s to about 7 s, and the hub from 116 s to 44 s. So 5 s is still [missed](#what-is-left). The hub meets its goal only if no node is lost meanwhile.

## The questions for many machines

One machine shows how many supersteps and messages a repair takes. It cannot show what a nearly empty superstep costs among fifty busy machines, and so how much spare time a pass should give to repairs. Nor does it hold the hub's graph.
The cluster is that of the earlier runs, since the cost of a barrier grows with its members.

The second question is what scouting, the spare time and waiting handovers gain there, in the earlier runs' phases and faults.
On the same hosts, the old code then shows what is due to the hosts, and a last run whether the races of that graph still outgrow the heap. The two clusters took 66 core-hours.

## The causes

Each repair now logs its stages, and on request each pass its supersteps (`b77b8e2c`). That showed:

| Cause | Evidence from the old code |
|---|---|
| All of a hub's removed links had one hash, since `KeyedRows` does not hash a key's bytes. | One superstep took 14.6 s. In one process, probing and indexing tables had over a third of the samples. |
| Each pass indexed a suspended repair's state again, with that table in it. | Over a second at each loop's entry. |
| The hub's repair was given up. | After 90 s, for too much work. One budget counted both the heap and mere reading. |
| Batches fed on their backlog. | Beyond 16,000 links no question was passed on, and a survey took 95 supersteps in place of 52. |
| Every new plan lost the repair. | Evening out slow machines made one about every minute. |

The first two stalled windows by 33 s on fast hosts. They probably explain the 131 s on slow ones, which was not run again.

## What changed

- **Orders to leave go out as cases are decided.** The stage that did this afterwards now runs only if an order no longer holds.
- **A side that has won tries alone first.** With more facts the other side of a small ring often won, which outdated the repair inside its hold. News now reopens only its own case.
- **A stage does not wait for guesses.** They may arrive in any later stage.
- **Each informant decides by its own load** whether to pass questions on, and stops passing on those about a popular parent. So the tail of a large repair is as quick as a small one.
- **A rival of a hub runs alone,** and pruning may repeat. No bypass may then end in a leaving account: that hung the giant on a side which had to win.
- **The heap and the work have budgets of their own,** and the busiest partition may use what its neighbours leave.

Those are `658caf0f`, and were not measured apart. Each cell is one run in one process, with the supersteps from the request to its window, beside live links. The later figures are of builds shortly before that commit.

| Graph; partitions | Removals | Before | After |
|---|---|---|---|
| That of `bench whole`, 500,000 accounts; 200 | 1,000; 4,000 | 52; 72 | 35; 39 |
| Growing | the same | 73; 94 | 52; 66 |
| Uniformly random | the same | 103; 210 | 86; 194 |
| `bench whole`, 3 million; 50 | a hub of 375,000 | 230 | 121 |

The rest came after the first cluster:

| Change | Gain by itself |
|---|---|
| *Scouting* floods the accounts with few links around a cut, without waiting for tests (`2ecd0a81`). | A survey of 2,000 links among 4 million accounts: 38 to 25. None on the random graphs. |
| The solver takes more of the links that are joined anew (the same commit). | 12 to 5 supersteps of the hold, for 10,000 to 18,000 removals on fifty machines. |
| Spare time comes on top of a window's own supersteps, and lasts until three windows wait (`f29ad294`). | Not isolated. Three rules took turns every 20 s in run A, but a repair lasted too long to tell them apart. Passes in run B had 12 to 15 supersteps. |
| A handover waits up to 120 s for a repair that is over three windows old (`2be6196c`). | One cost the hub 25 s in run A. Its gain was not measured. |
| A hub is told from a merchant by all its known links (`01ba95be`). | Run B gave up one batch of small removals after a pruning. Run C removed the same links and more, and neither pruned nor gave up for them. |

The spare time had been [reverted](repairs-beside-the-windows.md#on-fifty-machines) for a run that was worse. Hosts differ by a factor of three, so that run showed nothing.

## Measured

All runs are `bench whole` with 64 million accounts, 250,000 links and 16,000 lookups a second, and windows of 1 s. Every answer was exact. Each column is one run, and the last three shared their hosts.

| | A: `658caf0f` | Old: `b77b8e2c` | B: `2be6196c` | C: `01ba95be` |
|---|---|---|---|---|
| Removals a second | 1,020 | 1,020 | 1,020 | 3,000 |
| A superstep with under 10,000 messages | 56 to 83 ms | 14 to 28 | 19 to 28 | |
| Calm: removals' median | 23 to 29 s | 15 to 19 | 6.5 to 7.3 | 7.8 to 19 |
| Calm: p99 until a link is readable | 5.9 to 9.7 s | 2.8 to 3.2 | 2.4 to 4.9 | 2.0 to 5.3 |
| The hub | 103 s, begun twice | 116, by a rebuild | **44** | 107, begun twice, then by a rebuild |
| The slowest link meanwhile | 26 s | 33 | 8.8 | 7.5 |

Run B's calm phases came after 90 s at half the load, and the others' after 30 s at all of it, which favours B. The old code's last repairs took 6 to 9 s each, and B's about 3 s.
In run B, the median was 7 s with a node killed or paused, and 12 s with a zone. After the zone's return it was 52 s, for the rebuild named above, which took 43 s.

In run C a slow node was dropped 30 s into the hub's repair. The second try had 93,000 other removals too, and was given up for its entries in its recheck, probably by a node that now had more partitions.
A recheck no longer checks the average partition's entries. That has not run on a cluster.

## What is left

**Small removals.** A repair takes about 40 supersteps: 32 to survey, and 7 in the hold. A removal waits half a repair for the one before it, then its own, and about 2.5 s for its window to close, be marked and be published.
The links' own supersteps take 70 ms, and a pass has a gap after it, so a repair gets about 13 a second. That makes 3 s for a repair, and 7 s for a removal. At half the load, a repair took 1.1 s.
5 s needs about 22 supersteps. The floor of this design is near 25, since the longest chain of hooks alone takes 16. Going lower needs each link marked as it joins, which every cluster would pay for.
Where the links alone fill the cluster, as in run A, a repair gets 5 supersteps a second.

**Hard cuts.** A cut with two large sides takes 60 to 110 supersteps at this size, and up to 290,000 entries. The whole batch waits for it.

**The hold is bounded by the repair's budget, and not by time.** The hub moved 6.6 million accounts, and held its window for 5.5 s. Two earlier holds of 2 s were in vain, since new links had grown its sides.
Splitting that would show a retraction in parts.

**A lost node loses the repair.** Surviving that needs its state on the standbys.

## What failed

- **A wrong answer, which the fuzzer found before it landed.** Stages now read their messages at their entry. So a repair that began in place of a lost one took in that one's orders. `SplitTest` and the simulation had passed, and `RepairTest` now has the case.
- **The guess that long chains made the survey's tail.** Tests of chains ended by superstep 16. The tail was rings of sixteen, read one account in two supersteps.
- **Looking further ahead** saved 1 of 38. So did the first scout, since the race had already asked each question with a smaller reach.
- **A scout of all accounts** nearly doubled the messages on the growing graph.
- **Keeping a probe once it has begun** changed nothing in nine batches.
- **Probes that waited for ever,** once a guess listed only twelve links. Two batches on the benchmark's graph ran into the limit on supersteps before it landed. `RepairTest` has no graph that shows this.
