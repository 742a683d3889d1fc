# A hub costs what it cuts off

**Problem.** On [twelve machines](../loop/twelve-machines-with-heights.md) a hub of 3 million took 56 s to show, against 34 s in 0.6.0 and a goal of 20. Links were readable only after 10 s meanwhile, against a goal of 5.
It was [prepared in slices](preparing-a-large-removal.md): 48 s of searching, 1.8 s of reading and 3.1 s for the move.

**Outcome.** Ends without a height explore one *region* together, in which each account is read once. Slices use the time that passes have to spare, and a small share of late ones.
On eight local cores, a hub in proportion shows after 7 s, with links readable after 1.5 s. The move is hardly faster than it was. **On twelve machines the goals are still missed:** two runs took 101 and 67 s, both with failing or slow machines. [Those runs](#on-twelve-machines) say why, and what to do next.

[A later entry](urgent-work-gets-overtime.md) has the causes that those runs hid, and the rule that replaced the share of late windows for a hub.

## What the log said

We had put the time down to the searches. The trace of that run shows something else as well. Each of the 684 searching supersteps had 170,000 to 250,000 messages, whatever the searches were doing. That is the rate of a flood that a repair waits for.
The hub's ring had never lost a link, so it had no heights, and a ninth of the hub's neighbours stay in it. Their searches were parked, which ran the flood of a giant of several hundred million accounts and paused them for 64 supersteps at a time.

Those supersteps took 75 ms, where the links' own take 20. A window needs about 15, so each took longer than a second. Once the windows were late the slices had no spare time, but they still took part in every superstep of the links.

**The roofline.** Each account that leaves has to be read once to know that it is cut off. The slices that read links did just that for all 5.3 million in 1.8 s. An end that stays has to meet the tree, or the surroundings of other ends: about 20 reads in this graph.
That makes 8 million to 12 million reads and about 40 supersteps, so 3 to 4 s, and then the move.

## The options

These are counts of the real job in one process, on 8 partitions with 16 supersteps to spare in each pass. Each partition had the twelve machines' share of the hub: 31,000 links and 55,000 accounts that leave.
*Blocks* is the graph of `bench whole` with 6 to 8 million accounts. *Rings* hangs rings of 30 on a random giant of 4 to 6 million by 150,000 links, without heights and with them. A cell gives the reads of the link store, in millions, and the supersteps, for the search alone.
Each is one run, and every label and size was checked against a union-find. The harness was `RemovalCosts` with these graphs, and was not kept. Runs of one build differed by up to a half.

| | Blocks | Rings | Rings with heights |
|---|---|---|---|
| The accounts that leave | 0.44 | 0.41 | 0.41 |
| As it was | 3.7; 169 | 3.6; 303 | 0.53; 491 |
| Eight more probes for each search, and [a partial flood](removal-by-heights.md) | 2.6; 133 | 3.1; 194 | 0.92; 205 |
| And one slice in place of three, with the flood sized by the long searches alone | 2.3; 80 | 3.6; 139 | 0.56; 93 |
| *Tried:* and no further probes while a flood is awaited | 3.0; 124 | 2.5; 531 | 0.56; 92 |
| *Tried:* and the ends in random order | 3.9; 202 | 3.4; 170 | 0.57; 94 |
| **A region, with wide and large slices** | **0.71; 65** | **1.0; 68** | 0.56; 108 |

With heights, the searches were already near one read for each account, and only starved. Without them, no tuning got below five times the floor. Either the searches run blind and are thrown away when they are parked, or the flood covers far more than the ends' surroundings.

Two designs lost on paper:

- *Let every end that is not firm leave, and then whatever hangs on it.* That needs no search. But in a ring without heights no account is firm, so the whole giant would leave.
- *Find only the closed pieces in bulk, and leave the ends that stay to their searches.* Without heights, nothing tells such an end from one in a piece that is slightly larger. It would be explored twice, for about as much as is saved.

## The region

`Region` has the rules. The ends' accounts are read in the order of their distance, and their links stay in the heap. Where one meets the tree, heights run back over those links. What has no height in the end, and no unread link, is cut off.

- **Nothing that is read is wasted.** A search stores one path. A region gives a height to all that it has explored, so the tree grows where the ends are. The flood only has to supply a seed.
- **It needs no labels and no owner.** We first planned groups that merge and count their size. But "no height has arrived once all is quiet" already says that a piece is closed.
- **Heights have to overtake the growth,** or an end that has found its way would go on exploring. A new account waits up to three supersteps, and heights take one for each link.
- **Its heights go by messages of its own,** and not by watching the table. A suspended repair misses changes of the table, and would then take a whole region for cut off.
- Accounts with over 32 links, chains of over 12, and whatever exceeds the heap or the memory for heights put their neighbours *in doubt*. Those ends get ordinary searches.

**The first version was hardly used on a cluster.** In one process the tree was planted after 13 supersteps. On three nodes, the profile had eight times as much in probes as in the region. Only each partition's oldest search could choose an anchor, and that one is nearly always in a small piece.
The searches of ends that stay were parked before it ended. Now one more, the first to get past a few accounts, goes on too. That cut the processor time of a search from about 12 s to 7 s.

## A piece that is too large for one search

One search lives in one partition's heap, and holds 131,000 accounts. A larger piece took a rebuild of all labels, even beside a giant of billions, and was never removed where a rebuild had no room. A region has the heap of all partitions.
So a search that has seen 16,000 accounts is now carried on by one, for which an account counts as outside only if it is lower than the search's start. It goes up to an eighth of all accounts, or what a move may take. Where a rebuild has no room, it goes as far as the heap does, and a long chain has no limit on its supersteps.

The price falls on two giants that part. Each side may be explored in vain before the rebuild begins.

## Windows first

| Option | Why, or why not |
|---|---|
| Fewer probes in a late pass | That was the rule. Even the least doubled a superstep, and the ends are looked at in each one. |
| No slices in a window that has closed | On a loaded cluster most passes are of such windows, and their quarter of a window to spare would go unused. |
| **Pause as soon as any partition has no superstep to spare** | The engine already decides how much time a pass may spare, and gives none while windows wait. A pause keeps the slice's messages as the end of a pass does. |

The pace follows the spare supersteps, as the flood's does.

**The first rule starved the hub.** Slices were to share the links' supersteps again after 20 s of late windows, like the holds of repairs. Twelve machines then ran with hosts that took 30 to 50% of their time. Their windows were 2 to 10 s late, but every second or third batch had a little time to spare, and each such pass could begin the 20 s again.
The first slice got 171 supersteps in 43 s. Our wrong guess was that a cluster is either on time or late for long. A preparation now always gets some supersteps of each window, at an eighth of its pace, and those that it had beyond that count for two further windows. Twelve (`f10dedcc`) were too many, as the next run showed, and it is now four.

Half of each window then went unused. The coordinator refused a pass for the job's own work unless the last pass would have fitted before the close, and that had taken its whole 500 ms. It now asks only for the time of eight supersteps.

## On a cluster

    ./windlass bench whole --nodes 3 --cluster-option=--memory=3g --accounts 6000000 --hub 250000 --links 30000 --lookups 1000 \
        --giant random --giant-accounts 500000 --warm-up 12 --windows 12 --phases hub

The three nodes and the client had eight cores to themselves, on a machine whose other cores and disk were busy. So each core had the twelve machines' share of the hub, but about a third of their links and a fifth of their accounts.
Each row adds to the one above, and is one run with every answer exact. Other work on removals landed between them.

| | The hub shows after | Searching | Readable p99 |
|---|---|---|---|
| The region and the pause (`d385fa5f`, which needs a file of `0317e51d`) | 11.0 s | 7.6 s | 1.6 s |
| One more search that may choose an anchor (`3e1743eb`) | 9.0 s | 5.5 s | 1.5 s |
| The rest of an open window is used (`eb41aa5e`) | 7.0 s | 3.6 s | 1.5 s |

The code before them took 79 s with 8 million accounts. That is no fair comparison, since the machine's load was 225 then, and windows were late before the hub came.

The hard shapes of [the entry on heights](removal-by-heights.md#on-a-cluster) ran once each on the same eight cores. Their removals took a median of 6.9 s behind the hub (0.6.0: 24.5 s on those cores), 13.5 s behind the bridge and 18.5 s on the cycle. Links were readable after 2.7, 2.9 and 1.3 s, where 0.6.0 had 1.9 s beside the hub.
The cycle's run was before the last three changes. All three end in a rebuild. With two kills and a pause among three nodes, the hub above took 40 s, and all answers were exact.

## On twelve machines

The first row's code took 101 s, in the run with the slow hosts, beside 250,000 lookups a second, and through a pause and a kill of a node. It had neither the early anchor nor the share of late windows.

A second run had both, with a share of twelve supersteps (`fcaad8b9`). The hosts took a median of 16% of the time. **The hub took 67 s, and links were readable after 20 s,** which is worse than before any of this. Every answer was exact. The traces show where it went:

| Seconds after the first slice began | What happened | Windows were late by |
|---|---|---|
| 0 to 10 | In ten supersteps one node computed for 280 to 730 ms, and the others for about 100. | 7 s |
| 15 to 24 | No pass ended. That node was then taken out for its slow disk, and the slice was lost. | 19 s |
| 24 to 55 | The search again: 443 supersteps in three slices, none with time to spare. | 12 to 17 s |
| 55 to 62 | Reading took 2.5 s, the last check 1.2 s and the move 3.2 s. | 12 s |

- **The share kept the cluster from catching up.** A superstep with 768 reads took 30 ms of computing and as much of waiting, where we had reckoned with 10 ms. Twelve of them made each window take a whole second. So the share is now four, which should leave a third of each second for catching up. **That has not run on twelve machines.**
- **Small batches are dear.** A read cost about 37 µs there, against 15 µs or less in the slices that read 20,000 accounts at once. The slice spent all its time at the pace that is meant for late windows.
- **We do not know why one node was slow at first.** Its disk may have been failing already, since the earlier run has no such supersteps at that point. But the search that may choose an anchor is new since then, and all of those run into the same few merchants.

What to try next, in this order:

1. Run it again on machines that are on time, with a profile of the first ten seconds on the node that is waited for.
2. Give a late cluster's share as a few large supersteps, measured by the clock. The job cannot see time today, so the engine would have to grant a part of each late batch, such as a fifth, as spare time.
3. Let a region keep the links that it has read, which saves the 2.5 s of reading them again. Store what it has found cut off as it goes, since a slice of two thirds of the hub is too much to lose in a failure.
4. Shorten the move, as below.

## The move

It costs 15 to 21 µs for each account and core on three local nodes, the more in a process that has not run it before. The profile is flat: a fifth to leave, a third to enter the new nodes, and the rest is the ordinary joining of links.
We dropped the table of old roots for accounts that share the usual one, and prefetch the links' own ends. Together that is within the noise of single runs.

- *Rehearsing a hub for the nodes' start-up cache* would save at most the quarter between a first and a second move. It was not tried, since a node compiles at its start whatever the rehearsal has compiled.
- *Making the new nodes beforehand* moves their allocation out of the window, but a write to an older row is logged for readers, and costs more than an insertion. It was not built.

So a move is still linear, and the window waits for it, less the part of the window that was left when it began.
