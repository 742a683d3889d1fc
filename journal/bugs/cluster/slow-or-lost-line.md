# slow-or-lost-line

**Found by** the fixer of [the lost bulk connection](bulk-line-lost.md) (a model), who left it open.

**How it showed.** With only the bulk connection between two workers cut, a window was never published. And a read or a forwarded batch that needed over 60 s on a slow line was refused every time.

**Cause.** Nothing told a slow line from a lost one, so one fixed time served for both.

**Fix.** `BulkLines`. When a transfer has taken 2.5 s, both ends send something in the bulk lane twice a second, and say in the control lane when a byte last came. Twelve stalled checks in a row make the link broken: calls on it
end, reads avoid it, and the coordinator drops one of its nodes. The limit of 60 s is gone.

**What I rejected.** Asking the sender whether it can connect misses a proxy that takes bytes and passes none on. A connection's greeting has no room to name its lane, but the check has just come by the control lane, so the
connection that was used last but one is the other.

**Tests.** `LostBulkLineTest.aLoopThatNeedsTheLine…`, and `NettyNetworkTest.aPeerIsQuiet…`.

**Cost.** A node of 0.3.0 refuses the check. Its line is [judged more slowly](lost-line-to-an-earlier-release.md).

## A restore

It sent up to 32 pages of 2 MiB at once, so on a line of under 130 KB a second each fell below the least rate of an upload. It now shares `Pace` with `ingest`.
My first form counted pages, and on a line of 50 KB a second it still never ended: each partition's first page was empty and quick, so all 32 were allowed before any large one had been timed. It now counts bytes.
`PaceTest.slowCallsGoOneAtATime…` covers that. A cluster that takes over 2 s for a page gets them one at a time.

## On real nodes

A backup that needs 45 s on a line of 400 kbit/s, with `--parallel 32`, was restored in 53 s. The command of 0.3.0 had not finished after 208 s. With a queue of only 20 KB on that line, even `--parallel 1` took 184 s.

Behind a proxy that ended one bulk connection, a read that needed it got a 503, the next window was published in 8 s without the node, and the node came back once the proxy let it.
