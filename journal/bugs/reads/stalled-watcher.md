# stalled-watcher

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** Each reader of a large watchlist that stopped reading held up the other readers on its node for 60 s.

**Cause.** A large step gets memory only as the oldest in its queue, and a stream stayed the oldest while it wrote.

**Fix.** A stream gives its memory back before a short write. Before an event it leaves the queue, as long as the unsent events fit their share of the heap.
Past that it stays, and is cut off if its write takes 5 s while others wait. Leaving the queue always would let 256 sleepers take the whole pool. Cutting off
always would starve a reader on a slow line.

**Test.** `StalledWatcherTest`, with and without room for the unsent event.

**Cost.** Past the share, each further stalled reader costs the others 5 s, once.
