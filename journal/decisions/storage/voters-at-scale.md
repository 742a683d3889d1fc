# Voters and the ledger store in a cluster of hundreds

The aim was 200 one-core machines with 6 GB of ledgers each, and then 1,000 processes. What follows came from arithmetic
and from 100 processes on one busy machine, before either had run.

## The cost of an election

200 nodes with 6 GB each make about 28,000 ledgers, or 112,000 znodes. Such a tree took 51 MB of heap and 16 MB encoded.

| Step | CPU time on a busy machine |
|---|---|
| Encode in memory | 0.16 to 0.74 s |
| Decode | 0.4 to 1.2 s |
| Encode into a file | 0.22 to 0.81 s |

An election had the leader encode five times, and each follower decode and encode once, all within a limit of 5 s. On a
core shared with the engine, no election might have ended.

- **One znode for each ledger,** with the voters deriving each node's index, would divide all of this by four. It would
  also put the catalog's layout inside the server. Not tried.
- **Catching up by differences** would undo the rule that each epoch begins with a snapshot, on which the boot gate rests.
- **Encode once.** Chosen. The same bytes go to all followers and all five disks, and a follower that is at the leader's
  last write keeps its tree. The limit grows with the tree.

With 100 nodes, about 66,000 znodes and each voter's node on one core, two kills of the leader cost 1.7 and 1.0 s without
writes. I have no figure for the same run before the change.

## Herds

These three were reasoned, not measured.

- Opening and closing a session were writes, and an election drops every session. Sessions are now local to their voter,
  which is possible because we keep nothing in them.
- A node without a voter tried one every 100 ms, which is 10,000 connections a second from 1,000 nodes, aimed at the
  machines that are holding the election. After one round, the whole cluster now makes about 1,000.
- Each leader gives way when it is slow, so five equally busy voters could hold five elections a minute. Large clusters
  now bear three times as much. I considered growing the limit after each election, but then a leader that is paused
  again and again would cost more each time, in a small cluster too.

An idle node of the 100 had 61 threads, 24 MB of live heap and 260 MB resident, and used 28 ms of CPU a second beside its
compiler. About a third of that was the store's.

## The check at start

It now works on eight ledgers at once, and reads at most 128 MiB a second for each core. Checking 3 GB took 23 s and 7.5 s
of CPU, the bookie's start included. I did not lower the thread's priority, because it takes the bookie's locks.

I expected the check to explain why `fully_replicated` took up to 14 s after a restart. In 16 restarts on five nodes it
took 3.7 to 5.4 s twelve times, of which about 3.4 s was the node's start, and 8 to 17 s four times. The log of the slowest
showed its last ledger sealed within a second of the bookie's start. The rest was the coordinator, which keeps out a node
that has failed repeatedly.

## The cost of an append, unchanged

Three bookies and their client used 10 to 16 s of CPU for each GB in entries of 256 KiB, and wrote 6.1 GB: a journal and
an entry log for each copy. The kernel took 57% of the samples, and no symbol over 2%. Three runs of one build gave 10.2,
14.3 and 13.7 s, so the machine was too noisy to tune buffers on. Halving the bytes means dropping the journal, which is
what makes a confirmed entry durable.
