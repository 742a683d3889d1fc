# A starved coordinator took one pause of its own for slowness

**Found by** `StarvationTest`, in round 8191, as three new plans where two are allowed.

**How it showed.** Every node was being paused for 2 to 4 s again and again. After one pause of 3.8 s, the coordinator found itself slow, gave up its office and its partitions, and stayed out for 10 s.

**Cause.** In a starved cluster a node may look slow for several times the usual 5 s. The coordinator denied itself that, since a slow coordinator finds all others late and would take the cluster for starved.
A pause of 4 s stays in the watchers' timings for over 4 s more, and counts 1 s itself.

**Fix.** The coordinator gets the longer time too if two other nodes have timed stalls of their own within a minute. Its own slowness cannot cause those.

**Test.** `StarvationTest.aStarvedCoordinatorDoesNotTakeItsOwnPausesForSlowness`.

**Cost.** In such a cluster, a coordinator that really is slow is replaced as late as any other node.
