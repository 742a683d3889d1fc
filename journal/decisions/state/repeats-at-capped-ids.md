# Repeats at capped ids

**Problem.** Each capped id has an [upper bound on its neighbours](links-that-bind.md#counting-neighbours-in-half-a-byte), which every sighting raised, even a repeat. An id with one neighbour and a cap of 10 was so read from the link
store after every ten sightings, and an id at its cap after each. Where all payments come five times, caps took 1.48 times the processor time. The goal is 1.3, within 2 bytes of memory an id.

## Where the time went

The traffic has 200,000 customers, whose payments each come five times, at random times over 90 days: 17.6 million links among 1.06 million accounts. One node took them in windows of 6 hours, beside a node without the settings, on four busy cores.
At `1320e31f` two runs took 126 against 97 s, and 122 against 89 s. So the ratio was 1.30 and 1.37. A profile of the second explains 31 s of the difference.

| Part | Extra seconds |
|---|---|
| Reading the link store | 11, of which 6 were fetching and checking blocks |
| The JVM's compiler | 4 |
| The engine, with three more supersteps and more changed rows | 3 |
| Finding each link's kind, and each end's cap | 3 |
| Joining: there are 253,000 rings in place of one | 2 |
| The rest of the count, the collector and others | 8 |

## Options

To skip a repeat, the owner must be sure that it is one. A Bloom filter or a fingerprint is sure only that a neighbour is new, which is the wrong way round: one false match would leave an id open that is full.

| Option | Verdict |
|---|---|
| All neighbours of each id in memory | No. One neighbour alone takes 20 bits or more. |
| The ring's size as a second bound | Not built. Only the root knows it, and it is no help in any ring that is larger than the cap. |
| The link by which the id joined its ring | Not built. It is on disk too, and would be read for each sighting in place of each tenth. |
| Cheaper reads of blocks | Not built. It could save at most half of the 11 s, and leaves an id at its cap with a read for each sighting. |
| Bounds in the heap only | No. After a failure every id would need a read. |
| **The most repeated pairs in the heap, exactly** | **Chosen.** `CountedNeighbours` has them in the 1.47 bytes an id that bounds for a cap of 10 leave. |

The first idea was to fill such a memo only from reads, with 8 bytes a pair. That looked hardly worth it: one pass's reads already touch most of the store's blocks, so halving them would save under a third of their time.
Two changes made it pay. A pair's bucket tells most of its account's slot, so 4 bytes hold the rest exactly. And a pair is noted when it is first counted, so most ids are never read at all.

**Why it is exact.** A bound covers the id's stored neighbours and its remembered ones together. A retraction leaves both as they are. Whatever lowers a bound also forgets that id's pairs. The memo is lost with any rollback, which only costs reads.
Nothing that is stored has changed.

## Results

| On that traffic, one profiled run each | Before | After |
|---|---|---|
| Processor time with and without the settings | 122 and 89 s | 94 and 76 s |
| Ratio | 1.37 | 1.24 |
| Reading the link store, which the memo spares | 11.2 s | 3.0 s |
| The memo itself | | 0.8 s |
| Sorting links by kind, after the kind's offset was worked out with fewer reads | 2.2 s | 0.8 s |

The machine was less busy in the second pair, so compare the ratios. A plain loop in place of `Arrays.equals` for the prefixes came after that, and was not timed by itself. [Performance](../../../docs/performance.md#caps) has three runs with cores of their own, on payments from other seeds: 1.18 to 1.20 for this traffic.

## Checks

| Run | Outcome |
|---|---|
| `CapsTest`, with the memo or its forgetting taken out | Each made a new test fail. |
| `MixedRunTest`, 300 seeds with caps | All but one pass. Seed 76 misses the test's limit of 250 windows for its retractions, so its answers were not compared. It needs 334, and had come just as far by window 50 before this change. |
| A real graph of messages on three nodes, with four caps, repeats, retractions and six kills, against a plain Python program | Labels and full ids were equal in 97 windows, and so were searches, shortest paths and previews in the first 96. The program first disagreed in the last, since it lacked the rule that a retracted account exists only while it has a link. |
| The checker on five nodes that shared four busy cores | No wrong answer in 12,843 reads under 8 faults, but it failed for lack of progress and was stopped before its restore. Windows were 150 to 200 s behind. A repair ran for 412 s before it gave way to a rebuild, which ended within 30 s once the cluster was resumed without load. |

## What is left

- The memo has room for about one pair for every three ids. If all pairs repeat equally often, it spares little. With 9 such neighbours at each id and a cap of 10, the ratio is still 1.6. Cheaper reads of blocks are the next thing to try for that.
- A bucket has 24 entries, so an id with more neighbours than that, all of which repeat, is still read. Its cap is then high, so that is rare unless it is nearly full.
- A read still passes over the id's links of kinds that cannot bind.
