# One model of health

The figures are from five nodes on one machine that others were loading heavily, each in a network namespace of its own, with
under a million accounts. So they are nearly all waiting, and no restoring. Each fault came 1 s before a close, at the default grace.
Each figure is one run unless a range is given.

## The problem

Every incident had added a detector with its own counters: silence in `Roster`, bans, complaints and stuck members in `Membership`,
`SlowNodes`, `CutOffs`, `Turnover`. None had a unit test, and they met only through the order of the calls in `Membership.choose`.
A killed process was noticed by its silence, after 2 s, although the kernel had told every peer at once.

## What proves a crash

I set out to find the socket errors that prove a process gone, so that a successor could skip the old coordinator's lease.

| Sign | Also given by |
|---|---|
| a reset | a failed TLS handshake, a proxy, a peer that rejects our greeting |
| a refused connection | a node that has not started, a firewall's reject, a port forwarder without a target |
| a clean close and then a refusal | a proxy that restarts, and `ClusterPlatform.close`, after which the engine runs on |

None is proof. So the lease is always waited for, but only by what it protects. It lets a coordinator tell readers the latest
window, so a successor holds back publishing and nothing else. The claim, the plan, the restore and the loop all run meanwhile. With
that wait taken out, `DetectionTest` sees a read go back on five seeds of six.

That missed the predecessor's own last commit. It can land, and be shown by the successor, before its writer hears so. One random seed in 10,000
read the window before from that writer. Keeping the successor silent for the lease would have cost every failover 1.5 s of reads. Instead a
read waits for the commit that is being written when it arrives.

Both waits have since gone, because readers now [ask a majority of the voters](../reads/reads-without-a-leader.md) and no answer rests on the lease.

The network reports only a refusal that follows an established connection. I first meant to report every refusal, which would also
tell a new coordinator about nodes that died earlier. But a voter whose outgoing connections are all rejected would then depose
every coordinator in turn.

A node's last report can arrive after the news of its crash, on the other connection. So it counts as back only once it
echoes a directive that was sent after the crash.

## The table

All the detectors had one shape: a condition, how long it has held, a limit that grows after each drop, and a rule that the
condition must be this node's and not everybody's. Those are now `Timeout`, `Backoff` and `NodeComparison`, and a lack is one line in `Lack`.

A node that answers is `RESTING`, not `FIT`, until a round has judged it. That keeps the lesson of
[slow nodes](slow-and-starved-nodes.md), where one counted as fast after every moment of silence.

I expected less code, and got more: 948 lines against 725, without comments and imports, and 44 named constants against 41. That includes
what is new: crashes, pulses, the steady limit and the early succession.

Full disks had no back-off at all, and have one now. That slows a cascade of drops, but frees no room.

`Strain` and `LeaderPace` stay as they were. They judge the load on the metadata store and its leader's pace, beneath the
engine, and have to work while there is no coordinator.

## How long a silence

| Option | |
|---|---|
| 1.25 s always | The 2 s were chosen on one-core machines with a quarter of their time stolen, and I could not test there. |
| by the cluster's size | Size is not the cause. Five nodes on a laptop can be worse off than 200 good machines. |
| phi accrual for each node | It needs a distribution for pauses that are rare and long, and one node's pause says something about its peers. |
| **1.25 s until any answer is half a second late, then 2 s for five minutes** | Chosen. A cluster that shows any jitter has exactly the old limits. |

What it does not cover is a first pause of 1.25 to 2 s after five calm minutes. That now costs a failover.

## What holds the fibers' turn

At 400,000 links a second for 70 s, with every hold of the turn timed, five nodes had 184 of 10 ms or more. The longest was 185 ms, and
no answer was late. I expected decoding, which in fact runs on the network's threads. Most samples were in `Envelope.encode`,
which allocates an array for a loop's large frame, and the next most in joining a journal's fragments.

Encoding beside the fibers would cure that one holder, and would have to keep a cancelled attempt's buffers alive. Instead a late node is pinged,
and the network's thread answers. That covers every holder, also future ones. A node whose fibers hang for good is still given up,
after four times the limit. Heartbeats and data still share the network's threads.

## What only real sockets showed

**Cutting off a plain worker deposed the coordinator**, and cost 4.2 s. After an election, a node's metadata client stays with the
first voter that accepts it. My reading is that the coordinator's was on that worker, so that its write waited out a 2 s deadline. A voter's
client now returns to its own server, and no later cut of a worker changed the coordinator. I did not fail the write sooner, because a store that takes 1.2 s for every
write would then never confirm one.

**A cut cost up to a second more than a pause, after the close.** Closing the connection to a silent bookie fails what was sent on
it. But the next append connects again, a cut swallows that attempt, and BookKeeper cannot cancel it. Such a bookie's address is now
withheld for a few seconds. Changing ensembles ahead of time would be neater, but needs a package-private call into the writer.

**Quicker failovers made the metadata grow.** History moved out of the control record at an idle moment or after 256 commits, and the
waits after each restart seem to have supplied the idle moments. It now moves whenever a page is full.

## Where the time goes

| Fault | Seconds until the new plan | Until ingest is up | Publish lag |
|---|---|---|---|
| a worker killed | 0.06 to 0.2 | 0.1 to 0.5 | 0.8 to 0.9 |
| ZooKeeper's leader killed | 0.4 to 0.9 | 0.5 to 1.2 | 1.0 to 1.3 |
| the coordinator killed | 0.16 to 0.18 | 0.3 to 0.4 | 0.8 to 1.0 |
| a worker paused or cut off, in one or both directions, when steady | 1.3 to 1.5 | 1.4 to 1.7 | 1.6 to 1.8 |
| the same when not steady | 2.0 to 2.2 | 2.1 to 2.4 | 2.4 to 2.5 |
| ZooKeeper's leader cut off, when steady | 1.7 | 1.9 | 1.9 |
| the coordinator paused or cut off | 1.9 to 2.6 | 2.0 to 2.6 | 2.7, and up to 3.6 before the address was withheld |
| all killed and started | 2.5 to 4.1 | 3.0 to 5.3 | 3.5 to 5.8 |

With the fault 0.05 s before the close, a kill cost 1.8 to 2.0 s, a worker's pause or cut 1.9 to 2.0 s, and the coordinator's cut 2.5 s. A
coordinator that was also ZooKeeper's leader cost 1.4 s when killed and 2.7 s when paused. With twice as much work as cores on the machine,
starting all nodes cost 9.5 s. Five nodes on two shared cores, at 250,000 links a second, fell 36 s behind and caught up with no node dropped
and one change of coordinator.

After a kill, the lag is the 2 s in which a client whose connection broke may retry. After silence, it is the length of the outage,
which is given back to the grace. In the slower start of all nodes, the JVMs took 1.2 s, the voters' gate and election 1.1 s, the bookies and
the engine 1.4 s, and the first plan 0.3 s. The old coordinator's node no longer waits 1.8 s for its own earlier process.
