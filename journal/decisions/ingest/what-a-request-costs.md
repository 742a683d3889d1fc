# What a request of 500 links costs

## Problem

Five nodes that take 300,000 links a second in batches of 500 spend about 15 µs on a link. The goal is 4, and batches of 10,000 cost half as much. So a request costs about 4 ms, whatever is in it.

## The profile

This is one run of `bench whole --nodes 5 --accounts 1000000 --links 300000 --batch 500 --hub 0 --removals 0 --lookups 20 --stacks FILE`, with [receipts](../storage/receipts-on-a-fourth-node.md),
after 50 s of warm-up on eight crowded cores. Trust its shares, and not its times.

| Threads | Share | The largest parts, as shares of the whole |
|---|--:|---|
| The loop, the link store and images | 21% | merging runs 5.6 |
| Compiling | 15% | |
| Fibers | 11% | judging and logging 3.0, forwarding 1.2, going to sleep 1.3 |
| The bookie's connections | 10.5% | writing ledgers' files 1.7 and the journal 1.7, answers 1.8, going to sleep 1.5, asking for the free disk space 0.7 |
| HTTP | 10% | decoding the links 0.1. The rest is Jetty, a second thread, and headers that are parsed twice. |
| The bookie's syncs | 9% | data 2.9, the file's size 1.8, the disk's flush 0.6, opening and closing the file 1.2, going to sleep 1.0 |
| Messages between nodes | 8.5% | |
| The ledgers' client | 7.7% | sockets 2.0, going to sleep 1.4, receipts 0.9 |
| Voters and catalog | about 4% | |

**Nothing is shared at this rate.** A partition gets a request every 67 ms, and a node one every 8 ms, so each request makes the whole journey alone. The nodes switch threads 21,000 to 28,000 times a second, or about 40 times for each request.
The six groups of threads on that journey take 57%, and no single step takes more than 3%. The voters make 9 to 12 writes a second for 600 requests, so they are not on a request's path.

## Tried: rounds on the wall clock

If all nodes send their appends at the same moments, each bookie gets a burst and syncs once, and the answers come back in a wave. Commit `e62ded38` holds a busy node's small input records until the wall clock's next multiple of 10 or 20 ms.
Other appends go at once. Senders that wait for each answer gain nothing by a wait, so a node tries holding every 32 spans of 16 rounds, and goes on only while appends also arrive in the second half of a round.

The figures are of three runs each on a 32-core virtual machine. Four clusters ran side by side there, each with its client on six cores of its own, and shared one disk. The command was the one above with 500,000 accounts and 40 s of warm-up.
Every answer was exact. The nodes were still compiling, and some runs had not caught up after the warm-up.

| | No rounds | Rounds of 10 ms | Of 20 ms |
|---|---|---|---|
| Cores | 4.56; 4.53; 4.61 | 4.60; 4.53; 4.57 | 4.60; 4.50; 4.18 |
| Calls that write, a second | 11,290; 11,510; 11,680 | 10,680; 11,270; 11,290 | 9,200; 8,900; 10,440 |
| Switches of threads, a second | 24,300; 24,300; 25,300 | 23,600; 24,900; 24,500 | 21,000; 20,000; 23,900 |
| Acknowledgement p99, ms | 188; 165; 147 | 217; 164; 145 | 260; 236; 121 |
| Requests a second from eight senders that wait (`bench cpu --batch 500 --producers 8`, five cores) | 537; 530; 513 | not run | 503; 456; 465 |

**It lost.** I expected a sixth of the processor time. Rounds of 20 ms took away a fifth of the writes, but processor time fell by no more than the runs differ, and senders that wait lost an eighth of their rate.
Two things may have hidden a gain: cores that are three quarters full gather by themselves, and I did not record for how much of the time the nodes were holding. But a round of 20 ms has only 2.4 appends on a node, so there is little to share.

## What to try next

[A later entry](fewer-hops-for-a-batch.md) tried most of these.
Each figure is the step's share in the profile, and so the most that it can gain.

| Step | At most |
|---|--:|
| Take a batch of 12 KB without a thread, as those of 6 KiB are. The buffer that Jetty takes over, and the memory of such a call, set that limit. | about 6% |
| Keep the store's journal open for its syncs, and write it over old blocks, so that its size does not change. The simulated power cuts would have to model overwriting. | 4% |
| Hand an entry or a receipt for the node's own bookie over without a socket | about 3% |
| Ask for the free disk space once for many entries | 0.7% |

All of them together leave a link above 12 µs. **So sharing syncs will not reach 4 µs.** The request has to make fewer hops, or the sender has to gather, and the links' own cost has to fall too.
The largest cut would be a client that sends each batch to its key's owner, with one journal for each node in place of one for each partition.

## A lead

Sixteen nodes on 15 cores, with 64 partitions, windows of a second and 50,000 links a second, did not show their last window within 30 s after a run of a minute in which one was killed. That happened in six runs of six, with receipts and without,
while they used only 4.0 to 4.6 cores. The cause was not found. At 20,000 links a second on eight cores, they finished. So did one run of 0.6.0 at 50,000 there, with 700 MB a node in place of 2 GB, so this may be new since that release.

It did not show on a machine that ran nothing else. There, 0.6.0 and `bb63836b` [kept up equally](../storage/receipts-on-a-fourth-node.md#sixteen-nodes-on-a-quiet-machine), on 32 cores. The runs above had shared one disk among four clusters.
