# The tail of pipelined lookups

## The problem

At 250,000 lookups a second, twelve nodes had [a p99 of 15 to 17 ms](the-asker-walks.md#the-tail-that-is-left) against a goal of 10. Most slow lookups came just after a commit, and I had blamed the standbys, which all apply the window at that moment.

**The goal was still missed** when I wrote this, and [a later entry](the-wait-for-a-core.md) corrects the causes. This entry says where the time goes, and what did and did not help. [Performance](../../../docs/performance.md#pipelined-lookups) has the present figures.

## Where the slow lookups are

A throwaway patch counted events in every node for each 5 ms. A script added the threads' time on a core and waiting for one, from `/proc`, and folded all by the time since the commit.
The nodes had 24 cores of a quiet 32-core AMD EPYC virtual machine and took 100,000 links a second. This is the best of three runs of `cc588eb5`. A *burst* is what one client writes in a millisecond, and there are 8,000 a second.

| ms since the commit | Mean time in the node, ms | Bursts over 9 ms, in a window | Answers that missed their tick | Cores in use | The 12 network threads waiting for a core | Collectors' pauses, ms |
|---|--:|--:|--:|--:|--:|--:|
| -300 to -50 | 3.8 | 16 | 2% | 8 | 0.4 | 7 |
| -50 to 0 | 4.9 | 8 | 5% | 11 | 1.0 | 1 |
| 0 to 40 | 7.4 | 99 | 18% | 18 | 1.8 | 2 |
| 40 to 80 | 4.9 | 15 | 5% | 13 | 0.6 | 2 |
| 80 to 150 | 5.0 | 88 | 6% | 13 | 0.9 | 4 |
| 150 to 700 | 3.9 | 28 | 2% | 8 | 0.5 | 13 |

So 3% of the bursts are slow, and the goal allows 1% with the client's share. There are four causes, and each is near that 1% by itself:

1. **The engine takes all cores at once,** twice in each window. All nodes work in lockstep, so the machine goes from 8 busy cores to 18, and the threads of the lookups wait. Each step waits for the slowest of eleven peers.
   In a profile of three local nodes the loop was a quarter of what is not lookups, and the standbys under a tenth. So my guess was wrong, and spreading the standbys' work would gain little.
2. **The nodes' collectors.** With `--memory 4g` the heap has 730 MB, and each node stops for 5 ms every 2 s. By my estimate lookups allocate 9 KB each, which is most of the garbage.
3. **The client's collector** stops for 10 ms every 3 s, which by itself puts about 0.5% of the lookups over 10 ms.
4. **The change of window.** Only two batches in a window are read again, and some hundred rows come back from a standby that lacks the window. This is the smallest cause.

## What was tried

Settings were switched in a running cluster, for one step of 4 or 5 s each. Equal steps differ by 3 ms and more.

| Three runs | p99, ms | µs | Verdict |
|---|---|---|---|
| Before, the median of four steps | 22; 16; 14 | 31; 30; 30 | |
| **Connections and a thread of their own** for lookups' messages, the median of three steps | 17; 15; 14 | 28; 29; 30 | Kept. See below. |
| And a batch is read again as soon as a later window is known, one tick sooner | 20; 15; 16 | 32; 30; 32 | No gain |
| Or rows that have missed a tick leave half a tick later | 15; 14; 16 | 29; 31; 34 | No gain |
| Or an owner that was late once is still asked before its standby | 17; 14; 15 | 28; 28; 30 | No gain |
| All three | 19; 14; 14 | 29; 29; 30 | No gain |
| All three, with ticks 1 ms apart | 19; 13; 14 | 34; 37; 40 | The median falls by 0.4 to 1 ms, and the p99 stays. |

The last row shows that the tail is made of stalls, and not of ticks. So the second series, on another machine and a later build, turned to the scheduler and the collectors:

| p99 in ms, three runs | Usual heaps | Nodes with a heap of 2 GB, and ZGC in the client |
|---|---|---|
| Nothing else, the mean of two steps | 20; 18; 17 | 18; 21; 15 |
| The lookups' threads ask for time slices of 0.2 ms | 17; 19; 13 | 16; 21; 12 |
| The engine's and the compiler's threads at niceness 19 | 18; 20; 13 | 17; 15; 13 |
| Both | 18; 20; 29 | 14; 12; 13 |
| Short slices, and the lookups' threads at niceness -15 | 15; 21; 14 | **14; 11; 9.9** |
| The three changes above, and the other holder is asked after one tick instead of two | 30; 45; 21 | 63; 39; 23 |

- **Neither priorities nor heaps are enough alone.** Together they come close, which agrees with there being several causes.
- **No priority was kept.** Short slices need no privilege, but gain less than equal steps differ. The others let a flood of lookups starve the windows, and on a small node the heartbeats too.
  They answer a problem of twelve nodes on one machine, where 24 cores serve 24 compute threads and as many for lookups.
- **Asking sooner is far worse.** Most late answers come when all nodes are short of cores, and a repeat then only adds work.

### A thread of their own

Lookups' messages shared the control connections and the network's threads. On a node with one such thread they waited behind the loop's frames, and behind the engine's handlers, which run there when they can.
On a node with four, a message was read by one thread, walked by a second and written by a third. Now light frames have a third connection to each peer, and one thread reads, walks and writes them.
An accepted connection moves to that thread at its first light frame, so no port and no field of the greeting was needed.

With two cores a node, an answer comes after 0.65 ms where it took 0.72, and the p99 did not change beyond the noise. The gain on larger nodes has not been timed against the old code.

## On twelve machines

Twelve eight-core virtual machines with 368 million accounts then took 250,000 lookups and a million links a second (`d60c0f14`). Every answer was exact, but the median was 170 to 450 ms. Their hosts took 10 to 40% of the time away,
and a bare `PING` had a median of 4 ms and a p99 of 25 to 35. Two limits were lifted for it, which have not been timed apart:

- **A connection had at most 4,096 ids under way.** At 83,000 ids a second that binds once a read takes 49 ms, which three steps to the slowest of eleven such peers can. The rest queued in the client. The bound now follows the node's memory, up to 32,768.
- **The one thread was busy for 62% of the time,** at 28 µs a lookup. While 384 rows or more wait for it, it now has the threads for queries read the tables, one for each partition.

| For more threads | Verdict |
|---|---|
| Several sets of walks, each with its own thread and connections | Not built. Each set sends its own packets, which are a third of the cost. |
| Each tick waits for helpers that read the tables | Not built. One helper without a core would stop the sockets too. |
| **Steps go to other threads only while the thread is behind** | Chosen. A node that keeps up wakes nobody, and the way back already existed for steps that wait for a lock. |

In a second run (`fcaad8b9`), with 15% of the time taken away, all 250,000 were answered, at a median of 48 to 57 ms and a p99 of 115 to 144. The threads for queries did nearly nothing, so the bound on ids was the limit that mattered, unless the calmer hosts were.
With a paused node the p99 was 0.7 to 0.8 s and without a zone 0.6 to 0.7 s, where [it had been 8 to 11 s](../../bugs/reads/lookups-without-a-zone.md). Why those take so long has not been examined.

## A client that goes to the owners

This was compared only by a prototype, which has no tags, tokens, old windows or failover and takes no links. So its figures are a bound. It had twelve servers on four cores and its clients on four more, of a busy machine, for two or three steps of 3 s.

| | Gathering in the nodes, on 24 cores | The prototype |
|---|---|---|
| 8 clients, 250,000 a second: the servers' µs | 26 to 33 | 7.4 to 8.2 |
| p99, ms | 16 to 21 | 3.0 to 5.4 |
| 200 clients, 100,000 a second: the servers' µs | [107 to 111](the-asker-walks.md#under-faults-and-at-the-edges) | 41 to 44 |
| The clients' µs, and requests for a lookup | one request at most | 47 to 53, and 2.8 |
| Answered a second | all | 67,000 to 78,000, since the clients' cores were full |

The prototype is cheaper for the servers in both cases. But the tables and tags of the product alone take [about 7 µs](the-asker-walks.md#the-floor), and its tail here comes from the loop and the collectors, which the prototype does not have.
A client that goes to the owners would still wait for the slowest of them. It would also need code of ours in each language, and could show an earlier window than another client has seen. So gathering stays, though it is not shown to be the faster.

## After a kill

In the first 1.4 s after a node with a client was killed, the mean over all nodes was 5 to 8 ms, and that of the worst node 8 to 119. So the slow lookups are those of one node. I take it for the one that the client has turned to, which then has two clients or has
never compiled that code. I had suspected that rounds are spaced out while there is no coordinator, but that begins only after 4.5 s.

Six nodes and four clients on eight cores had a p99 of 9 ms at 20,000 lookups a second, 35 with a pause, 57 with the coordinator killed and 41 with a zone killed. That is one run with steps of 10 s. None failed, and all were exact.

## One HTTP request for each lookup

The socket's read, write and selector are 56% of the HTTP thread. Nothing else had more than 7%, so several small things were removed together: a regular expression for the host, a scan of all routes, finding metrics by their labels,
a string for each id, and reading the tags' names at each step. A step also finds all its rows before it reads any, so that their cache misses overlap. **Their gain has not been measured.** The only runs had a machine with a load of 90, where the nodes answered 28,000 to 56,000 a second at 70 to 99 µs. That neither shows a gain nor rules out a loss.

**There is no hand-written parser left to delete.** The quick way uses Jetty's `HttpParser`, which is 7% of that thread, and [without the quick way](the-asker-walks.md#what-was-deleted-and-what-was-not) a lookup costs twice as much.

## Next

1. Time HTTP against `cc588eb5` on a quiet machine, and the steps with faults.
2. Allocate less. By my count a row is copied thirteen times on its way, and each step opens about ten tables anew.
3. Give `TableView` the `prefetch` that `Table` has, for keys and for slots. Finding an id is two cache misses in a row, and an eighth of the thread's time.
4. Let a client spread its lookups over two nodes. The survivor is then warm, and gets half as much extra.
5. Time the tail on machines whose hosts do not take the cores away. It may be under 10 ms there already, or not.
