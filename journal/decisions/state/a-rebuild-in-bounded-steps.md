# A rebuild in bounded steps

**Problem.** A [rebuild](splitting-the-forest.md#the-rebuild) went in slices, but its end did not. The switch looked at every piece in one pass, with a row on the heap for each ring that split. And on 50 machines with 2.5 billion accounts,
a rebuild waited for good for memory, at 56% of the budget. The goals are windows on time whatever is retracted, and 30 minutes at 2 billion accounts.

**Outcome.** No pass of a rebuild grows with its pieces, and the second forest takes 13 bytes for an account where it took 27. The 30 minutes hold [by arithmetic](#thirty-minutes), unless the cluster is behind throughout.

## The switch

`/splits` and `/merges` need each piece's old ring, and each old ring's largest piece, as of the window before the switch. These options were weighed on paper.

| Option | Why not |
|---|---|
| Readers work it out from the old forest | The largest piece needs all pieces, so one reader would hold 60 million rings after a day's expiry. |
| Several passes in the switch's window | Its links would wait just as long. |
| Tables of pieces and heirs, kept up to date | Tables never shrink, and under steady expiry they would come to 40 bytes for every account. |
| Writing them while the roots are counted | A repair of the live forest moves a piece to another old ring, and nothing tells the piece. |
| **Stop the repairs, file them in slices, and let the switch write what has changed since** | Chosen (`c84bce8c`). |

Without repairs both forests only grow, which leaves three kinds of change. A filed piece that has grown or been attached has another state, as its reader can see. An old root that has been attached gets a row that leads on, and hands its heir up.
So a merge of two giants costs one row, and not one for each piece. And a ring that links have made whole again counts as its own only piece.

Filed rows must be sorted. Each slice scans all suspects for the lowest keys that are left. That is quadratic, but needs no heap and no list of runs, and 5 million in a partition take about 80 scans.
A rebuild with under a slice of pieces skips the filing. **The price:** small removals wait while it lasts.

Three nodes with 2 GiB shared four cores of a busy machine, with 12 million accounts, 10,000 links a second and windows of 1 s. Half of the accounts were in rings of four, and half in a random giant. A `seen` removed two thirds of the links, which made 5.9 million more rings.

| | Until published | The switch's window was late by | Worst lag |
|---|---|---|---|
| Before, one run | 56 s | 6.2 s | 6.2 s |
| After, two runs | 50 and 54 s | 0.01 s | 1.3 and 1.8 s, in the first 10 s |

The counts were exact, and so was the number of splits, 9.6 million, in the one run that read them.

**The random tests passed at once, and that proved little.** Of six faults that I then put in, two went unnoticed: an heir that is not handed up, and a whole ring that keeps its filed label. Each now has a test of its own.

The same commit bounds two more things, which were not measured apart. Links that wait for the second forest were joined all at once before a repair or a switch, and are now joined in parts that fit the heap.
And a single change of a tag made a window wait for a whole slice, so tags now climb in a stage of their own.

**What is left** are two passes that a window must wait for: joining the last few windows' links, and the switch. With 400 partitions in one process each took about 20 supersteps, which is seconds on a cluster with slow ones. Their work follows the traffic during the filing.
One superstep also still goes through all accounts that were ever retracted by name.

## The memory

The first guess was that standbys had taken the room. But the budget leaves those out, since they give way. It holds a node's share after the loss of a zone, and the second forest doubled that.
Its rows were keyed by their own slots, so the key and the index said nothing. A *numbered* table has neither (`1dceb490`). With 24 million accounts, a rebuild took a node's budget from 326 to 653 MB before, and to 483 MB after. So 56% should become about 83%. Above 64%, a first rebuild still waits for memory.

**My first commit saved nothing,** and asked for less than half: the declaration never reached the table. Its test checked only what the rebuild asked for. A profile of a real cluster showed the hash index, and the test now limits real pages.

## Thirty minutes

On the cluster above with 24 million accounts, a thirtieth of the links expired in 49 s, with no window more than 0.6 s late. Marking took 9, clearing 2, joining 33, counting 4 and the switch 1.
With keys it had taken 55 s, of which clearing took 5. That is at most 9 s of a core for a million accounts, and a little less than loading them had taken.

| 2 billion accounts, with 1.5 links each | 200 workers | 50 workers |
|---|---|---|
| Accounts in a partition | 1.25 million | 5 million |
| The floor, with both cores of each at that cost | 45 s | 3 minutes |
| At the pace at which 50 real machines loaded, whose network is slower | 3 minutes | 11 minutes |
| Slices of 128,000 entries | 30 | 117 |
| With windows of 1 s and no spare time | 5 minutes | 20 minutes |
| While a later window waits throughout | 9 minutes | 35 minutes |

The last two rows assume six supersteps in a window, 35 for a slice (a small one took 21), and 90 for a repair of the second forest after every eighth. Marking, counting and filing add about 40%. **This was not run at that size.** One rebuild of 70 million accounts on 50 loaded machines took 43 s, and joined 13,000 entries a second in each partition, which would make 19 minutes.
 Time follows the stored links, so with 15 for each account only 200 workers with spare time would do.

Passes already ran back to back between windows. Larger slices would gain nothing there: a slice in each second is more links than those machines could load. Two paces were too low, though.
A cluster that was behind got a window's slice however long the last had taken, and now gets a third of the usual rate. And clearing and counting take four times the rows in a slice. Neither was measured by itself.

## The stall on fifty machines was no rebuild

I began with the guess that it was a switch, and [its log](repairs-beside-the-windows.md#on-fifty-machines) speaks against that. The requests of 92 windows all showed at one moment. The last of them came just before the third new plan in 45 s, and each plan loses a suspended repair.
So one repair of 92,000 links probably began then, and held its window for 28 s. The hub's own repair came next, with two passes of about 45 s, one of them during the loss of a zone. That is inferred from times alone.
Three local nodes with 400 partitions, 4,000 removals a second and a hub of 360,000 fell 14 s behind, but no pass took over 6 s. Delayed links were not tried. [Runs on fifty machines](repairs-on-fifty-machines.md) then found such stalls in repairs.

## Three seeds that could not catch up

`RetractedRunTest` allows a minute to catch up. A log of their passes showed over 300 that took one or two rows of retractions each. Those all fall on one partition, which got only an even share of its node's pass.
And each such pass took three supersteps, since the rows were sent on only after the entry. The figures are each run's simulated seconds, of which 28 come before the catching up. Any change shifts the faults, so they are rough.

| Seed | 35 | 239 | 1003 |
|---|---|---|---|
| Before | 90, or failed | 88, or failed | 96, or failed |
| A partition takes what the others leave | 87 | 84 | 92 |
| And rows are sent at the entry (`8471a91d`) | 73 | 80 | 59 |
| The same on later code | failed | 64 | 54 |
| And repairs in a backfill begin 10, 20 and then 40 s apart | 65 | 62 | 66 |

In that failure, seven repairs had followed each other, and each held the backlog for 2 to 4 s. No clock waits for a removal in a backfill, so they now serve more at once.

## Not built

- *Dismissing a large `seen` that joined nothing.* [The reasons](retractions-at-size.md#an-expiry-that-removes-no-joining-link) still hold.
- *Keeping `earliest`.* Slices go by account and not by time, so their hooks are not the earliest. An untouched ring would have to be copied with its groups and former rings, whose rows refer to each other across partitions.
- *Backups past `--keep-links`.* They need every replaced last time, which is [the disk that this option frees](../../bugs/state/last-times-of-an-earlier-window.md).
