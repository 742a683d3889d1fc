# The time of a superstep on many small machines

## Problem

On [fifty two-core machines](../testing/one-benchmark-for-the-target.md) a superstep took 40 to 190 ms, whatever it held. On one machine it takes a few.

## The questions for many machines

One machine has no network, and its nodes do not wait for other tenants. So only separate machines can tell: **how much of a superstep goes to the network, to waking threads, to pauses
and to our own code, and what does a bare barrier cost there?** Messages go by the grid from 40 nodes on, so we took the same fifty, four times for five minutes.
Fifty nodes have one star and two hops. **Do five stars, three hops and one coordinator still publish a window within a second?** That took the target's 200 machines, once.

A temporary patch noted the time of each frame and step, and a script followed the chain of last arrivals back through each pass. "Full load" is `bench whole` with 250,000 links and 8,000 lookups
a second on 16 million accounts, without removals or TLS.

## The floor

A C program that only passes barriers, on 49 machines. Each figure is the mean of about a second, so those under load are rough.

| Pattern | Hops | Frames in all | Idle, ms | Beside half load, ms | Processor time on each machine, ms |
|---|---|---|---|---|---|
| Grid, a connection for each direction, as ours | 2 | 588 | 9.0 | 14 | 3.4 |
| Grid, one connection for both | 2 | 588 | 8.8 | 17 | 2.6 |
| Grid, UDP | 2 | 588 | 9.5 | 10 | 2.7 |
| Grid, UDP, never sleeping | 2 | 588 | 7.6 | 18 | 8.8 |
| Star, in those first three ways | 2 | 96 | 7.0 to 8.3 | 10 to 15 | 0.6 to 0.7 |
| Tree of two levels, the same | 4 | 96 | 10 to 15 | 19 to 33 | 1.0 |

We had expected a few milliseconds, from the round trip. But a frame takes 1.4 ms in the median and 12 ms at the 99th percentile, and a hop waits for the last of 270. The nodes
that were waited for most were those whose hosts took most time from them. **The floor there is 10 to 15 ms, and no transport moves it much.**

## Where ours went

Milliseconds on the chain of last arrivals, for a mean superstep, before any change:

| Load | Between two network threads | Waking the loop, and waiting for the turn | The job | Encoding | Collecting garbage | All |
|---|---|---|---|---|---|---|
| Half | 16.1 | 2.6 | 2.9 | 0.9 | 0.9 | 24 |
| Full | 24.0 | 4.4 | 6.7 | 0.7 | 2.5 | 38 |

Around the loop, a window paid 45 ms from the decision to close until its pass began, 30 for its records to sync, 11 for its standbys and 14 for the commit.

## What changed

| | At 45 members | At 195 |
|---|---|---|
| Frames of a superstep by the grid | about 540 | about 2,900 |
| By stars | 88 | 400 |
| Threads woken in a row, before | 6 | 9 |
| With relaying on the network's thread | 4 | 5 |

The variants took turns by window within one run. This is the median, and the mean, of 80 to 180 supersteps each, in ms.

| | After under 2,000 messages, half load | The same, full load | After 2,000 to 20,000, full load |
|---|---|---|---|
| Before | 21.4, 26.4 | 23.8, 26.4 | 26.1, 31.7 |
| The thread that gets a hop's last frame sends the next hop's | 18.2, 22.0 | 21.6, 24.5 | 23.5, 28.2 and 25.6, 32.3 |
| Also by stars | 16.6, 18.5 and 16.3, 20.7 | 20.8, 23.1 and 19.9, 23.7 | 20.9, 27.3 |

Pairs are the same code twice, and show the noise. Large supersteps gained nothing. No member knows how much the others will send, so all guess from the last superstep. A wrong guess costs the stars
and then the grid. At 200 nodes that happened in each window, when the solver sent out its results.

| Other changes | By itself |
|---|---|
| The last pass starts with the decision to close. It is an early pass that mostly turns out to have taken all. After a straggler, the seal is awaited again for a while. | It began 41 and 53 ms sooner, at half and full load. Publishing was 54 and 22 ms sooner, within a wide spread. |
| No small early pass in a grid. It took 250 to 400 ms, like the last, and often ran into the close. | Not timed |
| The JDK's own thresholds for optimising, on a quarter of the nodes | 231 ms of user time a second, against 312 |
| Promoting objects after one collection, on another quarter | Pauses of 14 ms, against 22. Promoting at once gave 18. |
| A frame that is 40 ms overdue goes again, through a third node. | In the simulation a connection that loses all frames costs under 150 ms a superstep, against one stall of 10 s without detours. Small frames alone no longer get that connection noticed. Not timed on real machines. |

With stars, relaying, the pass at the close, both flags and lookups as datagrams, a later run had these medians at full load with twice the lookups. It was on other machines, and warmer.

| Messages in the superstep | First run | Later run |
|---|---|---|
| under 1,000 | 30 ms | 13 ms |
| under 50,000 | 30 ms | 16 ms |
| more (about 500,000 in the first, and 250,000 in the later) | 63 ms | 20 ms |
| Acknowledged to readable, p99 of 30 windows | 3.05 s | 1.66, 3.32 and 1.57 s |

## What failed

- **Favouring the loop's and the network's threads** by short time slices, with the compilers and HTTP at lower priority. Switched every 8 s, it gave 25 ms against 24. The wait is for the host, and not for our own threads.
- **Two wrong guesses about one stall.** In up to a sixth of the windows, one link held one frame for 260 to 420 ms, always just after the large supersteps. Receive buffers of 2 and 4 MiB, on a third of the nodes each, did not end it.
  Nor did Reno in place of BBR, on half of them (`d7813445b`, taken back). The kernel's counters then showed one retransmission time-out at each sender of a long stall. So the frames had left TCP, and
  were held in the network beneath. A lost last packet costs the same anywhere, hence the detours.
- **Not built:** barriers as datagrams, since the bare barrier gained little and a loss would cost more. Leaving idle nodes out of a superstep would beat the floor, but every partition may act on the aggregates.

## 200 machines: it did not hold

The load began at 250,000 links and 8,000 lookups a second, on 48 million accounts. **Nothing was published for 187 s,** until the load had ended. From the first second, one node at a time had its network thread and fibers busy and
collections of up to 2 s. It was dropped as silent, and two seconds later so was the next: 68 plans in all, while the other nodes were half idle. We infer that the lookups for the giant's root followed its partition.
A walk waited only 10 ms for a shortcut, and repeats took none. No profile was taken.

Walks now share one flight for each row, and a network thread drops light frames once they have taken 50 ms of one round. With both, [a later run](../testing/one-benchmark-for-the-target.md#two-hundred-machines) did not collapse.

The ten windows that ran afterwards had six or more supersteps, mostly of 30 to 300 ms, and the last six took 0.7 to 0.9 s each. In each of the four that we traced, one link held one frame for 200 to 280 ms.

## What the exchange itself costs at 200 nodes

With 1,600 partitions most parcels hold a few messages, and each is decoded and encoded at three hops. We guessed that this was much of a superstep. So we profiled the simulation, which runs the real exchange and codecs, with 200 nodes and
500,000 links in a window, nine in ten of them repeats. These are two windows of one run on a busy machine.

| For each node and window | |
|---|---|
| Frames, of which 70 are the five supersteps' | about 100 |
| Processor time in the exchange and its codecs | about 10 ms |
| In the job | about 5 ms |
| A large superstep, all in all | 3 to 5 ms |

The exchange costs twice the job, but on 200 machines half that load took about 350 ms from the close until it was published. So the time goes to waiting for the slowest of 2,800 frames, three times in each superstep. Forwarding parcels unopened
could gain 5 ms of it, and was not built. Two hops in place of three would trade one such wait for eleven more frames on each node. Only many machines can tell which is cheaper, so that was not built either.

A window closed 90 to 130 ms after its end there. Fifty of those are the Java client's slack. A mark could also wait behind a relay that carried only signs of life, for 50 ms at 200 nodes and 250 at 1,000. It no longer does. That was not timed.
