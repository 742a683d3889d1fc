# A thousand searches paged through a hub in step

**Found by** the tester of removal (a model).

**How it showed.** A shop with 40,000 customers had lost its oldest 2,800 links. Then 1,000 customers each lost a card, and every attempt at the next window ran out of heap, at 900m.

**Cause.** A page after one of mostly removed links is 16 times as long. The searches saw no accounts while they passed those, so no limit stopped them, and each page counted as one probe. Then each got thousands of links from each partition in one superstep.

**Fix.** A partition's searches have one allowance of entries for each superstep, a 256th of its spare heap. Each probe is charged its page and all that it may be sent on to, before it is sent. The flood's pages, the reads of leaving accounts and the region have the same limit. The region charges what it really follows, and leaves the other accounts in doubt: charging 32 links for each would have slowed large removals, whose accounts have about three.

**Test.** `OddShapesTest`, shape `HUB_WITH_REMOVED_LINKS`. With 4 MiB of spare heap, one superstep's messages were 10 and 38 MiB before, and are 0.6 and 1.0.

**Cost.** With a small heap, searches take more and shorter supersteps.
