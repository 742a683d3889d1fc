# Removal by heights

**Problem.** A [repair](repairs-beside-the-windows.md) races along the tree of the links that joined. In a random giant both sides of such a link are often huge, so 1,000 removals take about 130 supersteps and
900,000 messages. Repairs then fall behind, grow, and are given up for a rebuild of all labels. `bench whole` hid that, because its retractions cut off only small pieces.
With removals from all of a giant (`d59cc673`), 0.6.0 takes a median of 32 to 35 s, and its windows are up to 6 s late meanwhile.

**Outcome.** A search by *heights* takes 2.6 s there, and its cost does not follow the ring's size. It was built beside the races (`b0139040`), and has replaced them (`a69e7e27`). The races are last in that commit's parent, which is also where
`RemovalCosts` can compare the two. It does not help a long cycle or two giants that part. [Switching it on](#switching-it-on) has the latest figures, and [the plan](removal-by-heights-plan.md) the stored format.

## The design

An account may have a *height*, and one link *down* to a lower account. These links form a *tree*, whose lowest account is its *anchor*. An account that loses a link is an *end*. It is *firm* if it is in its ring's tree and keeps its link down.

> If every end that stays is firm, all that stays of a ring is connected.

Each piece of a ring that has come apart contains an end, and all firm accounts lead down to one anchor. An end that is not firm searches outwards. It either finds a lower account and stores the way there,
or runs out of links, and then all that it has seen leaves the ring. A *flood* gives a ring its first heights, outwards from the anchor. Heights only ever fall, so writers need no locks.
This is the lowering half of Gafni and Bertsekas's link reversal.

Five choices differ from the sequential model that we began with. That model ran each search in one instant, which hid what they are for.

| The model | What was built | Why |
|---|---|---|
| A cut-off set must be proved closed, and a new link into it starts the search again. | Any account may leave. Its neighbours then become ends too. | Searches become mere hints, and traffic cannot starve a removal. |
| An account has a height only while its parent is the root, so floods rewrite parents. | A row names its tree, and a root names the trees that count. | Hooks and lists of members are stored relative to parents. Now they stay as they are. |
| A way must be stored before any root changes. | Trees are ordered, and the stronger one wins. A tree that loses accounts to a foreign one is told, and counts no more. | Searches run beside windows that change roots all the time. |
| The anchor moves by turning its way round. | A new tree is planted. The previous one still counts if its anchor is firm like any other end. | One step serves a first tree, a lost anchor, a worn tree and a ring that has grown. |
| A search stores its own ways. | The pass stores them (`HeightKeeper`). | A suspended search may be lost in one partition and not in another, which would store half a way. |

**Ordinary windows write no heights.** A new link cannot break the rule. A new account has no height until a removal or a flood reaches it. When rings merge, only the survivor's trees count, and nothing is written for that.
A ring gets a new tree when a removal finds that its size has passed a power of two, or that it has had half as many ends as it has accounts. The old tree serves meanwhile.

## Counted

`RemovalCosts`, in the tests of `components`, runs the real job in one process with 24 partitions, and compares every label and size with a union-find at the end. All runs were exact.

    scripts/test HeightPackingTest    # builds it, and writes the class path
    java -cp components/target/classes:components/target/test-classes:$(cat components/target/test-classpath) \
        dev.windlass.components.contraction.RemovalCosts random 5000000 1000 5

A batch removes 1,000 random links, and in the generated graphs but the cycle adds as many. Its figures include setting the tombstones and the window's own links, which alone take about 11 supersteps.
*Lookups* are sets of links and single hooks that were fetched, which on a cluster are reads from disk. *Writes* are rows set or appended. *Heap* is the most loop state, without messages.
Each cell is **races → heights**: the median of three batches against five, after a first one. For the real graphs it is five each.

| Graph | Accounts | Supersteps | Messages, thousands | Lookups, thousands | Writes, thousands | Heap, MiB |
|---|---|---|---|---|---|---|
| Random, of mean degree 3 | 500,000 | 144 → 30 | 611 → 47 | 507 → 7.9 | 33 → 4.9 | 43 → 0.8 |
| | 5 million | 131 → 31 | 930 → 55 | 735 → 8.4 | 40 → 4.9 | 64 → 0.9 |
| Barely connected, of degree 1.2 | 500,000 | 277 → 80 | 456 → 177 | 262 → 46 | 75 → 68 | 27 → 3.0 |
| | 5 million | 292 → 75 | 688 → 154 | 428 → 39 | 74 → 62 | 43 → 2.8 |
| Two giants, while their bridge stays | 500,000 | 119 → 29 | 599 → 48 | 494 → 8.3 | 34 → 5.0 | 41 → 0.8 |
| | 5 million | 122 → 30 | 808 → 56 | 633 → 8.3 | 40 → 4.9 | 57 → 0.9 |
| A giant and a hub, while that stays | 500,000 | 140 → 28 | 591 → 42 | 485 → 7.2 | 36 → 5.4 | 40 → 0.8 |
| | 5 million | 130 → 29 | 795 → 48 | 633 → 7.2 | 38 → 5.5 | 55 → 0.9 |
| Bitcoin OTC | 5,881 | 45 → 25 | 59 → 20 | 31 → 3.9 | 6.6 → 3.5 | 3.8 → 0.5 |
| The same, 100 links | | 33 → 18 | 5.6 → 1.9 | 4.0 → 0.4 | 0.7 → 0.3 | 0.4 → 0.2 |
| CollegeMsg | 1,899 | 49 → 26 | 48 → 15 | 25 → 3.6 | 3.7 → 1.9 | 3.3 → 0.4 |
| The same, 100 links | | 29 → 17 | 5.2 → 1.6 | 3.9 → 0.4 | 0.3 → 0.2 | 0.4 → 0.2 |

The real graphs are SNAP's, by Kumar and others and by Panzarasa and others. The worst batch by heights took 36 supersteps on the random graphs, and 122 on the barely connected ones.
Of a random giant's 31, the search takes 15, and the window has to wait for 7 or 8. Races moved 3,000 to 4,000 accounts there, and heights the 150 that were cut off.

These are the hard cases, one batch each. A star marks a repair that was given up, and includes the rebuild.

| Work | Accounts | Supersteps | Messages, millions | Lookups, millions | Writes, millions | Heap, MiB |
|---|---|---|---|---|---|---|
| The first batch of a random giant, with its flood | 500,000 | 120 → 47 | 0.6 → 4.1 | 0.5 → 1.1 | 0.03 → 1.0 | 44 → 98 |
| | 5 million | 118 → 96 | 0.9 → 16 | 0.7 → 5.8 | 0.04 → 9.5 | 61 → 139 |
| 1,000 links of a cycle | 500,000 | 470\* → 470\* | 4.9 → 4.5 | 3.7 → 3.5 | 1.5 → 1.5 | 107 → 107 |
| | 5 million | 643\* → 639\* | 28 → 28 | 31 → 31 | 20 → 20 | 131 → 131 |
| The bridge between two giants | 500,000 | 477\* → 134\* | 3.7 → 4.3 | 3.0 → 3.2 | 1.0 → 1.5 | 101 → 101 |
| | 5 million | 751\* → 409\* | 28 → 33 | 29 → 31 | 13 → 18 | 102 → 102 |
| A hub of 55,000, which cuts off 150,000 | 500,000 | 317 → 88 | 3.7 → 5.5 | 1.4 → 1.0 | 1.6 → 2.5 | 149 → 79 |
| A hub of 550,000, which cuts off 1.5 million | 5 million | 449 → 137 | 33 → 50 | 12 → 9.1 | 16 → 25 | 1,195 → 783 |

So **a flood is the price.** It costs about three messages, one lookup and two writes for each account, once, and again after a sixth of the links have gone. In a giant of 5 million, heights have paid for that in
messages after about 18 batches. The first batch on a real graph took 165,000 to 480,000 messages, against 4,000 to 47,000.
A hub costs more messages than with races, since each of its neighbours searches. Where we counted by kind of message, the giant was also flooded again.

**Churn.** A random graph of 50,000 accounts had all of its links replaced three times, 1,000 in each batch, with no rebuild for a failed search. In the three turnovers the median batch took 33, 35 and 37 supersteps, and 67,000, 68,000 and 73,000 messages.
The worst, with a flood, took 54 supersteps. That is nearly level, but not quite, and a longer run has to show whether it stops. This runner never purges tombstones, so the entries that were read doubled.

## On a cluster

    ./windlass bench whole --nodes 3 --cluster-option=--memory=3g --phases calm --accounts 100000 --hub 0 --links 5000 --lookups 300 \
        --warm-up 12 --windows 20 --giant SHAPE --giant-accounts 5000000

0.6.0 and heights took turns, three runs each, on an idle machine with 32 cores. The five shapes ran side by side: the random giant's three nodes and client had eight cores, and each of the others six.
Windows lasted a second, with 1,000 removals in each. Every answer and count was exact. The build with heights was `b0139040` with the switch on, but without the two changes that "What failed" ends with.

| Seconds until published, in each run | 0.6.0: median | worst | Heights: median | worst | Readable p99: 0.6.0 | heights |
|---|---|---|---|---|---|---|
| Random | 34.5; 31.5; 34.5 | 43.5 | **2.55; 2.56; 2.56** | 2.6; 4.6; 3.6 | 3.4 to 5.9 | 1.0 to 2.3 |
| Barely connected | 49.5; 52.5; 50.5 | 61.5 | **3.7; 2.6; 3.7** | 8.9; 6.9; 9.9 | 6.3 to 6.9 | 1.4 |
| With a hub of 550,000 | 29.5; 29.5; 25.5 | 38.5 | 29.3; 28.5; 28.7 | 37.5 | 4.6 to 5.1 | 3.4 to 4.7 |
| With the bridge | 34.5; 27.5; 27.5 | 43.6 | 35.5; 37.8; 34.5 | 44.5 | 4.4 to 5.6 | 3.3 to 3.4 |
| A cycle | 31.5; 31.5; 29.5 | 40.5 | 41.5; 39.5; 39.5 | 50.5 | 1.6 | **4.0 to 4.7** |

- The goal for the random giant was a median of 2.5 s and a worst of 6 s. A request comes in the middle of its window, and shows two windows later, so 2.55 s is the floor of this schedule.
- In the last three rows, the other removals wait behind the hard case. By the medians heights take 1.0, 1.3 and 1.25 times as long as 0.6.0, where 1.5 was allowed.
- **On the cycle, windows are later than in 0.6.0.** The cause is [below](#switching-it-on).

Two more runs had `b0139040` with the switch on, on eight busy cores and a random giant of a million. Four nodes had three kills and three pauses in 90 s, two of them the coordinator's:
all 131,032 answers were exact, and removals took a median of 2.6 s and at worst 7.7 s. Three nodes had 1,000 removals a second for two minutes with no rebuild, and their disks grew from 275 to 488 MB, of which about 125 MB came with the first flood.
0.6.0 had six rebuilds there, and reached 1,706 MB.

Nothing has run on separate machines, or with more than 5 million accounts.

## Switching it on

These are single runs of [the same command](#on-a-cluster) on an idle machine, with the five shapes side by side. Every answer was exact. The columns are not three alternating runs each, since the machine was short of time.
Each cell is the median and the worst until published, and then the p99 until a link was readable, in seconds.

| | 0.6.0 | `a69e7e27`, just switched on | `abc4cd0e`, with [windows first](windows-before-repairs.md) | The same, beside the run with 50 million |
|---|---|---|---|---|
| Random | 29.5; 38.5; 6.2 | 2.55; 3.8; 2.1 | **2.55; 3.6; 1.2** | |
| Barely connected | 48.5; 57.5; 6.2 | 3.7; 7.9; 1.4 | **2.56; 4.9; 1.2** | 6.0; 10.2; 1.8 |
| With the hub | 26.5; 35.5; 4.5 | 34.6; 42.5; 3.9 | 21.5; 29.5; 3.4 | 26.5; 32.5; 5.5 |
| With the bridge | 26.5; 35.5; 4.6 | 22.8; 28.8; 3.8 | 23.5; 28.5; 3.0 | 25.5; 31.5; 3.1 |
| A cycle | 29.5; 38.5; 1.6 | 32.5; 41.5; 4.9 | 34.5; 43.5; 4.3 | 43.5; 52.5; 5.8 |
| Random, 50 million accounts, 60 windows | | 5.0; 18.8; 4.4 | **30.2; 59.1; 1.7** | |

- **Why windows are later on the cycle.** It is the rebuild, in both releases. 0.6.0 spent the measured windows in a vain repair, with a lag of 0.6 s, and its rebuild then had up to 2.4 s after the links had stopped. Heights give up sooner, so their rebuild falls within the measured windows.
- **Ten times the accounts missed the goal of 1.5 times as long.** The first removal waited 60 s and 784 supersteps, and all others behind it. After that a repair took 17 to 22 supersteps, as with 5 million. By the code there were two causes, which are mended since:
  each partition's retries restarted the others' pauses, and the search that should choose the first anchor gave way to ends that then waited for it. The second cost 120 of 148 supersteps in a ring of 2,000. **That size has not been run again.**
  The first flood still grows with the ring, and on eight cores it goes on for minutes behind the first removal.
- **The real graphs** take 25 supersteps and 21,000 messages for 1,000 links, where races took 45 to 49 and 48,000 to 59,000. Their first batch takes 39 to 45, and up to 400,000.

With both mended (`f83b8345`), the first removal among 5 million took 4.5 s and 73 supersteps in one run, against 10 s and 125. Its median was 2.54 s, and the worst 2.58 s.
With 15 million and 30 windows it took 9.1 s and 102 supersteps, and the flood went on through the run: a median of 3.8 s, and at worst 9.9 s. So ten times the accounts probably still miss the goal on eight cores, until their first flood has ended. [Meeting a partial flood](meeting-a-partial-flood.md) has since removed that wait, and the window that every removal lost.

**Ten minutes** of the random giant, just before the second of those fixes, had no rebuild, and all 796,888 answers were exact. The cores were shared with builds and tests. The median was 2.54 s, and the worst 12.6 s, at the start, behind the first flood.

### The second forest

Retractions by name go on beside a rebuild, so its forest has to be repaired too. The races did that after every eight slices.

| Option | Why, or why not |
|---|---|
| Heights of its own from the start, as planned | Until it has all links, its rings are mere parts of the true ones. A flood follows stored links, so each part's tree would overrun its neighbours', and those would be planted again without end. We saw that on paper. |
| One table, which the second forest takes over at the end | It saves 8 bytes an account. But the live forest could not be repaired during the whole flood, and its paths would lose their way. |
| **Heights of its own, and one repair once it has all links** | Its trees stay when it takes over, so that flood is not wasted. |

The live forest has to wait while the second is checked, since the store drops links that have been removed. But the first search is long, as it waits for the flood. So the live forest goes on during that one, which is then thrown away but for its ways.
A second forest also no longer goes ahead of a live one that is stuck. What has piled up takes one repair after the switch.

### Memory

We had planned a row for every account from the first tree on. A cluster that was 70% full then could not remove a link from a ring of 1,000, which 0.6.0 could. Joining such a ring anew as a whole was tried first. It left giants stuck,
and failed even there, since a pass does not know at its entry that memory is short. Heights now start in a keyed table (`0314b127`), and get a row for every account only for a large ring, and only if that fits.
Otherwise a flood goes on only while a search waits for it, and searches go further. So a cluster whose caps keep rings small never pays the 8 bytes.

### Falling back early

- A hub with more than one link for 16 accounts goes straight to a rebuild, where that has room. Retractions by time do not, since each rebuild costs disk and others can overtake them.
- A search may follow a chain for one superstep for each 500 accounts of a partition, between 400 and 2,500. Giving up after 400 is right where a rebuild takes 10 s, and wrong where it takes an hour.

### Data of 0.6.0

Three nodes of 0.6.0 with 500,000 accounts and stored bypasses were killed during a rebuild, once while it joined and once while it counted, with retractions by name pending. The new build went on from there under further removals.
All labels and 30 paths were exact in the last old window, in the first new one with a retraction, at the switch and at the end.

## What each part gains

These are single runs with 200,000 accounts and 400 links in a batch, before the fix for repeated pages. They give the supersteps and thousands of messages of the median batch.

| | Giant with a hub | Barely connected |
|---|---|---|
| As built | 29; 19.5 | 59; 75 |
| No probe is sent on without asking its search | 30; 15.6 | 72; 68 |
| No probe runs down the tree | 30; 20.7 | 70; 75 |
| Two probes of a wave run down, instead of eight | 27; 15.4 | 65; 68 |

Neither shows a gain beside a hub. In the thin graph each seems to save a sixth of the supersteps, but other runs as built took 64 to 69, so that is little more than noise. Running down should matter more in larger giants, where the lowest end has further to go. That was not measured apart.
Letting a search that has a height give way to a lower end cut the heap for the hub of 55,000 from 207 to 81 MiB, and its messages from 10.7 to 5.7 million. Roots began to announce their new trees in the same change, and at 200,000 accounts that case had varied from 2.0 to 7.6 million between runs.

## Other designs

Only races and heights were built in the product. The others were counted by the sequential model, with 10 million accounts. Its cells are rounds and messages, without tombstones, the final wait or the first flood.

| | Random giant, 1,000 links | The top merchant of a payments graph | Why not |
|---|---|---|---|
| Races | 32; 143,000 | 24; 5 million | The product takes three times the model's rounds. |
| Search from both ends, and store nothing | 12; 2.8 million | 18; 16 million | It grows with the square root of the giant. |
| Exact levels that are trimmed and grown again, as in KickStarter | 28; 33,000 | 24; 63 million | Losing a low hub resets the whole giant. |
| Heights | 15; 10,000 | 56; 1.5 million | |

## What failed

- **The wrong guess: that the model's 10,000 messages would carry over.** Its rounds did, but the product's batch has 55,000 messages. About 10,000 are tombstones and new links. Most of the rest are probes that are still under way when another has
  found the way, and a report and leads for each. The model stopped a search in an instant.
- **The wrong guess: that an anchor is a random account.** It is the start of the first search to see 1,024 accounts, and searches beside a hub get there first. So retracting the hub seems to take the anchor nearly always.
- **A rebuild hides a search that never ends.** All answers stayed exact while two of the rules were left out, because the repair gave up after its supersteps. The tests now also assert that none is given up.
- **A search could go round for ever.** A busy account's links are in several partitions. A probe that was sent on round a cycle read the account again, which gave new leads to the same pages. About one batch in 150 of a random giant,
  and more of a thin one, ended in a rebuild that way. A search now remembers its pages.
- **Late passes got as much work as early ones.** On [fifty machines](../loop/where-the-time-goes.md) that is what made windows late. A superstep without time to spare now sends 512 probes from each partition,
  and floods an eighth as much. What that gains has not been measured.

## Checked

`HeightRepairTest` compares labels, sizes, tags, members, rankings, merges and splits of every window with an oracle, and checks every stored height against the links that bind. Its seeds vary caps, kinds, passes, spare time and budgets,
lose suspended searches, and restore the loop at every superstep. It runs 24 seeds, and 500 more passed once.

Eight rules were left out in turn, and the tests caught six: telling a leaver's neighbours, making the previous anchor an end, clearing a leaver's row, dropping all trees at a rebuild, noticing a foreign tree, and asking the roots again.
**No test needs the other two:** judging all ends again in the final check, and waiting there until no offer is under way. Both guard against a flood that changes an end while its search is suspended or about to end.
