# An id that stayed full in a slower replay was not listed as in doubt

**Found by** a tester of [the list](slow-retraction-filled-an-id.md), which was a model.

**How it showed.** A full device was retracted, and 0.7.0 was backed up during the rebuild for that. The first cluster deleted the device in window 4, and it then joined two customers. The replay applied the retraction in window 6, after their links. So the device stayed full, the rings differed, and `full-accounts --in-doubt` was empty.

**Cause.** The list had the ids that become full, or cease to be. This one did neither.

**Fix.** A window's first pass notes whether a retraction is pending that an earlier window could have applied. In such a window, the owner of a full id lists it when a link looks it up. A retraction's first window does not count: a link in it keeps the id in any cluster.

Listing only the ids that the retraction would have deleted needs all their stored links, in all partitions, when it takes effect. Full ids are the hubs, so that was not built.

**Test.** `DoubtfulAccountsTest.soIsAFullOneThatALinkKeeps…`.

**Cost.** In a replay that is slow over a removal, every full id that gets links meanwhile is listed, also if the removal does not concern it.

**What is left.** The rings still differ. The list only says where.
