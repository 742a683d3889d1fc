# The node that has a lookup asks for each step

## The problem

[Batches](lookups-in-batches.md) had passed each id from holder to holder. Twelve nodes then missed every goal for the tail, and one run had ended in `TRYAGAIN` for no known reason.

**First the measurement was wrong.** The client took 16 to 25 µs for a lookup and had four cores. Two fifths of it was Jackson's binding of records, five times for each reply, and much of that
was a fight over Jackson's shared pool of buffers. It now reads a reply with one streaming parser and takes 10 to 12 µs, on eight cores of its own. The benchmark's log of answers made its collector
pause for 66 to 134 ms, and is now outside the heap, which leaves pauses of 9 to 14 ms every 5 s. With that client the old nodes answered all 250,000 a second, at a median of 10 ms.

**The `TRYAGAIN`** came back at once on twelve cold nodes that shared eight cores. It was a collapse that fed itself:

1. The node that began a walk did not know where its rows were. So when a batch was late, all its open rows went to both holders, and came back after every step, outside the ticks. That is several times the work, just when all nodes are slow.
2. A batch that another had overtaken by 200 ms was refused, and **all** partitions that it still awaited were marked as stalled. With hundreds of rows that is every partition.
3. Each later batch that was 20 ms late was then refused too, and the clients sent it again.

`BatchedLookupsTest.aClusterThatIsSlowForAllRefusesNoBatch` makes every node slow at once. The old code failed 10,580 of its 24,000 lookups.

## The floor

These are sums from profiles on a 32-core AMD EPYC virtual machine, for 250,000 lookups of four ids a second from 8 clients to 12 nodes.

| Part | Amount | µs for a lookup |
|---|---|--:|
| Tables: about 1.7 steps for an id, with two or three cache misses in a row each, and two more for tags | 1 µs a step | 7 |
| Packets between nodes: 8 nodes ask 11 others and get their answers, every 1.5 ms | 117,000 a second, at 15 µs in the kernel | 7 |
| The client's socket, commands and JSON | | 4 |

That is 18 µs. Valkey's 15 are nearly all packets: it has 192,000 a second, and no step that depends on another. So half of Valkey's time needs far fewer packets than any design with a tick under 3 ms has, and also tables without misses.
The median cannot be under three ticks, since some row of each batch needs three steps. So 3 ms at p99 and half of Valkey's time exclude each other here.

## Options

| Option | Verdict |
|---|---|
| Go on passing rows from holder to holder, with a budget for repeats | It ends the collapse. But a repeat still cannot say which node is slow, so it must wait until the whole walk is late. Not built. |
| The same, with a receipt for each hop | It finds the slow node, but the repeats of the first node are still needed behind it. Not built. |
| **The first node asks for each step** | Chosen. It knows whom each row waits for, so after 3 ms it asks the other holder for just those rows. If both are silent it waits. |
| The client goes to the owners | The prototype's bound is 3.5 µs. It needs a client of our own, and gives up "never an earlier window" between clients. Not built, so the two have not been compared in the product. |

Asking has twice the hops. With 8 of 12 nodes asking, that makes 176 packets in a tick against 132, but a walk needs three ticks and not four or five.

**The price is paid by lone lookups among many nodes.** In `LookupMessagesTest`, four ids on 30 nodes take 11.8 messages, where [tours](lookups-among-many-nodes.md) took 7.1. They take about as many hops in a row.
Where a packet is dear, as on the 200 small machines, that is a loss. The design is for a few dozen large ones. `f711b9cac` is one of the last commits with tours and datagrams.

## What each change gained

Twelve nodes on 24 cores, 250,000 lookups and 100,000 links a second, without tags. Each figure is one step of 4 s, on nodes that were 30 to 80 s old, and every answer was exact. Settings were switched in a running cluster by a throwaway patch.

| Three runs, in turn | µs | p50, ms | p99, ms |
|---|---|---|---|
| From holder to holder | 29; 27; 23 | 10.6; 9.6; 10.7 | 24; 19; 24 |
| Asking, with ticks 1 ms apart and no relays | 34; 33; 31 | 10.4; 4.6; 6.5 | 37; 14; 27 |
| And without asking the other holder | 37; 29; 31 | 6.5; 4.6; 6.7 | 29; 15; 25 |
| And all nodes' ticks at the same moments | 38; 34; 35 | 11.7; 4.3; 6.7 | 48; 13; 40 |
| Ticks 2 ms apart | 36; 28; 27 | 11.0; 7.3; 8.2 | 28; 17; 25 |
| Ticks 2 ms apart, at the same moments | 30; 22; 26 | 10.2; 7.0; 7.9 | 44; 17; 33 |
| Ticks 1 ms apart, and threads that nap for 0.3 ms in place of being woken | 30; 27; 30 | 6.7; 5.6; 6.7 | 30; 17; 19 |

The host took the cores away for long stretches in the first run. Rows three to seven each change only what they name in row two.

- **Common moments** save a fifth at 2 ms, where a thread then wakes once and opens each partition once for all askers. At 1 ms the threads hardly sleep, and they save nothing. They replace the naps, which saved less and cost a millisecond.
- **1.5 ms was chosen**, between the two. With it came shortcuts that are taken when an answer arrives and not at the next tick, and tables that remember a window's size. Those two were not timed apart. Together the three gave 26 to 29 µs, 5.2 ms and 15 ms.
- **Asking the other holder does nothing for this p99,** which has another cause. It shows in the simulation: a node that pauses for 30 ms, or is slow, now delays no batch beyond 15 ms, and both tests fail on the old code.

## The tail that is left

Two thirds of the lookups above 10 ms are due in the 200 ms after a window closes. That stays so with only 1,000 links a second. A trace showed the slow stretch to begin at the commit and to last about 80 ms. I take that for all nodes settling
their 16 copies at once, but have not shown it. Answers then miss their tick, and each step takes two. No read in that trace waited 2 ms for a lock.

This machine's kernel packs threads onto few cores: ours waited for a core for 0.6 s in each second while two thirds of the cores were idle.

| Tried, one step each | p99, ms | Beside it |
|---|---|---|
| The loop's and the compiler's threads at the lowest priority | 19; 16 | 19; 17 |
| The same as `SCHED_IDLE` | 38 | 19 |
| Slices of 0.3 ms for the network's threads | 16; 21 | 14; 21 |
| Each node pinned to two cores | 42; 17; 53 | 19; 15; 17 |
| Two network threads, and the JVM's usual inlining | 17 | 15, in another run |

I had expected priorities to be the cure. They lowered the share above 10 ms in some steps and not in others, and left the p99, so none was kept. What is left to try is to spread the settling of copies over the window, and to take work out of a tick: the asking threads are busy for two thirds of it.

## What was deleted, and what was not

| | With | Without | |
|---|---|---|---|
| Datagrams, three steps each in one cluster: µs; p99 in ms | 29, 27, 27; 16, 15, 14 | 28, 29, 26; 15, 15, 15 | Deleted, with their keys, their receipts and the repeats by TCP. |
| [The quick way](lookups-near-the-floor.md#the-quick-way) past Jetty, five nodes, 100,000 requests a second: µs | 82, 80, 79 | 177, 174, with 77,000 answered | Kept. It has no parser of its own, but uses Jetty's. |

Half of a busy node's messages were too large for a datagram anyway. Datagrams also spared a walk TCP's 200 ms after a lost packet, and the other holder does that now. **Both runs were on loopback.** Between machines TCP adds about one bare
acknowledgement for every two messages. If that turns out to matter, send an answer back on its question's connection.

## Under faults, and at the edges

The first run with faults had a p99 of 230 to 590 ms. **It stayed bad in the calm step after a pause,** with a median of 40 ms. The host was taking cores away then, so the cause is not proved. But all of the benchmark's clients tried the nodes
in the same order, so two that had met stayed together, and the Java client left only a silent node and never an overloaded one. Each client now has its own order, as `WindlassClient` always had, and leaves a slow node after five trials
of the next. Those two changes were not timed apart. With both, the p99 is 32 to 35 ms with a pause and 27 to 69 with a kill. [Performance](../../../docs/performance.md#pipelined-lookups) has the runs.

These ran once each, with tags, before those two changes:

| | Result |
|---|---|
| Twelve cold nodes on eight cores get the full rate after 1 s | None was refused. They answered 157,000, 246,000 and 250,000 a second in three steps of 4 s. The old code had ended in `TRYAGAIN` there, even after 32 s. |
| A zone of four nodes is killed, in the run that had the clients together | No lookup failed, at a p99 of 234 ms. That run's answers were not checked, since its ingest had ended early. |
| 200 clients with 500 lookups a second each | 107 to 111 µs, and a p99 of 35 to 41 ms. Nearly every lookup then has its own packets. A client that went to the owners would by my sum send about five times as many, which I have not run. |
| One HTTP request for each lookup, five nodes | 55 µs on eight cores, where they had taken 75 to 78 and fallen behind. On sixteen cores an earlier build took 80, with twice the threads and with ticks between the rounds. |

## Next

1. Find what stretches the 80 ms after a commit, and spread it. It is most of the p99.
2. Keep a partition's view open from one tick to the next. With tags a step opens ten tables, which is a tenth of the network thread's time. Then overlap the cache misses of a step's rows, which are a further tenth.
3. All of a node's walks share one thread, which 31,000 lookups a second keep two thirds busy. Larger nodes need one for each group of partitions.
4. Above 16 nodes a round goes through a relay, and waits 10 ms or more if that pauses.
5. HTTP's 45 µs: the socket takes nearly half of the HTTP thread, and no other part has over a tenth.

[The next entry](the-tail-of-lookups.md) has what came of these.
