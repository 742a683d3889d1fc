# A move forgot which ids were once retracted

**Found by** a model, during the earlier fixes for moves.

**How it showed.** `bob` was retracted, and later got a new link. When that link was retracted after a move, `bob` went from the old cluster but stayed alone in the new one.

**Cause.** An id that was once retracted exists only while it has a link. The export had no table for such ids.

**Fix.** The table `retracted` lists them, and the load puts them into each owner's `RetractedIds`.

I first meant to load them as an ordinary retraction ahead of all links. That needs the ids, and of one whose slot was freed a cluster keeps only two hashes. So the table has those.

Accounts are looked up among the retracted ids as they arrive, but only passes of a cluster with retractions did that. The first retraction after a move would then have looked up every account in one superstep.
So any pass now keeps up once a partition has such ids. Storing one starts the lookups anew, so the result does not depend on the order in which a load's batches arrive.

**Tests.** `MoveIT.aRetractedIdStillExistsOnlyWhileItHasALink`, which was an expected failure. `ExportTest` lists 30,000 ids from slots and from both lanes, and its random loads compare the lists of both clusters.

**Cost.** One more table in export format 2, and one more type of input row. A cluster that has loaded retracted ids looks up each new account on disk, as the old one did. I did not measure that.
