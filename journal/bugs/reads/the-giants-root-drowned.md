# Lookups drowned the holder of the giant's root

**Seen.** On 200 machines, 8,000 lookups a second stopped all publishing. One node at a time filled its heap and fell silent, and then the next owner of its partitions did.

**Cause.** [Shortcuts](../../decisions/reads/lookups-near-the-floor.md#the-root) spared the root only while it was quick. Rows stopped waiting for one after 10 ms, which is less than a usual walk there. Repeats passed
shortcuts by, and went to both holders. Rows whose shortcut had failed became calls, each with a fiber. So the slower the holder was, the more it got. The old test had only a healthy root.

**Fix.** A node has one walk for a hot row in flight. First tries, repeats and calls all wait for it, and its own repeats back off. A row stays hot from window to window, so it costs one message in each and not three.
At most 1,024 steps wait at a partition.

`HotRootTest` lets each of 20 nodes sleep through 475 lookups, and counts what it then answers:

| | The middle node | The busiest |
|---|---:|---:|
| Before | 541 | 2,557 |
| After | 532 | 835 |

The excess grew with the number of nodes. The fix has not been confirmed on machines by itself.
