# Counting a Kafka record once

Partly superseded by [one home for progress](one-home-for-progress.md).

**Problem.** The cluster removes repeats by a batch's key, not link by link. After a crash the next reader starts at the same
offset, but more records have arrived, so it would cut a longer batch, under another key, and the overlap would count twice.

| Option | Why not |
|---|---|
| A key for each record | The cluster keeps every key for an hour: 1.4 billion at 400,000 links a second. |
| Cut at multiples of N offsets | A quiet partition never fills its batch. |
| Kafka transactions | They cover writes to Kafka, not to the cluster. |
| Offsets stored in the cluster | The engine would have to know about Kafka, and Kafka's lag tools would see nothing. |

**Choice.** Commit the batch's key and end in the offset's metadata before sending it. Kafka refuses a commit from a member
that has lost the partition, so no batch is ever sent that the successor does not know of. The same metadata carries the
partition's time, so any member can compute the watermark for the whole topic with no channel between members.

The source drives the manual clock, live as well, because that needs nothing from the engine to hold a window open. My first
plan gave a lagging partition the full hold for every window, with which one dead partition puts the cluster further behind
for ever. It is now left behind once, and holds again when it has caught up.

**Measured.** 4 million links in 8 partitions, half of them in one, into five real nodes, on a shared machine with a load
average of 100 to 190. Two sources were started and one was killed. A first run took 50 s with no dead letters. A second took
61 s, and each of its 200 windows held exactly 20,000 links, though the survivor saw every verdict, so the kill came too early to prove much. That is
65,000 to 80,000 links a second, with about 10 s of it spent waiting for the dead member's session to end. A partition has
one batch of 8,000 under way at a time, with two commits around it, and I believe that to be the limit but did not measure it.

## From one batch at a time to many

`windlass bench kafka`: 8 partitions, half of the links in one, one source, timed from the start of its process, answers
checked. First on six shared cores, which also ran the five nodes and the broker, one run each:

| | 10 windows of a million links | 200 windows of 20,000 |
|---|---|---|
| One batch for each partition, in rounds | 133,000 a second | 104,000 |
| Up to 16 batches for each partition, a streaming parser, CSV to the cluster | 221,000 | |
| Also fetches of 4 MiB that wait 20 ms, the system's socket buffer, and Jackson's buffers by thread | 333,000 | 198,000 |

The commit now lists several intents (format 2), and one commit both settles old batches and announces new ones. A batch
that is not full is cut only when none is under way, because the cluster keeps each key for an hour. A key of format 1 is
still sent as JSON, so that it meets the same bytes.

I expected the pipeline to be enough. But once the other partitions were done, the busy one ran at under 200,000 a second. A
consumer has one fetch open for each broker, and I believe that the busy partition was waiting out the 50 ms of each fetch for
the idle ones. The settings were changed together, so their shares are unknown. The profile also had 8% in the
queue of Jackson's shared pool of buffers.

On a quiet machine with 32 cores, 24 million links went in at 536,000, 1,041,000 and 979,000 a second. The first run took
172 s of the source's CPU and the others 61 and 69. I do not know why. The old source was not run there.

With batches always under way, "time spent waiting for the cluster" no longer had a meaning. A look now does not count against
`--max-hold` if a partition that holds the window has the same committed batches as at the last look.
