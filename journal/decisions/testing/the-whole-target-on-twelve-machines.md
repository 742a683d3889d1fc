# The whole target's rates on twelve machines

## The question for many machines

The [last run](../loop/twelve-machines-with-heights.md) had 32,000 lookups a second by HTTP, no pause and no lost zone, and its hub took 56 s. Since then a hub's ends explore together, slices pause when a pass has no spare time, and lookups have their own connections.
On one machine a round trip takes a twentieth of what it takes between machines, and 32 cores cannot carry these rates. So only machines can tell: **do twelve eight-core machines hold a million links and 250,000 lookups a second with removals from anywhere, through a burst, a hub, a pause, a kill and a lost zone?**

## The first run

This is one run of `d60c0f14`. Twelve machines of eight cores and 32 GiB stood in three zones, without TLS, with `--window 1s --grace 0s --max-retry-wait 0s --clock manual --keep-links 30`. Four more each ran a share of this:

    windlass bench whole --accounts 320000000 --preload-links 24000000 --links 1000000 --lookups 250000 --pipelines 3 --hub 3000000 --giant random --giant-accounts 50000000 \
        --warm-up 60 --windows 30 --phases calm,burst,calm,hub,calm,pause,kill,zone,calm

The 368 million accounts took three quarters of the disks' budget. A node was paused for 10 s, another killed for 10 s, and a zone killed for 20 s. **All 287 million answers were exact,** and no link was late.

**The hosts were busy.** In the first three phases they took 1 to 39% of a machine's time, and 25% of the median one's, where the last run had 5%. That is about two fifths of the time that the median machine wanted. Loading took 414 s, where 0.6.0 took 146 s on other hosts.
I also built two minutes too early, and so the run lacks the second of the hub's two changes.

| Phase of 30 s | From acknowledged to readable, p99 | Removals' median | Lookups: median; p99 | Never sent | Bare round trip, p99 | Acknowledgements, p99 |
|---|---|---|---|---|---|---|
| Calm | 5.5 s | 6.5 s | 290 ms; 1.7 s | 0.5% | 33 ms | 0.24 s |
| A burst of 2.2 million | 6.9 s | 23 s | 400 ms; 2.0 s | 0.7% | 37 ms | 0.31 s |
| Calm | 6.5 s | 5.7 s | 180 ms; 1.4 s | 0 | 31 ms | 0.23 s |
| A hub of 3 million, which took 101 s | 10.2 s | 124 s | 250 ms; 1.6 s | 0 | 33 ms | 0.30 s |
| Calm | 11.3 s | 95 s | 390 ms; 2.4 s | 3% | 41 ms | 0.34 s |
| A pause | 18.6 s | 65 s | 600 ms; 3.2 s | 10% | 39 ms | 1.4 s |
| A kill | 16.0 s | 44 s | 250 ms; 1.6 s | 1% | 34 ms | 0.37 s |
| A zone | 15.8 s | 46 s | 460 ms; 4.2 s | 8% | 40 ms | 0.72 s |
| Calm | 15.5 s | 19 s | 310 ms; 2.3 s | 2% | 66 ms | 0.63 s |

Each cell is the worst of the four clients. So on such hosts twelve machines carry the rates, and miss every goal for delay. Still, 30 to 50% of most machines' time was idle.

- **Lookups waited for one thread.** Each node walked all its lookups on the thread that reads their messages. It used 186 to 197 s of processor time in about 300 s, or 28 µs for a lookup, so with the hosts' share it was full.
- **Windows waited at barriers.** In the first three phases a superstep took 48 ms. Of the time in passes, 16% was computing, 41% waiting for the last node and 33% messages under way. No node was last for more than a fifth of that wait, so taking work from slow machines cannot help much.
  Four machines were given fewer partitions, 57 s after the start.
- **Removals give way to late windows,** and windows were always late.

## The question for a second run

That run led to three changes. A large removal now gets 12 supersteps of every window, however late. A Redis connection may have 32,768 ids under way, where 4,096 had bound once a read took 49 ms. Further threads read the tables when the first falls behind.
None can be judged without real round trips. **Does the hub now take 20 s at the earlier load of 32,000 lookups, and what are the lookups' times at each rate?**

## The second run

This is one run of `fcaad8b9` on new machines, with `--phases calm@1:0.128,hub@1:0.128,calm@1:0.128,calm@1:0.5,calm,burst,pause,kill,zone,calm`. **All 210 million answers were exact,** no link was late, and every lookup was sent.
The hosts took 15% of the median machine's time, and 38 to 46% of one's. Loading took 178 s.

| Phase of 30 s | Lookups a second | From acknowledged to readable, p99 | Removals' median | Lookups: median; p99 | Bare round trip, p99 | Acknowledgements, p99 |
|---|---|---|---|---|---|---|
| Calm, while the giant was getting its heights | 32,000 | 4.6 s | 4.1 s | 35; 163 ms | 31 ms | 0.52 s |
| A hub of 3 million, which took **67 s** | 32,000 | **20 s** | 65 s | 38; 115 ms | 27 ms | 0.65 s |
| Calm, with the hub under way | 32,000 | 18 s | 35 s | 41; 222 ms | 27 ms | 0.28 s |
| Calm, with its last 7 s | 125,000 | 11 s | 6.4 s | 46; 141 ms | 22 ms | 0.25 s |
| Calm | 250,000 | 2.2 s | 3.5 s | 57; 144 ms | 32 ms | 0.18 s |
| A burst | 250,000 | 4.6 s | 6.2 s | 86; 631 ms | 50 ms | 0.29 s |
| A pause | 250,000 | 3.5 s | 3.1 s | 55; 780 ms | 37 ms | 0.92 s |
| A kill | 250,000 | 2.8 s | 4.6 s | 56; 150 ms | 35 ms | 0.27 s |
| A zone | 250,000 | 3.3 s | 3.3 s | 66; 700 ms | 38 ms | 0.30 s |
| Calm | 250,000 | 3.8 s | 4.3 s | 95; 473 ms | 41 ms | 0.32 s |

Lookups and round trips are the worst of the four clients. The other columns are the first client's. In the last phase the clients' own hosts took 17 to 41%.

| Milliseconds after the window's end: half of the nodes; 90%; the last | Calm, with 250,000 lookups | The hub |
|---|---|---|
| **Until it is published: median; worst** | **921; 1,366** | **14,225; 19,144** |
| The limit, as [counted before](../loop/where-the-time-goes.md#the-table) | 33 | 33 |
| heard of the close | 142; 149; 150 | 145; 153; 165 |
| began the last pass | 361; 365; 366 | 10,093; 10,099; 10,107 |
| passed its last barrier | 815; 817; 818 | 13,750; 13,761; 13,764 |
| synced its changes | 858; 880; 886 | 13,980; 14,098; 14,179 |
| Of the time in passes: computing; waiting for the last node; messages under way; disks and standbys | 14; 37; 36; 12% | 34; 49; 11; 5% |
| Supersteps in a pass; a superstep | 17; 30 ms | 55; 56 ms |
| Why the last were last | slower machines: three shared 62% of the wait | more work, on those machines too |

- **The lookups' rate now holds.** The hosts were quieter too, so the run does not say how much the two changes gained. The thread that reads lookups was 58% busy, and the further threads were hardly used. So the limit on a connection's ids was probably the cause.
- **A lookup takes about ten typical round trips, also at an eighth of the rate.** The goal for the p99 is 10 ms more than three bare round trips, or about 106 ms here. That is missed by a third when calm, and sevenfold around a pause.
- **Faults and the burst meet their goals for freshness,** and the calm phases miss theirs.
- **The hub is worse again.** After 27 s a node was left out for a slow disk, and the search started again. From then it took 39 s. Windows were 7 s behind before that fault too. [The hub's own page](../state/a-hub-costs-what-it-cuts-off.md) has the causes.

## The question for a third run

The second run left two things that one machine did not show. A late cluster now gives a large removal four supersteps of each window in place of twelve, and one node computed far longer than the others when the hub's search began.
**Do windows now stay on time beside the hub, and what does the slowest node do in the search's first seconds?** The nodes are profiled for that, and in a calm phase too.

## The third run

This is one run of `1320e31f` on new machines, with `--phases calm@1:0.128,calm@1:0.128,hub@1:0.128,calm@1:0.128,calm@1:0.128,calm` and no faults. All 53 million answers were exact.
The hosts took 10% of the median machine's time, and 20, 32 and 45% of three machines'. The machines were idle for 55% of the time.

| Phase of 30 s | Lookups a second | From acknowledged to readable, p99 | Removals' median | Lookups: median; p99 | Bare round trip: median; p99 |
|---|---|---|---|---|---|
| Calm | 32,000 | 2.6 s | 4.4 s | 26; 101 ms | 2.5; 24 ms |
| A hub of 3 million, which took **94 s**, and the minute after its request's phase | 32,000 | **8.7 to 13.7 s** | 43 to 102 s | 40; 164 ms | 3.7; 33 ms |
| Calm, with the hub's last seconds | 250,000 | 11.4 s | 17 s | 74; 779 ms | 5.1; 40 ms |

**The smaller share helped neither side enough.** The hub's first slice took 64 s for 476 supersteps, and windows were still late.
Our wrong guess was that such a cluster has time to spare when it is calm. Passes filled 91% of the calm phase, with 27 supersteps for each window. A superstep took 30 ms, and so did most that had under a hundred messages.
Only 5 ms of that was computing. So on these hosts supersteps are dear and computing is cheap, and a large removal should take few supersteps with much work in each.

## The question for a fourth run

A superstep with two messages took 12 to 17 ms there, and takes under one on a single machine. So only machines can tell **which of these shortens it: sending directly in place of through relays, spinning at barriers, or fewer hand-overs between threads.**
A trial build changes those three by the window's number, so that all meet the same hosts. Every second machine also uses another congestion control. A third of the accounts is enough.

## The question for a fifth run

A large removal now takes few, large supersteps, a far slower machine gets no partitions, and lookups ask both holders at once where answers are slow. All three answer to the delays of real machines.
**Does the hub now take 20 s, and what are the lookups' times at the full rate and around a pause?**

## The fifth run

The fourth is in [what a window waits for](../loop/what-a-window-waits-for.md). This is one run of `f0b9ab7a`, with `--phases calm@1:0.128,calm@1:0.128,hub@1:0.128,calm@1:0.128,calm,calm,pause`. All 109 million answers were exact.
The hosts took 10% of the median machine's time, and 28% of two machines'. One of those two was given no partitions. The figures are the first client's.

| Phases of 30 s | Lookups a second | From acknowledged to readable, p99 | Removals' median | Lookups: median; p99 | Bare round trip: median; p99 |
|---|---|---|---|---|---|
| Calm, twice | 32,000 | 2.2; 2.0 s | 4.3; 3.6 s | 33; 124 ms | 2.9; 23 ms |
| A hub of 3 million, which took **30 s** | 32,000 | **7.5 s** | 19 s | 37; 139 ms | 2.9; 23 ms |
| Calm, twice | 250,000 | 1.5; 2.0 s | 2.9; 3.1 s | 43; 95 ms, and 53; 168 ms | 4.1; 24 ms |
| A pause | 250,000 | 3.7 s | 5.8 s | 50; 505 ms | 4.6; 28 ms |

The hub waited 3.6 s for two ordinary repairs. Its search took 17.6 s and 242 supersteps, reading 3.4 s, the last check 1.5 s and the move 2.9 s.

## The question for a sixth run

The search has since lost three causes of delay, which [the hub's page](../state/a-hub-costs-what-it-cuts-off.md) lists. **What is left of its 242 supersteps?** There is still time to act on the answer.

## The question for the last runs

The sixth run is on [the page about overtime](../state/urgent-work-gets-overtime.md). It had an eighth of the lookups, and no faults.
**Does the release hold the whole schedule at the full rates throughout, the hub included?** And where twelve machines miss a goal, **do twice as many meet it?**

## The release on twelve machines

This is one run of `0410ff67`, with `--phases calm,calm,burst,calm,hub,calm,pause,kill,zone,calm` and 250,000 lookups a second throughout. [The manual](../../../docs/performance.md#twelve-machines) has its table.
All 327 million answers were exact. The hosts took 12% of the median machine's time, and 20 to 27% of four machines'. Loading took 187 s.

| | Goal | Result | Why it is missed |
|---|---|---|---|
| Readable, p99: calm | 2 s | 1.9 to 2.2 s | A second is the window's own length. Most of the rest is barriers, which the removals' repairs share. |
| With a kill; a pause; the burst | 5 s | 2.5; 2.8; 2.2 s | |
| With a hub | 5 s | 11 s | The move held one window for 3.5 s, and the removals that had waited for the hub then made late windows later. |
| Without a zone | 7 s | 6.3 s | |
| Removals' median | 5 s | 3.0 to 4.3 s; 5.5 to 6.4 s in the burst and around the zone | Removals give way to late windows. |
| Lookups, p99 | 10 ms more than three bare round trips, so 67 to 115 ms | 125 to 272 ms; 1.8 s around the zone | A lookup waits for the round before it, and then for up to three steps, each of which meets the slowest machine. |

In the zone's phase, up to 2.5% of a client's lookups were never sent. Acknowledgements had a p99 of 0.10 to 0.25 s, and of 1.1 s in that phase. At most 0.3% of requests were retried.

## Twice the machines

The same build and schedule ran once on 24 such machines. **They did far worse, and so more machines are no cure here.** The hosts took 12% of the median machine's time again, but 42 to 58% of four machines'.

| Phases | Readable, p99 | Removals' median | Lookups, p99 |
|---|---|---|---|
| Calm and the burst | 14 to 20 s | 21 to 53 s | 184 to 337 ms |
| The hub, which took 46 s, and the calm after it | 31 to 49 s | 198 to 227 s | 298 ms |
| A pause, a kill, a zone, and calm | 65 to 82 s | 88 to 168 s | 403 to 685 ms |

These are one client's figures, and its 92 million answers were exact. My time limit ended the other three before they had reported, so their answers were not judged.

A superstep took 65 ms, of which 8% was computing and 51% waiting for the last node. At about 16 supersteps for each window, that leaves nothing for catching up. A pass covered three or four windows of the backlog, and its supersteps show that they did not all share one loop.
Of the three machines that were waited for most, two were never found to be slow, although their hosts took 43 and 49% of their time. `Paces` compares the time that nodes take for their work, so it probably misses a machine that is slow to wake.

So twelve is the only size that we know to carry the rates, and no size that we tried meets every goal for delay on such hosts. What to try next:

1. Judge a machine by how long the others wait for it at barriers, as well as by its computing.
2. Let a whole backlog share one loop, so that a cluster that is behind needs fewer supersteps for each window.
3. Let the removals that waited for a hub wait until windows are on time again.
4. Answer a lookup in one step, by giving every node the large rings' roots.
