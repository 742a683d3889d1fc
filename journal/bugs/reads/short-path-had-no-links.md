# A path that retractions had made short had no links

**Found by** the second tester of retractions and state (a model), as a lead.

**How it showed.** A chain of 12,000 links was cut in 200 places, each with a later link that led past. The only path that was left had 200 links, and `links` was null.

**Cause.** The reader looked for bypasses only if the path of the hooks was within the limit.

**Fix.** In a cluster that has had retractions, it also does so for a longer one.

**Cost.** There, a path that really is too long takes up to three times as long to refuse.

**What is left.** [The bound](long-ways-round.md) of 30,000 links on the way. Only listing a stretch tells whether it has a bypassed link, so without a bound a read could take any time.

**Tests.** `BoundedWorkTest.aLongPathThatRetractions…`, and `soIsOneThatWasFarLonger` for what is left.
