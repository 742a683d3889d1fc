# Three goals for lookups that are missed, and their floors

[Performance](../../../docs/performance.md#lookups) has the runs against 0.4.0.

## A third of 0.4.0's processor time

By the medians one id costs 57 µs against 88, so the goal is 29. These are shares of the two threads that do a lookup, in a profile of three nodes on two cores at 25,000 a second, scaled to those 57 µs:

| Part | Share | µs |
|---|---:|---:|
| Writing the reply. On loopback that includes the client's side of TCP. | 23% | 13 |
| Reading the request, and the selector | 13% | 7 |
| Datagrams, their seals and their codec | 15% | 9 |
| The tables | 8% | 4 |
| Parsing HTTP | 5% | 3 |
| JSON and the reply's headers | 6% | 3 |
| The rest: futures, shortcuts, admission, metrics and other nodes' frames. No method has 2%. | 30% | 17 |

So the client's socket alone takes 20 µs, and with the tables and one shared hop the floor is about 30. The benchmark's client, which does little but write, read and parse, takes 34. The floor of 13 µs behind the goal does not hold on these machines.

Each of these ran once beside another cluster, five nodes on eight cores, in three steps of 100,000 lookups of one id a second:

| Tried | µs | p99, ms |
|---|---|---|
| As it was; on another machine | 58, 56, 57; 56, 56, 58 | 64, 362, 84; 57, 156, 87 |
| The JVM's usual inlining, which a node lowers | 56, 53, 55 | 52, 45, 170 |
| A heap that never shrinks below 1 GiB | 59, 55, 55 | 67, 44, 58 |
| Both, and compact object headers | 58, 55, 53 | 119, 27, 58 |
| ZGC | 60, 60, 60 | 65, 28, 51 |
| Twice the threads, as for four processors | 63, 61, 61 | 108, 101, 79 |
| A node's two threads pinned to one core | 53, 53, 56 | It answered 81,000 to 87,000. |

I had suspected the lower inlining, and then cache lines that move between the two threads. The last row bounds what one thread for HTTP and datagrams could gain from the caches: a twentieth here, and a tenth at half the rate. So I did not build that.

**Kept:** under a crowd, the thread that read a request writes its reply (`626d22b10`). The network's thread had twice the other's work. Side by side at 50,000 a second that took 71, 72 and 69 µs against 75, 76 and 76, and in the one sound
step at 100,000, 55 against 57, with a p99 of 23 ms against 46. The other steps were spoilt by my giving the client ZGC, under which it fell behind. The gain is smaller than the difference between two machines.

## 10 ms at 100,000 a second

The p99 is 21 to 40 ms. It is 8 to 9 at 20,000 a second, and 14 to 20 at 50,000.

- Lookups take 5.7 of the eight cores, in ten threads, and each window's loop needs its share at once. The median is already 5 to 7 ms, of which up to 2 are the wait for a shared round.
- Each node stops for 4 to 8 ms every 3 s to collect. That is 1% of the time for some node, and its queue then drains into the little spare capacity. The client stops for 4 to 10 ms too.

A median and one pause make about 12 ms, which is the floor at this cost. ZGC has no such pauses and was no better, so most of the rest is waiting for cores.

Earlier figures were probably in part the client's. It had two threads on eight cores, and at 35 µs a lookup it needs 3.5 for this rate. With four, and 1,000 connections, the nodes answered 83,000 to 93,000 lookups of four ids where we had measured 46,000 to 61,000, though on another machine.

## 250,000 a second on 200 machines

They served 32,000 at a p99 of 53 ms, and fell behind at 64,000 beside a million links. A lookup needs [about seven messages in a row](lookups-among-many-nodes.md#the-floor). With round trips of 2 ms that is 7 ms,
and the median at the lowest load was 12. At 1,250 lookups a second a node sends 9,900 messages, and at about 0.3 ms each in kernels and tunnels that is three cores of its two. So those machines can meet neither half of the goal.

Their load was uneven, though. Five relays took 80 to 93% of a core where their neighbours took 52 to 73, and every superstep waits for the slowest. These are messages sent in 1.5 s by 200 simulated nodes, at 32,000 lookups a second:

| | For a lookup | A voter | The median worker | The busiest |
|---|---:|---:|---:|---:|
| Before | 10.9 | 12,900 | 1,860 | 8,670 |
| A round asks only the three voters that answered first, for 50 ms | 9.9 | 8,000 | 1,870 | 7,460 |
| A block's nodes are its relay for 50 ms each | 10.9 | 13,600 | 2,300 | 3,540 |
| **Both** (`a99f59164`) | 10.0 | 8,550 | 2,190 | 3,350 |

The price is that a chosen voter's pause costs a round 5 to 15 ms, once, and that any paused node is a relay now and then. No answer depends on the turns, so they may go by a clock. Two nodes can take each other for the relay, so a round that
serves another node goes to the voters. At first all reads took turns, and `ProbesTest` found that checks of health then kept bystanders busy. Now only lookups do. I have not run this on machines.
