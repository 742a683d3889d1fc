# What a link costs, and the first cuts

**The goal** is a quarter of 0.4.0's processor time for a link. The hardware's floor is about 200 ns. This entry has the measure, the cheap changes, and what they showed about the rest. [The larger cuts](../loop/a-cheaper-loop.md) came later.

## The measure

`windlass bench manual` times each window alone, and so misses the images and checkpoints that come between windows. Its state is also small, and its JVMs are cold.
`windlass bench cpu` takes one unbroken stretch after a preload and a warm-up, and shares the time out by async-profiler's samples. It attaches to the nodes, so it measures old releases too.

Two unchanged runs on an idle machine differ by up to 15%, and on a busy one by 30%. No single change here is that large. So each was judged by its own stage, and where
possible by a count that does not depend on the machine: the voters' writes, or the collector's markings.

## All together

**The gain in all is small, and not shown beyond the noise.** Every answer was exact. The figures are ns a link, at `8acce61a`, which also has this release's other work.

| Run | 0.4.0 | Now, without the link store | Now, with it |
|---|---|---|---|
| Four cores of a busy machine, shared with the client; 13 to 18 million accounts; in turn | 4,764; 4,808; 4,594 | 5,433; 4,724; 4,578 | 6,415; 7,007; 6,801, run afterwards |
| Eight cores, with three clusters side by side; in turn | 5,903; 6,328 | 5,685; 4,197 | 7,362; 5,557 |
| The same with UUIDs | 15,591; 15,848 | 14,541; 11,129 | |
| Eight cores of an idle machine; 34 to 50 million accounts | 4,989; 4,285; 4,435 | | |

In the second and third rows other tenants took the host's cores. A first pair of runs passed its time limit, and only the very last run had the cores to itself, so its 4,197 and 11,129 flatter.
The pair before it gives 4 and 7%. With only the collector's new flags, 0.4.0 took 5,769 and 5,892 beside those 5,903 and 6,328.
The stages that were changed did fall in nearly every pair: voters, collecting, and the index. Compiling and messages rose, and why was not found.

A later comparison had a quiet host, with eight cores for each cluster and 14 million accounts preloaded. 0.4.0 took 4,955, 5,089, 4,097, 4,121, 4,138 and 4,249 ns. `20ee9f94` took 3,878, 4,158 and 4,063
without the link store, and 5,373, 5,517 and 5,084 with it. The 4% between the medians without the store is inside 0.4.0's own range, so it shows no gain.

## Each change by itself

These ran on four cores of a busy machine, at 13 to 18 million accounts, unless they say otherwise.

| Change | Before | After |
|---|---|---|
| Voters glance at the coordinator's lease | 22.4 synced writes a second in an idle cluster of five. A paused coordinator is replaced after 1.6 to 1.8 s. | 5.4, and 1.6 to 1.8 s |
| Input checkpoints every 16 MiB, where 4 MiB come within 30 s | 368 writes to the voters for the input's manifests and all ledgers, over 14 million links | 50, in a lucky stretch that fell between two rounds of checkpoints. By arithmetic the long run at this rate is about 40% of before. |
| Those two together | Voters and catalog take 634 ns, beside 360 for hooking | 254 beside 340 in that stretch, and 384 to 580 in three later ones |
| G1 marks only at 65% of the heap | About 95 markings. Collecting takes 389 ns, and entry barriers 174. | 46 markings. 259 and 68 ns. |
| The index's prefetch: one line for each key, and addresses first | In a loop of its own over 16 tables of a million rows: 110 ns a key, and 166 a row for a standby | 78 and 136 |

**The lease.** The profile had put the voters' cost down to checkpoints, each of which makes a ledger. Making those rarer changed nothing that could be seen. Reading ZooKeeper's log did:
half of all transactions were empty. A read that must not be old is preceded by one, and four voters read the control record five times a second. But a voter only needs a sure read to conclude that the record has
*stopped* changing. So it takes its own server's word for 600 ms after each change. Skipping the looks while directives arrive would save those reads too, but would start the clock for a takeover later.

**Checkpoints.** A new owner may now read up to 16 MiB of input for a partition in place of 4, but only if that takes over 140 KB a second. At the brief's load a partition takes about 5 KB a second, and nothing changes.
The effect on a failover during a bulk load was not measured. Storing the checkpoint inside the journal would make each cost one write in place of seven, and needs a new format.

**Marking.** Passes outlive a few young collections, so they fill the old regions, and G1's adaptive threshold then started a marking every 3.5 s. Besides its own work, each marking arms a barrier at the entry of every compiled
method. On a node with much lukewarm code that was the fifth largest frame of the profile.

## What did not help

| Tried | Result |
|---|---|
| Larger survivor regions, so that passes die young | As many markings as before: 152 |
| Frames of 512 KiB in place of 2 MiB, to stay in the cache between their four copies | Messages cost 914 ns in place of 784. A frame's fixed cost outweighs the cache. |
| Frames of 8 MB | About a tenth off that stage, or 1% of all. Not worth four times the memory for a frame. |
| Packing bits through a register, with no load of what was just stored | 24.5 ns a row in place of 25.5 |
| Splitting and packing a batch of five links in the fiber's turn, which saves two hand-overs (`5bbb0572`) | 2.4 ms a request in place of 2.3, on three nodes that shared two busy cores. The compute threads' share fell by 2% of the whole. |
| Sizing rows ahead (not built) | A link allocates about 2 KB, and rows that grow are a third of that. But all their growing takes only 60 ns. |

## What is left

No stage is over an eighth, and they fall into three groups.

- **Fixed costs of running**, about a third: compiling, voters, timers and waking threads. They follow time and the number of messages, not links. Compiling has not ended after 40 million links.
- **Moving bytes**, about a third: messages, the ledgers' client, bookies, images and the state journal. A message is copied four times in user space. Images pack every row again.
- **The loop and the standby**, about a third. Growing the index by 1.4 enters each row 3.5 times, on both copies, at about 30 ns each. `Buckets.addSorted` could do that in sweeps, for an estimated 60 ns a link.

A request of five links costs 2.3 ms on such cores: 22% in HTTP, 20% in compiling, 18% in the ledgers, and the rest in fibers and messages. Gathering requests on the receiving node would save at most half of that, so HTTP's path must
get shorter too. With UUIDs, messages and coordination grow more than decoding does. A pass is limited by the bytes of its input, so a window probably takes four times as many.

A quarter therefore needs the redesigns: fewer and larger passes that only filter, a batch that is logged as it came, and state that is shipped as it is packed.
