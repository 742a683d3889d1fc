# A long run from a fast clock closed windows early

**Found by** the model that listed the known bugs from the project's own docs and journal, which had admitted it. It is what [the fix for a pair](kafka-history-fast-pair.md) left.

**How it showed.** In a topic's history, 20,000 links in a row were a day ahead of their neighbours, and their records' timestamps bounded nothing. The windows up to them closed, and all 100,000 links behind them were `late`.

**Cause.** The source took such a run for a quiet period, after which time has moved on. Up to the end of the run the two logs are the same, so no number of delivered links can tell them apart. An earlier form of this entry concluded that there is no fix. But the rest of the log is there to be read.

**Fix.** A partition's time *leaps* when its median crosses a span with no links that is longer than the grace. The firm time then stays behind until a second consumer has read the next 100,000 offsets, and samples of the rest at distances that grow by an eighth. If time falls back there, the partition holds each window for which those records have a link, until that link is delivered. A leap that a scout finds is checked in the same way. Nothing new is committed: the next reader meets the same leap from the firm time that was held back. A median that lies in the future now counts for nothing, since it let windows close as time passed, whatever was unread.

Holding needs room in the cluster for the whole run, so the proof must be more than stragglers give. It takes two links in a row, as the tip does (8 at first), and one more for each 16 offsets past the first 100,000. A partition's first time may follow a leap that nobody saw, and there it takes 1,000.

| Not done | Why |
|---|---|
| Read every partition to its end first, and hold for every link | One straggler at the end keeps the whole history open, and a long backlog closes nothing until it has been read twice. |
| Sample at every step of time, and hold if any sample is earlier | A producer that lags by a day for good would keep a day open. |
| The same, but only if the earlier links are the majority | It misses a burst in a quiet partition, and half of the links behind a long run. |

My first form failed its test of a takeover. The first source had stopped before it had any firm time, so the second asked for 1,000 links.

**Tests.** `FastClockTest`. It replaces a test of the median alone, which no fix could have passed.

**Cost.** Each partition with a backlog has up to 100,000 records read twice at a source's start and after each quiet period, four partitions at a time. Its windows wait meanwhile. A run that does not fit the cluster's memory is now a shortage.

**What is left.** Links that are written after the run was checked are out of order like any other, and nothing can foresee them. The same goes for links too few for the proof, or for the samples to meet: behind a run of over 100,000, that is under about a third of its length. [A later fix](kafka-few-links-behind-a-fast-clock.md) finds most of those.

That log is the same as one with a true quiet period and a few dead letters that were written to the topic again. To hold for those keeps every window between open, so a cluster without room for them publishes nothing more, where today a few links get letters, or are restamped. The way out is to deliver the few ahead of the run. That needs offsets out of order in the bookmark, and a second reading of the whole backlog, and was not built.
