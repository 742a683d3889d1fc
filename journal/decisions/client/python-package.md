# The Python package

**The problem.** A trial as a fraud team needed 40 lines of retries in every Python program, and its loader was a plain sender. Both of pandas' and pyarrow's CSV readers turned the id `007` into 7, and pandas lost the id `NA`.

## The writer's mark

| Option | Result |
|---|---|
| The program gives every mark | Not built. It is exact, but a program that forgets holds every window of the cluster. |
| The present less the grace, held back only while a batch is under way | Not enough. After an outage the program's own queue is older than the grace, and all of it is late. |
| Port the Java client's `Progress`, `OtherCalls` and `Setbacks` | Not built. They follow a `LinkWriter` that gathers batches on threads of its own, which Python has no need of. |
| One clock for each thread that sends (kept) | A send blocks its thread, so the thread is the queue. The clock stands while it waits, and then follows the median of its links. It is about 100 lines with the replay's rule. |

The median, and not the oldest link, moves the clock. With the oldest, a feed whose every batch has one stale link would keep the mark behind for good.
Unlike Java's, this writer does not notice a stall of its whole process, and does not count a slow mark as a delay of the program.

In a replay the mark stays where the program puts it. I wanted only the explicit `caught_up()`. But a live service that is restarted unchanged against a restored cluster would then block `go-live` for ever, and register again as soon as an admin ended it. So it also has Java's rule of 5 s of fresh links.
The first call always has the mark 0, since only its reply tells whether the cluster is replaying.

## History from a data frame

The manual clock takes only eight windows past the first open one, so a frame of real dates was all `future`. Each batch now has `?until=` with the present. That is no part of what its key names, so a second run gets the same verdicts.
Moving the watermark is a separate promise, `in_order=True`, because the package cannot know that no other frame overlaps. It moves only to a link that is not in the future, so one row with a wrong year closes nothing.

## Lookups with a deadline

Time-outs of urllib3 are for each read of the socket, so they bound no call. One attempt after the other, each with a share of the deadline, would also fail every lookup that needs more than its share.
So attempts run on a pool of threads, a further one starts after a third of the deadline, and the first answer counts.

## Speed

The goals were 500,000 integer links a second from a frame, and a million exported rows. The first version met both, with 3.3 to 4.8 million acknowledged and 5 million exported, so I tuned nothing.
A frame never becomes Python objects: numpy packs integer links, and pyarrow writes the CSV for text ids, which gave 1.3 million a second. The program used 0.6 s of processor time for 5 million links.

`lookup_frame` is the slow call, at 51 s for four million ids, and 91 s with 16 smaller calls at once on an overloaded machine. The command takes 9 to 14 s. I did not profile it. It makes and reads a JSON object for each id, so a reply in columns is what I would try.

## Tests and tools

Debian has no pyarrow, so the tools come from conda-forge: 750 MB, installed in 7 s from a nearby cache, and kept in the user's cache under a hash of `environment.yml`. A failed download is tried four times.
Each file of tests is one job of `scripts/test`, and imports the installed wheel, not the sources.

Two mistakes cost time. Pytest's `tmp_path_retention_policy=none` makes runs that are side by side delete each other's folders. And my test of failures killed one node of three, after which a cluster rightly takes no links at all.
