# One home for a Kafka partition's progress

**Problem.** Release 0.4.0 kept a partition's progress twice: in the group's commit, written before each batch, and in a memo that each batch left in the cluster.
A source that took a partition compared the two and worked out which to believe. Each test of resets, restores and elections found another case that it got wrong,
and 20 entries under `bugs/kafka/` are patches to that reasoning. The last: with 16 batches under way, one that was still in a paused node at a reset was taken for one that had never
been sent. Its records went out again under another key, and 8,000 to 40,000 of 800,000 links counted twice.

| Option | For | Against |
|---|---|---|
| Claim every turn that may be under way before deciding | small | Mends one case, and keeps two homes. |
| Named streams in the engine: a generation, an expected and a new position in each batch | the textbook design | A new stored record, ordered pipelining inside the engine, and all of a partition's links on one node. |
| Write the list of intended batches to the cluster instead of to Kafka | keeps 16 batches under way | Two writes for each batch. Batches must still be built again byte for byte, also when options or the log have changed. |
| **One batch at a time, each with the bookmark behind it** | no change to the cluster at all | One round trip for each batch. |

**Choice.** The last. Keys with turns already are a compare-and-set, which I had not seen at first: the cluster takes one body for each turn, and answers any other with
a 422, or a 409 later on. If a source sends turn N + 1 only once it knows of turn N, the batches form one chain. There is no generation to raise, and no batch is ever in doubt:
it is in the chain, or can never get in. Turns still go round 32 keys, so a partition's links spread over the nodes as before. They are the keys of 0.4.0, so a source of that
release which is started by mistake finds a format that it does not know, and stops.

Two sources can both hear a 200 for one turn, since the cluster compares bodies and not memos. They have then sent the same links, so either's bookmark is a true account.
I planned a strict comparison in the server, and dropped it when I could find no case that needed it.

The latest batch is still repeated by a successor, but only to hear which of its records need letters. If that fails, no link is at stake.

**Letters have their home in Kafka,** since a restore of Kafka takes them back together with the group's offset. So the offset means only "letters are written up to here",
and the cluster keeps all runs of rejected offsets, 128 to a page. Crash, outage, reset, lost offsets and restore are then one case: write the letters from the group's offset on.
That replaced the debt, the 16 longest runs and the search for invalid records. Pages go round 4,096 keys, because 1% of rejected links at 400,000 a second would otherwise take
about 3 GB a day for good.

**Where it cannot know, it stops.** Leader epochs show exactly which records are new, unless Kafka is restored and uses an epoch again. The old source compared checksums of each epoch's
first and last record, and guessed from five outcomes. Now epochs are believed if the group's own commit is no older than they are, and otherwise only the checksum of the last
record that was read is proof. Without proof the source notes in the cluster that it has asked, so that the next reset is the answer and an earlier one is not.

I considered stopping at every truncation, which would also delete `Progress` and `LeaderLog`. But the operator could answer no better than the epochs do, and worse when a lost branch
comes back, while windows would wait for them.

**What it costs.**

- A restore of Kafka that loses records which were read needs a reset. Some of those cases went on by themselves.
- A reset no longer has skipped or rejected records judged. Their windows had nearly always closed.
- Offsets of 0.3.0 need a reset, and their unfinished batches are not sent.

**Tests.** `MemosTest` has the chain and the pages, `ForgetfulGroupTest` the delayed batches, resets and restores, and `UpgradeTest` the groups of 0.4.0. The source went from 5,779 lines to about 5,400,
of which 230 read the old format.

## What one batch at a time did to speed

I expected the round trip to be the cost, and let a batch grow to 32,000 links while they are all for one window. Parsing runs ahead on other threads. The real cost was elsewhere, and showed only on a
cluster that pushes back.

8 million links in 8 partitions, half of them in one, into one node with 3 GB and no link store. The source, the node and the broker shared four cores of a busy machine. Time runs from the first
commit past a record to the last. Each window's count was checked.

| Source | Links a second | The source's CPU |
|---|---|---|
| 0.4.0 | 216,000, 226,000, 261,000 | 29 to 34 s |
| One batch at a time | 97,000, 90,000, and 83,000 under the profiler | 41 to 50 s |
| Also, a 429 pauses only its own batch | 543,000, 613,000 | 37 to 41 s |

The small partitions ran ahead and filled the room for later windows, and their batches got 429s. Each 429 had the client leave that node alone for a second, for all calls. So the one partition that
the window waited for sent a batch every one or two seconds, though it was never refused. With 16 batches under way that had been hidden in part. The last row is therefore the client's gain and not the chain's:
0.4.0 with the same change was not run, nor was either on more cores.

An earlier guess was that the batches were too small. On 32 partitions and a node of 1 GB, letting an awaited partition borrow heap for larger ones took a window from about 27 s to 13 s, where 0.4.0 took 15 s.
That treated the symptom, and I did not measure what it still gains.

## Taking work out of the round trip

One partition has half of the links, so 2 million a second need its batch of 32,000 to go round in 32 ms. A profile put half of the source's samples in parsing, which runs ahead on other threads,
and 7% in encoding, which was inside the round trip. A verdict could also wait for up to 17 polls.

Now rows are encoded where they are parsed, fetching stops when a verdict or a look is due, and a time of 13 digits skips the check of its unit (7% of the samples).
`windlass bench kafka --windows 8`, 19.2 million links into three nodes on 32 cores, old and new in turn:

| Source | From the start of its process | From the close of window 1 to that of 5 |
|---|---|---|
| Before | 580,000 and 389,000 a second | 765,000 and 445,000 |
| After | 712,000 | 1,019,000 |

One more run of the old and two of the new were cut off at 100 s, and left no output. Whole runs took 70 to 92 s, the new one with a run of the sink, so I had probably set that limit too low.
With one run of the new source the gain is not established, and no change was timed by itself. A round still takes about 63 ms. I did not measure how much of that is the node's. If most is,
only several batches under way can halve it, and the engine would have to refuse turn N + 1 without turn N.

## The old reproductions cannot set their scene

Two scripts showed the double count on 0.4.0. Both first wait for something that this design rules out, and end as "not checked".

| The script | waits for | which |
|---|---|---|
| A proxy keeps turn 2 back | a 200 for a later turn of that partition | is the bug's first half. No later batch is sent, and named streams would refuse it for its expected position. Only a design with holes in its progress gets as far as the check. |
| A node is paused for 3.3 s | the source to have records left of 400,000 | holds only if the source is slow or stuck. It passes the paused node and finishes. On three busy cores it was slow enough, and the script passed: 800,000 links, each once. |

With that one wait left out or shortened, both pass. `ForgetfulGroupTest.noBatchOvertakesADelayedOne…` has their case.

## Groups of earlier releases

`UpgradeTest` plays 0.4.0 with lines written from its documentation, so a wrong reading of the format would be in both the code and the test. `StoredGroupsTest` therefore keeps what the real source of each release left when it was
killed with a batch under way: commits of formats 1 to 6, the memos, and the bodies. They showed no mistake.
