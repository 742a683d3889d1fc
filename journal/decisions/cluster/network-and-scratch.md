# Connections after a partition, and scratch space

## Stuck connections

After a long cut, TCP repeats its bytes ever more rarely, so a healed network can stay unused. I weighed acknowledgements of
our own against the kernel's `TCP_USER_TIMEOUT`. Our own would work on every system, but they add packets on each of up to a
million connections, and they take a peer in a garbage collection for a dead one. The kernel acknowledges for a paused
process. I chose the kernel, at 3 s.

ZooKeeper's election has the same fault, and a back-off of its own. A voter without a leader now drops its election
connections every 2 s, and asks at least every 0.4 s. With one of five nodes cut off for 60 s, one run each:

| After the cut healed | Without these | With them |
|---|---|---|
| the slowest engine connection carries frames | 46.6 s | 0.73 s |
| the voter serves again | 44.1 s | 1.2 s |

With all five cut off from each other for 125 s, frames flowed after 0.69 s and writes after 1.3 s.

## Speed

One connection on loopback, on a machine with more runnable threads than cores, so these are floors. The second of two
rounds gave 2.6 million frames of 100 bytes a second, 1.1 GB/s in frames of 64 KiB or 4 MiB, and a median round trip of 52 µs.
The first round, cold, gave 0.17 million and 0.45 to 0.6 GB/s. Nothing was tuned after that.

## Scratch

A mapping for each allocation would pass Linux's usual 65,530 mappings at 4 GiB. Growing mappings for each region come close
too, with a region for each kept window and partition. So all regions share files of 128 MiB: 2 GiB in blocks of 64 KiB took
16 mappings and 1.0 s. Shared pages mean that a late access would read another region's data, so each region has its own
arena, which costs about 75 µs to close.

My first check for a full disk refused every allocation, also of pages that the file already had. A disk filled by scratch
space would then have stayed unusable after most regions had closed. Only growth is refused now.

## Scratch without mappings

All of that was built when state lived in scratch space. Only spilled messages and the counts of `busiest` still used it, and both copy whole batches in and
out. A mapping gave them nothing but a way to fail: a disk's error under it is an `InternalError` in whatever code runs, and `busiest` read its bytes unchecked.
A region is now one unnamed file that is written and read by position, and every batch has a checksum. That removed the slabs and their allocator.

A batch that fails its check is met in three places: in a job's call, where it was blamed on the job or could be swallowed, in the first frame to a peer, and in
a fiber that sends later frames, where it stopped the node. The mail now reports the failure before it throws, as a spilled page does. The attempt ends on that
report, and checks for it before every barrier and before its sync. A full disk took the same paths, so it could be swallowed too.
