# What broke at scale

Each of these appeared only on real one-core virtual machines.

## A growing heap looks like a dead node

On 20 machines the preload made 20 plans in 40 s, and ended with 11 members. Nothing had failed. The heap started at its
full size, but G1 shrank it and grew it again, and first touching memory cost about 7 s for each GB on these machines. Nodes
paused for 2 to 4 s, were given up, and their partitions made the survivors' heaps grow in turn.

With `-Xms` equal to `-Xmx` and `-XX:+AlwaysPreTouch` the same preload ran in one epoch. On one 8-core machine those flags
alone took the median lag from 1.34 s to 0.66 s. The parallel collector gave 0.69 s, and the C1 compiler alone 0.70 s: over
ten windows, the better compiler costs as much as it saves. Pre-touching is not the default, because several nodes on a
laptop would each take their whole share at once.

## One slow second cost two of lag

A request that took over a second counted as push-back, which holds the window for a retry that nobody needed. Two of 46
windows on one machine had a lag of 2.1 and 2.2 s, among others of 0.02 s. A request now counts only after half the grace.

## 1,000 nodes did not start

The first plan made 6,000 journals open at once, each with four calls to five one-core voters. Calls timed out after 2 s
and were repeated while the voters still worked on them. The coordinator's own writes drowned, and nothing recovered in a
minute. Journals beyond the first 128 partitions of a plan now open in turn, 10 ms apart. The cluster was then ready 65 s
after its first process started.

## 1,000 nodes fell over in their first window

With five cold JVMs on each core, pings took over 3 s. Every late ping was a complaint, and the coordinator dropped 320
members to satisfy them all. Their partitions moved, and the voters were overloaded again. Two changes followed:

- complaints that would cost more than four members at once count only after they have lasted a minute;
- the pause between retries may grow with the cluster, to 16 ms for each node, and is random.

## Where a failover's time goes

A voter, probably ZooKeeper's leader, was killed a second before a window's end, on 200 machines with 2.2 billion accounts.

| Step | Time |
|---|---|
| elect a leader, notice the death, store the plan | 3.6 s |
| restore eight partitions of 1.4 million accounts, on eight nodes | 4.5 s |
| run the window again | 3.3 s |

More partitions would shorten the second step, and double the ledgers. That was not tried.

## A returning node was killed by the kernel

In the second full-size run, both voters that were killed on purpose died again half a minute after they returned, and took two
windows to 16.2 and 18.5 s. The kernel had killed one at 3.7 GB, with a heap of 2.2 GB. Native memory tracking on a further
restart showed 676 MB of direct buffers, and rising, while it restored eight partitions at once. Each read up to 128 entries
ahead, sized by the last few entries only, and an entry may be 1 MiB. Reads are now sized by the largest entry so far, and a node
restores one more state at a time than it has cores. That has not been measured at full size.

The same run's preload took twice as long as the first's. The machines showed 25% of stolen time, which may be all of it. We
also suspect cuts, which start after 5 s and cost three metadata writes for each of 1,600 partitions, so the first cut now
waits 30 ms for each partition. That guess is not confirmed.

## Exporting everything at once did not finish

200 exports of 11 million labels each, one from each node, had not finished after four minutes. Each page of an export follows its
accounts to their roots, which asks all 200 nodes for a few rows each. Nodes were also dying meanwhile, and a broken export starts
again. We did not separate the two. [exporting-labels.md](../reads/exporting-labels.md) has what we found later.

## 1,000 nodes run, slowly

With both changes the third attempt started in 50 s and ran ten windows, all exact. The slow-node rule still dropped one to five
nodes three times during the preload. Quiet windows took 8.5 to 12.4 s against a target of 5 s: about 400 ms for each superstep,
with five JVMs and their tunnel on each core. Nothing has been profiled at this size. Fewer supersteps for a small pass, or one
connection for each machine, are the next things to try.

## Complaints do not arrive together

The rule that waits out widespread complaints had no test at first. The first one, 7 broken links among 20 simulated nodes,
failed on all three seeds. The first complaint to arrive looked like one broken link and cost a member. Worse, when the
links healed, the count fell through "four" on its way to none, and up to four members were dropped at the very moment that
all was well. Complaints now count only after a second, and stay widespread for a second after they last were.
