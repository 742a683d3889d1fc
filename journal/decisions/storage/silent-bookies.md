# Leaving a silent bookie without short time-outs

## The problem

An append needs all three copies, so one paused bookie stalls it. A time-out of one second ends the stall, but on a
cluster whose disks are all slow it fails every append, for good. I reasoned that out and did not measure it.

## Appends

I wanted to wrap BookKeeper's client and time each bookie, but its context exposes a package-private type. So time-outs
are long (5 s), and `StallWatch` probes the bookies of a writer that has waited 200 ms. It closes the connection to one
that stays silent for 800 ms more, and BookKeeper then replaces it. It does so only while a healthy bookie is spare, and
to at most two in ten seconds, so a cluster that is slow everywhere is simply waited for.

## Seals

I assumed that sealing needs only two bookies and so never waits for the third. With one paused it took 5.8 s. The log
showed that recovery reads went to one bookie after another, although `enableParallelRecoveryRead` was set. The last read
needs two denials, and after the first it could ask the paused bookie and wait out the time-out.

Dropping the connection would have hurt writers that have no spare. Instead a seal first sends each bookie a trivial
read, which is answered before the fence behind it. Reads prefer the bookies that have answered.

## Figures

Five nodes on one busy machine, three runs each.

| One bookie is | Operation | Time |
|---|---|---|
| killed | append | 22 to 40 ms |
| paused | append | 0.97 to 1.01 s |
| paused, and already dropped once | append to another ledger | 0.2 to 0.4 s |
| paused | seal, before the change | 0.8 to 5.9 s |
| paused | seal, after it | 45 to 207 ms |

With no fault, three bookies and their client in one process, on the same busy machine:

| Entry | One append, p50 | Pipelined | CPU for all three copies | One reader |
|---|---|---|---|---|
| 100 B | 1.2 ms | 70,000 a second | 78 µs an entry | 66,000 a second |
| 4 KiB | 1.5 ms | 148 MB/s | 28 s/GB | 210 MB/s |
| 64 KiB | 1.7 ms | 248 MB/s | 12.5 s/GB | 347 MB/s |
| 1 MiB | 6.9 ms | 259 MB/s | 11.7 s/GB | 299 MB/s |

Entry logs are read through a buffer of 512 bytes by default. With 64 KiB, reading 64 KiB entries went from 245 to
347 MB/s.
