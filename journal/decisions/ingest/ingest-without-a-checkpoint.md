# Running `ingest` again, with no checkpoint

**Problem.** An interrupted `ingest` must count nothing twice when it is run again, perhaps days later, and a key was
remembered for an hour.

| Option | Why not |
|---|---|
| A progress file beside the input | Batches under way at a kill are still unknown. Worse, a cluster wiped and recreated at the same URL would have links skipped. |
| Compare with the cluster's links | Only published windows can be read, and closing the open ones makes the unsent links late. |
| Keys from a hash of each batch | Two files with one equal batch would lose real repeats. |

**Choice.** A key is a hash of all the file's links and the batch's number, and batches are cut by the links alone. The
engine keeps a key while any window of its batch is unpublished. A second run then gets the old verdict or `late`, and never
a second count. The price is that the file is read to its end first, which sorting needs anyway.

## Sparse files

The Bitcoin graph has 31,467 one-minute windows with a link. A batch could reach 8 windows past the watermark, and the
watermark can move only after the batch is acknowledged, so every few windows needed two durable round trips in a row. Two
minutes allows about 3 ms for each. Pipelining cannot help, since `future` is a final verdict. So on the manual clock a
batch may now name its own horizon, `?until=`. The file is then about 31 batches, all acknowledged after 4 s.

That moved the limit to the engine, and the target was still missed: five nodes had published 19,221 of the windows after
200 s, on a machine with a load average of 90 to 200. One process runs all of them in 2.4 s (with propagation), so the cost
is in the barriers.

## Keeping batches under way

20 million integer links into five nodes on one shared machine:

| | Load average | Read | Send | Until the last verdict |
|---|---|---|---|---|
| 16 batches under way, and the sender waits for each watermark call | 90 | 6 s | 19 s | 28.4 s |
| 32 batches, the watermark in the background, runs sorted on a second thread | 31 | 5 s | 6 s | 12.9 s |

The loads differ, so not all of the gain is the change's. My first background version skipped a move while a call was under
way. That could deadlock: a full node answers 429 until a window closes, while the sender waits for that very batch. Moves
now queue, and all but the newest are dropped.
