# Holding a window open on the wall clock

Superseded in part by [named writers](named-writers.md): holds have left the control record.

**Problem.** On the manual clock the Kafka source moves the watermark, so a lagging partition keeps its window open. On the
wall clock, which a live cluster runs, any lag beyond the grace became dead letters, and so did every restart of the source.

| Option | Why not |
|---|---|
| Tell users to stay on the manual clock | Then Kafka must be the only writer, and HTTP clients lose the rules for outages. |
| Holds in the coordinator's memory, renewed often | A new coordinator waits 2 s, and a renewal can be stuck for 4 s in a paused node. A source that is restarting renews nothing. |
| A metadata key of their own | A deposed coordinator could confirm a hold after its successor had read the key. |
| An absolute time of expiry | An outage of ours, or one wrong clock, would use it up. |
| A countdown that each coordinator restarts | Changes of coordinator would keep a dead source's hold for ever. |

None of those was built. **Choice.** Holds are part of the control record (format 2), so a hold and a close are ordered by the
same compare-and-set. Each has the time that it has left, and the lease's write, which happens anyway, takes off what has
passed, but never more than one lease. A hold only moves forward, so a group's members share one without agreeing on anything.

A source does not release its hold when it stops: a restart would make the backlog late. The price is that windows wait for
`--max-hold` after the last source has gone for good, unless somebody releases it. The cluster bounds one call, at an hour,
and not a client that keeps renewing. For Kafka that bound is the source's.

**Measured.** `windlass check local mixed --clock kafka-wall --duration 3m --rate 5000 --seed 12` passed, on six shared cores:
22 faults, of which 11 killed or paused sources, and 1,240,362 links, of which no timely one was rejected. The lag paid for it:
median 6.9 s, worst 27 s, since a dead member's partitions go unread for its session of 10 s.

## Fast clocks released the hold

A longer outside check, on one node with no faults, found 148,266 links that were in Kafka in time and came out `late`. A partition
had reached a time once two accepted links in a row had. In a backlog of late links, two from fast clocks that lay hundreds of
records apart were such a pair. The partition jumped to the present, which made more of its backlog late, and so more pairs.

Counting late links mends that, but not two fast links that really are neighbours, which that run had about ten times. So a link
also counts only up to its record's timestamp. Denied and future links are still passed over, since nothing has vouched for their
times. The price is that a producer with timestamps in the past holds windows up.

A backfill pays nothing: its timestamps are its links' times or later. But with timestamps of 0, or in seconds, the manual clock
would never have moved again, and such topics had worked. So a timestamp more than a day before its link is ignored. A live link
from a clock that is a day fast is normally refused as `future`, and then does not count either.
