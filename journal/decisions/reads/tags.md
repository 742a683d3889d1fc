# Counting tags for each ring

**Problem.** A ring had only a size. Ranked by size, 3 of 20 planted mule rings were in the top 100. A fraud team wants to know, in each lookup, how much known fraud a ring holds.
The counts must be exact in every kept window, and joining two giants must still cost a few writes.

## How a change gets into a window

| Option | Verdict |
|---|---|
| A list beside the job, as watchlists are, counted when read | A lookup would have to find the ring of every tagged account. |
| Rows of the input, in the partition of their key | They are durable, idempotent and windowed for nothing. But passes take from partitions in any order, so an add and a later remove could swap. |
| The same, with a number from the voters | A write to the voters for each change, and a stored number for each tag of each id. |
| **The same, all in partition 0** | Chosen. One log has one order, over passes and windows. The loop folds a pass's changes there, and needs no numbers. |

The engine's part is `Submission.ordered`. It marks the key, so that all that goes by key finds partition 0 without a further case, and restamps the rows to the first open window.
The price is that one partition takes all changes, and that a change has to [take its key apart](../../bugs/reads/a-key-for-two-kinds-of-request.md).

## One kind of row for links, tags and retractions

A link's first byte is a length of at most 128. So 0xFF marks any other row, and the next byte is its `RowType`. The width stays 3, and no stored link changes. A fourth field
would have cost every link a third more, and a migration. The engine counts rows, so the job publishes how many were not links.

## Where the counts are

| Option | Verdict |
|---|---|
| More fields in the forest's row | Every account pays, with or without tags. |
| A ring's whole count at its root | Each account with a prefix's tag needs a row while it is alone, and a new account needs a step of its own. |
| **Own tags by id, and at a root only the counts below it** | Chosen. A prefix needs no row, an account that is alone has none, and a change of a root or of an unseen id sends nothing. |

Names get their numbers in the loop, and every partition has them. So the state explains itself, and a backup needs nothing more. The voters keep the names only to refuse the 65th.

**After a split.** Own tags are keyed by id, and so outlast a retraction. Counts are derived, like sizes. A second forest that attaches its roots through `TagPass.handOver` gets its own exact
counts, if changes climb in both. A quick split sends each leaving account's own tags to the old root with a minus, and to the new one with a plus. An empty node has no own tags.

## Reads

A single lookup carries the counts home in the row that walks to the root, at no further message. A large one asks the distinct roots once more, and not at all on a cluster without tags.

I first had every ranking ask its winners for their counts. That further round failed the simulation's tests of slow and crowded reads, so each partition's offers now carry them.

A ranking by tag scans the counts. An index like that of sizes would be written at every change of a ring, and gathers dead entries. Pruning the tree by counts does not find a giant's tagged members,
since its root has millions of children. So those are found from the other side, among the ids that have a row.

## Checked

`TagsTest` compares every read of every window with an oracle, on 24 seeds, half of them restored at every superstep. `TaggedRunTest` does so under the simulation's random faults.
Of its seeds 1 to 150, none gave a wrong answer. Seed 115 did not publish its backlog within 60 s. It has windows of 100 ms, passes of one record and a cut at every superstep, and was
still publishing, as seed 39380 of the plain runs is. Changes of tags give such a run many more windows with input.

## Cost

One run each, on three nodes that shared four busy cores: 2 million random links between customers and cards in 20 windows, which made 2.2 million accounts.

| | No tags | Every account has a tag by its prefix |
|---|---|---|
| Memory that the fullest node needs | 85 MB | 101 MB |
| CPU for a link, which was noisy | 33 µs | 42 µs |

Tagging 100,000 accounts took 0.2 s, and their window 0.4 s. A ranking by tag took 39 to 57 ms. Listing the 44,027 tagged members of a ring of 1.4 million took 0.9 s.

## Why a name is never freed

The voters admit a name before its change is logged, and the loop numbers it afterwards. Suppose that an admitted change waits in a paused node while its name is freed and another takes the place. It is then
confirmed, and finds no bit. Checking again after the log does not help, since a retry gets the stored verdict. To be exact, the log of partition 0 would have to refuse by the job's state, or an id's tags would need more than one word.
Neither was built.
