# Figures of earlier builds

These were the published figures until the state's formats, the store of ledgers and the closing of windows changed for 0.3.0. They are kept for comparison,
and for the runs that have not been repeated. [The current figures](../../../docs/performance.md) differ in one way that matters: a window now waits for clients'
retries after a crash, which these builds did not, so they could make links late.

[benchmarks.md](../../../docs/benchmarks.md) describes the traffic, the timing and the answer check. Every run synced three copies of
everything, and every answer that was checked was exact. The machines were AMD EPYC virtual machines with 4 GiB for each core, on a
tunnelled network with round trips of 2 ms or more. The tunnel and the host take up to half of a busy core, and speeds differ by up to a
factor of two. Nodes of release 0.2.0 and before had a fixed, pre-touched heap when they had machines of their own.

## Two billion accounts, with failures

400,000 links a second, one-minute windows, 5 s of grace and 300 analysts. Some links arrive half a second before each close. The nodes had
`--keep-links 3`, and otherwise their defaults. A fault came 1 s before a close, a cut up to 2 s before, and the node was back 20 to 35 s later. The runs had 6 to 27 windows.

    windlass bench wall --url $URLS --window 1m --links 24000000 --windows 27 --batch 4000 --in-flight 128 \
      --preload 2000000000 --preload-links 50000000 --analysts 300 --straggle 4500ms --export-every 0

![Publish lag of each window](lag-on-200-machines.svg)

| Publish lag of each window, s | 200 one-core machines, at `86c105e` | 25 two-core machines, at `86c105e` | The same, at `e7fa156` | The same, release 0.2.0 |
|---|---|---|---|---|
| no fault | 0.45, 0.49, 0.43 | 0.08, 0.10, 0.08 | 0.09 | 0.08, 0.10, 0.07 |
| a worker killed | 1.38, 1.39, 1.42, 1.43, 1.50 | 0.94, 0.89, 1.03, 1.11, 0.98 | 1.02 | 10.2 |
| the same, 7 s and 31 s before the close | 0.41, 0.71 | | 0.11, 0.22 | |
| a worker paused | 2.18, 2.41, 2.26, 2.27, 2.55 | 2.74, 2.66, 2.62, 2.59, 2.67 | 1.93 | 12.5 |
| a worker cut off | | | 1.91 | |
| a worker cut in one direction | 3.08 | | 1.91 | |
| the coordinator killed | 3.50, 5.26, 1.74, 3.54, 3.54 | 1.55, 2.26, 2.28, 1.42 | 1.86, 2.10 | 11.8 |
| the coordinator cut off | 5.96 | | 3.00 | |
| all killed, and started at once | 95.9, and 49.9 for the next | | 50.5, and 0.89 for the next | |

| | 200 machines | 25, at `86c105e` | 25, at `e7fa156` | 25, release 0.2.0 |
|---|---|---|---|---|
| Without a fault: acknowledgement p99, ms | 39 to 44 | 35 to 40 | 51 | 30 to 37 |
| Without a fault: lookup p99, ms | 33, 44 | 24, 28 | not measured | 16, 18 |
| Without a fault: cores that the nodes keep busy | 8.9 | 3.5 | not measured | 2.6 |
| A worker killed and back: longest acknowledgement and lookup, s | 1.7, 1.5 | 1.0, 1.1 | 0.5, 1.2 | 2.7, 9.0 |
| Loading the accounts, s | 338 | 517 | 787 | 299 |
| Checked | all counts, and 522,000 lookups | nothing | all counts, and 222,000 lookups | all counts, and 102,000 lookups |

- A request to a paused or cut node lasts as long as the client's time-out of 5 s. The lag of such a window includes the wait for
  [those requests](../../../docs/how-it-works.md#closing-a-window).
- Three more cuts on the 200 machines took effect just after their window had closed, and delayed none.
- The first run on 25 machines ended after 17 windows, with late links and before its answers were checked. Its
  [memory budget](../state/memory-and-disk-budgets.md) refused writes while a node returned, and windows did not wait for them. Both are fixed in the second.
- In the second run on 25 machines, a worker was killed 36 s after another, which had just returned and was dropped as slow. One partition then had
  neither owner nor standby. Its replay took 13 s, and lookups waited for up to 19 s.
- The machines were slower during the second run. Just after it, `86c105e` loaded at the same lower pace.
- A start of all nodes is bound by the cores, on which new JVMs compile, connect and check their ledgers at once.
- At 2.18 billion accounts, the 25 machines of 8 GiB were at 88% of their memory budget and 73% of their disk budget.
- The [kinds of standby](../state/standbys-or-scattered-restore.md) were compared in runs of their own.

### Hard windows

These are from release 0.2.0's development, at `bc5d345`, on the 200 machines and with `--special 9=hub,10=bridge,11=merge,13=burst`. An ordinary window then took 0.92 s in the median.

| Window | Lag | Acknowledgement p99 | Lookup p99 |
|---|---|---|---|
| a hub with 3 million neighbours | 0.91 s | 70 ms | 155 ms |
| a bridge between two giants | 0.88 s | 65 ms | 72 ms |
| most links merge | 1.13 s | 72 ms | 91 ms |
| ten times the rate | 0.93 s, and no backlog | 184 ms | 156 ms |

That run also checked the checksum of all 2.28 billion labels of its last window. Exporting them takes 195 clients about a minute, if they start over 40 s. With TLS and
tokens, at `86a8c87`, ordinary windows took 0.53 to 0.95 s, and loading 470 s instead of 332 s.

## Five nodes with failures

The command was `windlass bench wall --faults`, which `docs/benchmarks.md` describes at `1224c4a5`. The nodes shared one busy 32-core machine, and started with 96 million accounts. The client avoided a paused node.

| Publish lag, s | Batches of 20,000, at `729c4a5` | Batches of 5,000, at `8467ffd` |
|---|---|---|
| a worker killed | 5.39, 5.36, 6.01, 5.71 | 0.92, 1.04 |
| a worker paused | 1.77, 2.57, 2.75 | 2.01 |
| the coordinator killed | 5.73, 5.97, 1.39 | 1.48, 1.32 |
| all killed, and started at once | 12.3, 9.1, 9.6 | 19.8 |
| Longest acknowledgement and lookup, one node killed | 1.1, 1.0 | 1.1, 1.1 |

Lags over 5 s after a kill came from [a large straggler that was taken for a queue](../closing/closing-after-an-outage.md#stragglers-taken-for-a-queue). That is fixed, and
the runs have not been repeated. In the checker's `kill-every-window` with 10-second windows, at `a4c0abe`, 9 of 18 kills still cost 5 to 6 s. Nearly all of those hit the
coordinator, soon after another node had returned.

## Earlier figures

The rest of this page was measured on release 0.2.0 or before, with state in the heap and no standbys. A window now takes
[more processor time](../state/cost-of-pages.md): in three alternating runs of `bench manual` on eight cores, 13.1, 9.2 and 9.5 s at `f059542`
against 11.5, 6.9 and 5.5 s on 0.2.0. Its lag at full speed was 1.11, 0.83 and 0.86 s against 1.15, 0.64 and 0.53 s.

## 1,000 nodes

Five processes on each of 199 one-core machines, with heaps of 256 MB and the C1 compiler only, and the voters on five machines of four cores. There
were 6 million accounts, and 600,000 links in each 20-second window, at `f7fa8ac`. Counts, sampled lookups and the last window's labels were checked.

    windlass bench wall --url $URLS --window 20s --links 600000 --windows 10 --batch 1000 --in-flight 64 \
      --preload 3000000 --preload-links 1000000 --analysts 30 --straggle 4500ms --export-every 1000

| | |
|---|---|
| Five quiet windows | lag 1.07 to 1.23 s, and once 2.58 s |
| Five more, each with a node, a whole machine or the coordinator killed | lag 5.7 to 7.6 s |
| Acknowledgement p99, lookup p99, refused | 278 ms, 1.0 s, none |
| From the first process to ready | 89 s |
| An idle node | 1.1% of a core |
| Under load | the coordinator 114% of a core, and the other voters, which are mostly ZooKeeper, 13 to 18% |

With the voters on one core each, the cluster failed to start in two of two tries, on earlier commits.

## Five nodes on one 8-core machine

    windlass bench wall --windows 50 --analysts 300 --straggle 4500ms --cluster-option=--keep-links=3

At 400,000 links a second for 5 minutes, in 6-second windows, on release 0.1.0:

| Lag | Acknowledgement p99 | Refused | Supersteps | Heap |
|---|---|---|---|---|
| median 0.026 s, worst 0.17 s | 529 ms | none | median 21, worst 27 | 47 bytes for each of 57 million accounts, history included |

Here the last links arrive 1.5 s before the close, so [early passes](../../../docs/how-it-works.md#early-passes) have done all the work by then.
The data took 17 GB of disk. With every window's links kept, it filled 24 GB in 46 windows.

### At full speed, against peers

    taskset -c 0-7 ./windlass bench manual --workload payments --peer peers/flink

One window of 2.4 million links is sent as fast as it is acknowledged, and then closed. Each cell has the medians of three runs, in
seconds, and in brackets the worst window. The heap had its default size, and nothing was refused.

| | Lag | First byte to published | One-thread union-find | Flink 1.20 | Acknowledgement p99 |
|---|---|---|---|---|---|
| the [baseline](../testing/baseline.md), payments | 2.69, 1.65, 1.74 (4.26) | 3.32, 1.99, 2.08 (4.81) | 0.14 to 0.16 | | 216 to 313 ms |
| payments | 0.51, 0.56, 0.59 (0.67) | 0.86, 0.91, 1.00 (1.06) | 0.15 to 0.16 | 1.90, 1.88, 1.96 (2.41) | 200 to 237 ms |
| hub | 0.54, 0.60, 0.55 (0.69) | 0.95, 1.03, 0.92 (1.11) | 0.15 to 0.19 | 2.22, in one earlier run | 215 to 257 ms |
| bridge | 0.52, 0.63, 0.55 (0.71) | 0.90, 1.01, 0.87 (1.18) | 0.14 to 0.15 | 2.18, in one earlier run | 207 to 236 ms |
| payments with text ids | 0.68, 0.79, 0.69 (0.86) | 1.54, 1.64, 1.57 (1.77) | 0.15 to 0.17 | | 344 to 402 ms |

The baseline and `86a8c87` ran in turn. On payments the lag is 3.1 times better than the baseline's and 3.4 times better than Flink's, but 3.9 times the
union-find's time. From the first byte those ratios are 2.3, 2.1 and 6.2. Neither peer is durable, keeps history or uses a network. Differential dataflow has
not been run here.

| Accounts, one run each | Resident memory | Mapped files besides | Lag | First byte to published |
|---|---|---|---|---|
| 21 million | 6,639 MiB | 553 MiB | 0.72 s | 1.14 s |
| 200 million | 12,949 MiB | 3,208 MiB | 0.78 s | 1.12 s |

So a further account takes 37 bytes, and 16 more of page cache. The smaller run does not fill its heaps, which flatters that.

## Reads and files

Five nodes on one quiet 32-core machine, in three runs each. Reads are of 100 million accounts while ingest runs.

    ./windlass bench reads --preload 100000000 --windows 80

| p99, ms | HTTP | Java client | Command line: the worst of 15, with its JVM's start |
|---|---|---|---|
| members of a ring | 53, 72, 71 | 848, 69, 68 | 789, 970, 776 |
| members of the giant | 130, 129, 121 | 1,085, 118, 121 | |
| top by size | 52, 61, 41 | 944, 45, 53 | 824, 1,008, 800 |
| top by growth | 47, 48, 57 | 1,018, 48, 50 | 834, 896, 883 |
| a path in a ring | 71, 63, 77 | 1,010, 90, 65 | 834, 878, 793 |
| a path across the giant | 187, 203, 198 | 1,110, 207, 197 | 819, 963, 804 |
| export, millions of rows a second | 3.3, 3.5, 3.4 | 4.7, 4.5, 4.6 | 6.1, 6.9, 6.6 |

The Java client's first run looks like one stall of 1.4 s, whose cause is not known. The first command-line read after a build takes 7 s.

| `windlass bench` | Input | Result |
|---|---|---|
| `ingest --preload 100000000` | 24 million rows of integers | 2.6, 2.2, 4.3 million rows a second to the last verdict; 2.0, 1.6, 2.7 until published |
| `ingest --ids text --dates` | 24 million rows | 1.7, 1.5, 1.6 million |
| `ingest --gzip --dates` | 8 million rows | 1.5, 1.4, 1.4 million |
| `kafka` | 24 million links, one source | 0.54, 1.04, 0.98 million |
| `components --rows 100` | | 0.8 to 0.9 s |
| `replay soc-sign-bitcoinotc.csv --window 1m` | 31,467 windows with a link | 84, 86, 89 s |

On six busy cores, a backup of 20 to 25 million accounts took 21 to 25 s under load and raised the worst lag from 0.1 s to 0.3 s, once 0.6 s.
Restoring it onto three nodes took 33 and 39 s.

## Hubs, bridges and barriers

    scripts/mvn test -pl components -am -Dtest=RemediesTest -Dlinks=24000000 -Dworkers=200 -Dtest.jvm.flags=-Xmx24g

These are counts for 200 workers. Work is the links and messages that a worker reads.

| | With the remedy | Without |
|---|---|---|
| A hub of 3 million and a giant's root, busiest worker over the median: propagation | 1.02 | 3.49 |
| The same: contraction | 1.06 | 2.66 |
| Messages to join two giants of 6 million: propagation, with and without combining | 23.0 million | 30.0 million |
| The same: contraction, for giants of 100 as of 6 million | 11 | |

| A nearly empty superstep, on one-core machines | Direct | Grid |
|---|---|---|
| 8 nodes, on release 0.1.0 | 3.9 to 4.7 ms | 3.8 to 5.6 ms |
| 200 nodes, on release 0.1.0, with two hops | 78 to 79 ms | 24 to 29 ms |
| 200 nodes, with three idle clusters on the same cores | no window in 30 s | 41 to 47 ms; 51 to 56 ms with two hops |
| 1,000 nodes, five to a core | no window in 110 s | 129 to 168 ms |

The grid is used from 40 nodes on, a threshold that lies between these sizes and was not measured itself. A cut adds about 0.33 s on
eight nodes, in one window timed. These come from `bench manual --workload chain-ascending --links N`, with 2 to 300 links, against
nodes with `--job propagation` and `--grid-from` or `--cut-every`.

## Other jobs

    peers/graphs

Seconds on one 8-core machine for a skewed graph of 20 million edges, in three runs, each inside one JVM with nothing durable, on release 0.1.0.

| | Windlass | Flink 1.20 | Times as fast |
|---|---|---|---|
| Breadth-first search | 0.75, 0.81, 0.96 | 5.4, 4.8, 4.6 | 4.8 to 7.2 |
| PageRank | 3.6, 3.5, 3.7 | 17.4, 20.3, 20.8 | 4.9 to 5.8 |
| PageRank on records | 4.7, 5.2, 5.2 | | |
| PageRank as a `Loop` on rows | 2.9, 2.7, 2.8 | | |

On cores shared with much other work, the worst of six runs was 2.9 times as fast as Flink for the search and 2.4 for PageRank,
and records took 4.8 times as long as rows. One such run of this release gave 4.1, 5.3 and 1.2 times. Keys of strings took 2.9 and 3.9 times as
long as integers.

## Ten times the load, on paper

20 billion accounts and 4 million links a second need 800 GB of pages for accounts, and 25 TB of disk for a day's links at three
copies. Each of the 25 two-core machines held 80 million accounts and took 16,000 links a second, with lag to spare. So 125
machines of 16 cores and 32 GiB would carry it with a quarter of the accounts and of the links on each core, all standbys in memory, and a grid that is smaller than the one measured.
Two things would have to change first:

- A day of links makes 500,000 ledgers. That is too many for the voters, so ledgers must be larger.
- The load generator and the answer check stop at 2^32 accounts.

## Release 0.3.0

These were recorded at `3b98cd6b`. **Publish lag** runs from the end of a window's grace until a client has read the window. It is given in full, and without the wait for clients' retries.

### Two billion accounts

The load is 400,000 links a second in one-minute windows, with 5 s of grace, and 300 lookups a second. Some links arrive half a second before each
close. The nodes had `--keep-links 3`, and otherwise their defaults. The client sends to all nodes, harmed ones included.

    windlass bench wall --url $URLS --window 1m --links 24000000 --windows 16 --batch 4000 --in-flight 128 \
      --preload 2000000000 --preload-links 50000000 --analysts 300 --straggle 4500ms --export-every 0

#### Routine failures on 25 two-core machines

For 27 minutes, about every 20 s, a node drawn at random was killed, paused or cut off for 8 s, or had 300 ms added to all that it sent for 12 s.
That made 74 faults, some of them on voters. One cut lasted about 20 s and overlapped a pause. The graph grew to 2.36 billion accounts.

| Publish lag, s | In full | Without the wait for retries |
|---|---|---|
| Median of the 27 windows among the faults | 4.8 | 0.46 |
| Their three worst | 11.0, 10.8, 9.7 | 7.7, 4.3, 4.1 |
| Five windows without a fault | 0.02 to 0.32 | the same |

Every count of the 34 windows and 662,000 lookups were exact, and none of the 816 million links was rejected. Of all requests, 4.9% were refused and sent
again, most of them during the start of all nodes that ended the run. Acknowledgement p99 was 4.0 s, which is the client's time-out.

#### One failure at a time

A kill or a pause came 1 s before a close, and the node was back 20 s later. A slow node was slow for a minute, from at least 35 s before the close.
Each figure is one window.

| Publish lag, s | 25 two-core machines | Without the wait | 200 one-core machines | Without the wait |
|---|---|---|---|---|
| no fault | 0.15 to 0.28 | the same | 0.88 to 1.6 | about the same |
| a worker killed | 3.1 | 0.60 | 4.2 | 2.7 |
| the coordinator killed | 3.6 | 1.3 | 4.4 | 4.4 |
| a worker paused | 6.9 | 1.6 | 7.4 | 3.3 |
| a worker killed, and its disk lost, two minutes after a start of all nodes | 4.1 | 3.2 | | |
| a worker's link limited to 3 Mbit/s | 5.7 | 0.34 | | |
| 300 ms of delay on what a worker sends | 5.0 | 0.25 | | |
| a worker's disk limited to 10 operations and 1 MiB a second | 5.0 | 0.21 | | |
| all killed, and started at once | 34.6 | the same | 130 | the same |
| the same, three minutes after a disk was lost | 32.1 | the same | | |
| the same, after the routine failures above | 54.6, and 11.7 for the next window | the same | | |

| | 25 machines | 200 machines |
|---|---|---|
| Without a fault: acknowledgement p99 | 37 to 74 ms | 81 to 162 ms |
| Without a fault: lookup p99 | 21 to 32 ms | 47 to 58 ms |
| One node killed: longest acknowledgement, and longest lookup | 0.8 s, 1.1 s | 0.5 s, 0.7 s |
| Loading the accounts | 622 s and 721 s | 572 s |

- A request to a paused or cut node lasts as long as the client's time-out of 4 s.
- In the 16 windows on 25 machines, every count and 302,000 lookups were exact, and no link was rejected. Of the requests, 13% were refused and sent
  again, nearly all of them during the two starts of all nodes.
- **The answers on 200 machines were not checked,** because that run was broken off during its start of all nodes. The 130 s is from a second run.
- **On 200 one-core machines, a start of all nodes is bound by the voters' cores.** It took 83 s without load. Under load the coordinator changes
  several times before the first window is published. Larger voters were not tried.

#### What an account costs

These are from the 25 machines, just after 2 billion accounts with integer ids had been loaded with one link each. [Sizing](../../../docs/running.md#sizing) has other kinds of id, from a small cluster on payments traffic, where local copies took a third more.

| | Bytes |
|---|---|
| Memory for an account, without its standby | 27 |
| Disk for an account: ledgers, with all three copies | 81 |
| Disk for an account: local copies | 50 |
| Written to disk for a link | 230 |

The machines were then at 57% of their memory budget and 43% of their disk budget.

### One machine

    taskset -c 0-7 ./windlass bench manual

Five nodes share eight cores with the client. Each window of 2.4 million links is sent as fast as it is acknowledged, and then closed. The two releases
ran in turn on an otherwise idle machine, and every answer was exact. Each cell has the medians of three runs.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Publish lag, s | 0.76, 0.62, 0.58 | 1.14, 0.58, 0.57 |
| First byte to published, s | 1.07, 1.02, 0.88 | 1.75, 0.88, 0.92 |
| Processor time of the nodes for a window, s | 7.6, 7.0, 6.2 | 10.4, 5.6, 5.7 |
| Acknowledgement p99, ms | 229, 191, 181 | 461, 237, 206 |

A union-find on one thread, which is not durable, keeps no history and uses no network, takes 0.15 to 0.17 s for the same window. So the lag is about
four times that. A processor second serves 320,000 to 390,000 links here, while the JVMs are still compiling. That is less than in 0.2.0's better runs, which
kept no standbys.

### Reads and files

These were measured on four cores of a busy machine, which the client shared, in two or three runs each.

| | |
|---|---|
| Single lookups on one node, with ingest running: p99 at 10,000 a second | 7 to 10 ms |
| The same at 50,000 a second | 147 to 264 ms |
| The most lookups a second on three nodes | 44,000 to 48,000 |
| Export of labels by HTTP, from nodes of `--memory 2g` and of `4g` | 4.9 to 5.5 and 6.9 to 7.9 million rows a second |
| `ingest` of text ids | 3.2 million rows a second |
| Replay of a sparse history on five nodes | 122 to 135 windows a second |

## Two billion accounts, in short

These figures are of release 0.3.0, on AMD EPYC virtual machines with round trips of 2 ms or more. The load was 400,000 links and 300 lookups a second, in one-minute windows.

    windlass bench wall --url $URLS --window 1m --links 24000000 --windows 16 --batch 4000 --in-flight 128 \
      --preload 2000000000 --preload-links 50000000 --analysts 300 --straggle 4500ms --export-every 0 --plain

On 25 two-core machines, a random node was harmed about every 20 s for 27 minutes. Windows were published 4.8 s after their grace in the median, and at worst 11 s.
Every count and 662,000 lookups were exact, and no link was rejected. An account took 27 bytes of memory without its standby, and 131 of disk with all copies.

### One failure at a time

Each figure is one window's lag in seconds, with its [wait for retries](../../../docs/closing.md#plain-senders). The answers on 200 machines were not checked.

| | 25 two-core machines | 200 one-core machines |
|---|---|---|
| no fault | 0.15 to 0.28 | 0.88 to 1.6 |
| a worker killed | 3.1 | 4.2 |
| the coordinator killed | 3.6 | 4.4 |
| a worker paused | 6.9 | 7.4 |
| a worker's link or disk slowed | 5.0 to 5.7 | |
| all killed, and started at once | 32 to 55 | 130, bound by the voters' cores |

Loading the accounts took 622 and 721 s on 25 machines, and 572 s on 200. The journal has [the likely reasons](../cluster/why-more-nodes-load-no-faster.md).

## Release 0.5.0 beside 0.4.0

These comparisons stood in the manual until 0.7.0. It still has the columns of 0.5.0, with the command and the machine of each table. The releases ran in turn.

Lookups by HTTP, on five nodes with eight cores and beside 20,000 links a second. The manual no longer has these:

| Three runs each | Goal | 0.4.0 | 0.5.0 |
|---|---|---|---|
| One id, 100,000 asked a second: µs of processor time | a third | 88; 95; 77 | 56; 58; 57 |
| Thousands answered a second | all | 67; 57; 79 | all |
| p99, ms | 10 | 2,015; 2,617; 1,266 | 36; 40; 21 |
| p99 at half that rate | | 76; 379; 55 | 14; 20; 19 |
| Four ids, 100,000 asked a second: µs | twice one id | 1,570; 1,776; 1,503 | 70; 72; 71 |
| Thousands answered a second | | 4.1; 3.5; 4.3 | 90; 87; 93 |
| p99 at half that rate, ms | | overloaded | 213; 38; 20 |
| One id, 20,000 a second: p99 in the 5 s in which another node is killed | 50 | 162; 192; 125 | 16; 36; 22 |
| The same if it is paused | 50 | 83; 89; 41 | 19; 10; 18 |
| `windlass lookup` of a million accounts and times in 20 windows, s | 10 | no such command | 12.9; 9.9; 8.8 |
| The same a second time | 10 | | 8.4; 9.1; 7.5 |

[Processor time for a link](../../../docs/performance.md#processor-time-for-a-link):

| Three runs each | 0.4.0 | 0.5.0 | Share, by the medians |
|---|---|---|---|
| A link with `--link-store off`, ns | 5,755; 6,184; 6,671 | 2,810; 3,042; 4,305 | 49% |
| With default settings | 5,667; 6,162; 6,688 | 3,527; 3,534; 5,294 | 57% |
| UUIDs with `--link-store off`: `--ids uuid --preload 0 --windows 7 --warm-up 3` | 14,979; 15,232; 18,349 | 7,218; 8,180; 10,351 | 54% |
| A request of five links, µs, alone and unprofiled, at `2f872da4`: `--batch 5 --producers 1000` | 1,185; 1,249; 1,279 | 181; 189; 213 | 15% |

The host was busy in the worst runs, and on another day the first three shares were 62, 73 and 59%.

[Seconds for a window of 2.4 million links](../../../docs/performance.md#one-machine):

| | 0.4.0 | 0.5.0 |
|---|---|---|
| `payments` | 1.48; 1.57; 1.86 | 1.11; 1.11; 1.42 |
| `hub` | 1.39; 1.53; 1.77 | 1.17; 1.21; 1.36 |
| `bridge` | 1.51; 1.55; 1.80 | 1.06; 1.09; 1.28 |

Acknowledgement p99 was 0.19 to 0.26 s, against 0.27 to 0.40 s with 0.4.0.

[The same with the default memory, beside the first cluster](../../../docs/performance.md#one-machine):

| | The first cluster, `77d8d65` | 0.5.0 |
|---|---|---|
| Default settings, which then meant `propagation` | 2.35; 2.42; 3.56 | 0.99; 1.04; 1.21 |
| `contraction` without a link store | 1.41; 1.48; 2.78 | 0.87; 0.89; 1.01 |

[Kafka](../../../docs/performance.md#kafka):

| Three runs each, from the start of the process | 0.4.0 | 0.5.0 |
|---|---|---|
| Source, million links a second | 0.82; 0.82; 0.86 | 1.02; 1.05; 1.07 |
| The same after the first quarter | | 1.30; 1.34; 1.36 |
| Its processor time, s | 71; 75; 76 | 86; 89; 91 |
| Sink, million changes a second | | 0.53; 0.74; 0.76 |

## Freshness, the link store and a history, before the last measurements of 0.7.0

### From acknowledged to readable

Six nodes on one otherwise idle 32-core AMD EPYC machine took 50,000 links a second from the Java client, in one-second windows with `--grace 0s` and `--max-retry-wait 0s`.
These are three runs of `windlass bench fresh --cluster-option=--memory=1500m` at `6ceb8baf`, with 60 windows for each row. One reader asked for the latest window every 10 ms, and looked up both ends of 16 links of each new one.
Those answers were exact, and no link was late. Today [`bench whole`](../../../docs/benchmarks.md#everything-at-once) measures the same, with `--links 50000 --removals 0 --phases calm,kill,pause --fault-every 10s --fault-length 5s`.

| Faults | Goal | p99 until a lookup shows a link | Longest | Acknowledgement p99 | Requests retried |
|---|---|---|---|---|---|
| none | 1.3 s | 1.10; 1.11; 1.13 s | 1.16 s | under 0.02 s | 0% |
| a node killed every 10 s | 2.5 s | 1.13; 1.40; 1.58 s | 2.17 s | 0.03 to 0.13 s | 0.2 to 0.3% |
| a node paused every 10 s | 4 s | 2.23; 2.44; 2.50 s | 2.86 s | 0.79 to 0.94 s | 0.8 to 1.1% |

A victim is away for 5 s, and every third is the coordinator. A second of each figure is the window's own length. The [journal](../closing/leaving-a-silent-node-sooner.md) says where a pause's time goes.

Windows of 250 ms are steady on five nodes, at the same rate. The p99 was 0.38, 0.38 and 0.41 s, and 0.46, 0.51 and 1.36 s with a worker killed. While it stayed dead, windows were again published 0.1 s after their end.
Those runs add `--nodes 5 --window 250ms --links 12500 --warm-up 40 --windows 120 --faults none,kill --fault-every 9s --fault-length 8s`.

### The link store

Here nine links in ten are repeats. The first two rows are of `SetsBenchmark` at `5fb82bdc`, in three runs on a busy machine: five hours of one-second windows in a partition of 1.25 million accounts.
A day with 6 million took 1,700 ns and up to 157 bytes at `bb89e698`.
[The journal](../state/the-link-store-in-short-windows.md) has the methods and the floors.

| Measure | Goal | Result |
|---|---|---|
| Processor time for a link, without messages and ledgers | 500 ns | 1,300 to 1,380 ns |
| Disk for a distinct link, as five times one copy, without [recent repeats](../../../docs/running.md#sizing) | 130 bytes | peaks of 141 |
| A hub's first 1,000 links, on three busy nodes | 20 ms | a median of 5 to 8 ms, and a p99 of 10 to 22 ms |

### A history in short windows

`windlass ingest` loaded a CSV file of 4.2 million synthetic links between text ids, spread over 90 days, into three nodes of `3g` with `--keep 100d`. The nodes and the command shared eight cores of an idle machine.
These are three runs at `8f48b561`. Each gave the same counts of accounts and components.

| Windows | Until all is published | The nodes' processor time | Disk of all nodes |
|---|---|---|---|
| 90 of a day | 17 to 18 s | 84 to 87 s | 1.9 GB |
| 129,600 of a minute | 88 to 97 s | 355 to 398 s | 3.0 GB |
