# A record that took the ledgers over 5 s was written again for ever

Found by the tester of library assumptions and the commit path (a model), on real processes.

## How it showed

With every bookie behind 20 Mbit/s, a legal batch of 15.7 MB was never accepted, and no window was published after it. One bookie had been sent 385 MB after 100 s.

## Cause

All pieces of a record go to BookKeeper at once, and its client times each from that moment. The last piece failed whenever the whole took over 5 s, and the journal then began again from the first.
Reads had the same limit for batches of 3 MiB, and repair a further one of 30 s.

## Fix

Those limits are off, but for an hour against a mislaid request. `SilenceWatch` closes a connection that owes answers and has sent nothing for 5 s.

Keeping few pieces in flight, as attachments do, was the obvious fix, and only moves the limit: one piece has 1 MiB, and all partitions of all nodes share the line to a bookie.
Counting answers alone has the same flaw. The sender cannot see progress within a piece either, since buffers on the way take megabytes at once. So the bookie says each second that a request is still arriving
(`ArrivalNotices`), in the form of an answer that clients of every release pass over.

The limit of 8 s on a whole append also ended a writer that went from one silent bookie to the next. A writer now gives up after 16 moves instead of 100.

`StallWatch` is unchanged. On slow lines it may move a writer needlessly, but at most from two bookies in 10 s, and confirmed pieces are not sent again.

## Test

`SlowLineTest` writes and reads one entry that takes 8 s each way, and checks that silence still fails an append.

## Cost

A bookie whose disk hangs while it still answers other requests is waited for, if no other can take its place. Before, the append failed and was tried again, to no more effect.
