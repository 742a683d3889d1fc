# Urgent work gets overtime

**Problem.** On [twelve machines](../testing/the-whole-target-on-twelve-machines.md#the-third-run) beside a million links a second, a hub of 3 million took 94 s to show, and links were readable only after 14 s meanwhile. The goals are 20 s and 5 s, and 0.6.0 took 34 s and 13 s.
The hub was [prepared in slices](a-hub-costs-what-it-cuts-off.md) that used the time which passes had to spare. Those machines had none, even when calm.

**Outcome.** A job can call its work *urgent*. The engine then lets it make windows late by a fixed amount, and gives it a third of each window beyond that. The search also does far less, since most of its work had gone into another giant's flood.
On twelve quiet machines the hub then took 13.6 s, with links readable after 3.9 s. **On busy ones, beside 250,000 lookups a second, it took 25 s and 10.9 s, which misses both goals.** **The move still holds a window for over its 2 s.**

## What the trace said

The first slice took 64 s and 476 supersteps. We had blamed the pace alone, and the profile and the counts of messages showed three more causes.

| Seconds | What happened | Why |
|---|---|---|
| 0 to 21 | Searches and a flood, with 200,000 to 800,000 messages in a superstep | The hub's ring had no tree, so all 3 million ends searched by themselves, and waited for a flood. **That flood was mostly the other giant's.** Both shared one queue, so each level of the new tree waited for a level of the old one. |
| 21 to 32 | Rows of heights were added for all accounts, with syncs of up to 1.8 s | The flood had reached a twelfth of the accounts. |
| 32 to 42 | One wave of 41 million messages, and the region's end | It had grown into the ring while there was no tree to meet. |
| 42 to 64 | Searches again | Those that had begun before the region went on, at an eighth of their pace. |

The last column is our reading of the trace and the code. A test reproduces the shared queue and the searches. [An earlier entry](preparing-a-large-removal.md#on-a-cluster) had suspected that queue, found no run in which it mattered, and dropped the idea. It takes a second giant whose flood has not ended, and a cluster without spare time never ends one.

In the run before, one node had computed up to seven times as long as the others. In this one the last node was nearly always one whose host took 20 to 45% of its time. With 96 partitions in one process, no partition stands out now. So we did not confirm that searches crowd at the busiest merchants, but only 16 in each partition are left that could.

## The options for time

A window of a million links needs about 15 supersteps and 430 ms there, nearly all of it at barriers. A cluster that is on time runs two or three passes for each window, and so fills the second. One that is a little late runs one.

| Option | Why, or why not |
|---|---|
| A fixed number of supersteps in each window, at a low pace | That was the rule. Twelve kept the cluster from catching up, and four starved the hub. A read in a small batch costs two to three times as much. |
| Overtime for a batch's first window only | Built first. We had guessed that late windows share one loop. At this rate each has its own, and the hub then missed most of their supersteps. |
| **Overtime for each window, by the clock** | The work goes on until the batch's first window has been due for 1.5 s, and for a third of each window in any case. |
| Work on the idle cores between barriers | Over half of the cores' time is idle. But a partition's state belongs to its step, so this needs a second kind of turn in the engine. Not built. |
| A thread for each of nine or ten partitions on eight cores | The machines that are waited for are the slow ones, which have fewer partitions already. Not built. |

Only a removal by name is urgent, since all later ones wait for it. An expiry can be overtaken, takes minutes and comes every hour, so it keeps the old rule.

An urgent slice never pauses, since most of its supersteps are short and the links' barriers are there anyway. It reads only while it has time, and then up to 37,000 accounts at once. Before the move the cluster has up to 3 s to catch up, where it had 20.

## What each change gained

Four nodes with two partitions each shared eight cores. Each partition had the twelve machines' share of the hub and of the links:

    ./windlass bench whole --nodes 4 --cluster-option=--memory=4g --cluster-option=--partitions=8 --accounts 10000000 --hub 250000 --links 80000 \
        --lookups 300 --removals 120 --giant random --giant-accounts 500000 --warm-up 12 --windows 22 --phases hub

To stand in for the network and for slow hosts, a trial build slept in each superstep for 20 ms and 70% of its computing, and for 80 ms after each pass. The machine's other cores were busy. Each row adds to the one above, and every answer was exact.

| | The hub shows after, in each run | Readable p99 | Supersteps of searching |
|---|---|---|---|
| Before (`1320e31f`) | 23.2; 17.8; 21.6 s | 3.5; 3.1; 3.9 s | 163 in the first run |
| Overtime for the first window, and 16 searches for the first tree | 18.1 s | 3.4 s | 113 |
| Overtime for each window, large reads, one slice, and a region that waits for the flood | 16.6 s | 3.9 s | 106 |
| Waiting ends are not judged, and a sparse row is looked up once (`2ea7a34f`) | 14.1 s | 3.4 s | 86 |
| A queue for young trees (`f0b9ab7a`) | 15.0; 13.7; 16.0 s | 3.3; 4.0; 4.3 s | |
| Shorter tails and a smaller region (`5cbd5d3a`), at a load of over 100 | 15.7; 15.3 s | 5.2; 4.8 s | 81; 83 |

Without the sleeps, one run each took 8.2 s before and 6.6 s with `f0b9ab7a`. **The price is that links were readable after 2.6 s in place of 1.7.**

This stand-in was too kind to the old code, and shows nothing for the last two rows. Its second giant is small, and it has some time to spare. Those changes were counted in one process instead, one run each:

| Change | Measure | Without | With |
|---|---|---|---|
| A queue for young trees | Reads in `HubWithoutHeightsTest` | 163,000 | 44,000 |
| A region drives no grown flood | The same | 44,000 | 39,000 |
| Only 16 searches plant the first tree | The same | 54,000 | 39,000 |
| A region reads other partitions' shares, and its last chains do not wait | Supersteps of searching, among 96 partitions without and 48 with | 92 and 94 | 57 |
| Four links of a busy account are followed, in place of 32 | Accounts in a partition's region, of which 37,000 are cut off | 98,000 | 74,000 |

## On twelve machines

Each column is one run on other machines, with 368 million accounts, a million links and 32,000 lookups a second, and every answer exact. **The hosts differ, so the columns do not say what the code alone gained.**

| | Before (`1320e31f`) | `f0b9ab7a` | With `5cbd5d3a` (`412ce3ff`) |
|---|---|---|---|
| Time that the hosts took: median machine; worst | 10; 45% | 10; 29% | 4; 12% |
| Readable p99 when calm | 2.6 s | 2.0 s | 1.4 s |
| **The hub shows after** | **94 s** | **30.3 s** | **13.6 s** |
| **Readable p99 meanwhile** | **13.7 s** | **7.5 s** | **3.9 s** |
| Searching, and its supersteps | 71 s; 562 | 17.6 s; 242 | 7.2 s; 109 |
| Reading | 5.8 s | 3.4 s | 2.2 s |
| The window's passes before its links | 6.3 s | 3.6 s | 2.2 s |

We had expected 90 supersteps in the middle run. Its trace led to `5cbd5d3a`:

- **The other giant's tree was young too,** since its flood had gone only as far as removals needed. The searches that waited for the hub's first tree drove that flood for 2 s. They now drive none, and a region only its own.
- **The last few accounts took 50 supersteps.** A late cluster has only the links' 16 in each window. Some were chains that waited three supersteps for each link, and some were rings with one account whose links are partly in another partition.
- **Half of the reads were beyond the pieces that are cut off,** mostly of merchants' customers.
- **Without time to spare a partition still read 48 accounts in each superstep,** which added about 10 ms to each. A long queue now waits.

A last run of the finished code had 250,000 lookups a second, on hosts that took 12% of the median machine's time and 27% of the worst one's. **The hub took 24.9 s, and links were readable after 10.9 s.** Searching took 12.5 s and 183 supersteps, reading 3.8 s and the move 3.5 s.
The worst lag came after the move. The repair of the 36,000 links that had waited began in the move's own pass, which counted as on time. Its search then took part in every superstep of the late windows, and added 30 to 40 ms of computing to each for 7 s. By its messages, that was mostly a flood that it waited for.

The stand-in above, with a node killed twice during the search, took 27 s and was exact.

## The move

It is as slow as it was. In one process the same move took each partition 1,200 ms of computing the first time, 430 ms the second and 195 ms the third. So on a node it runs mostly in code that has not been optimised, and the rest of its profile is flat.
It now fits one pass where the heap allows, which saves a sync. In the middle run above its 32 supersteps had 1.5 s of computing on the median node, 2.4 s on the last ones, 0.3 s at barriers and 0.9 s of finishing and syncing.

## What is left

1. **The move holds a window for 2.2 s on quiet hosts, and up to 6 s on busy ones.** There it alone keeps links from being readable within 5 s. Only building the pieces beforehand, [hidden from readers](preparing-a-large-removal.md#the-options), would make it short.
2. The accounts that leave are read twice, which takes 2 to 3 s. A region could keep their links only if new links to an account were noted from the moment that it is read.
3. A failure still costs the running slice, which is now the whole search. A region knows what is cut off only at its end.
4. A busy account's pages are flooded in the order of the partitions, so the last partition decides when a flood has got far enough. The first ones then have several times what is needed.
5. The repair that follows a move should wait until the cluster has caught up. An ordinary search that has begun does not pause in late windows.
