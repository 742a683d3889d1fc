# A repair waited for memory although a rebuild had enough

**Found by** the fixer of retractions (a model), by reading, while following a tester's lead: 6,000 removals a window took a node from 71% to 94% of its memory, and the rest then waited.

**That lead repeats.** A node of 384m had 560,000 pairs, at 70%. Nine windows with 6,000 removed pairs each took it to 92%, and the other fifteen stayed pending. It is no leak.
The first retraction's tables took 8%, and each moved account about 72 bytes, which only a rebuild frees. By then a first rebuild did not fit either.

**Cause of this bug.** A repair that lacked room waited, whatever a rebuild needed. That is less once a tenth of the accounts move, and next to nothing after a first rebuild. No warning covered it.

**Fix.** Such a repair is given up after four windows and 30 s, if a rebuild fits.
That alone did not save the same load from 54%: its repairs used up the room for a rebuild just before they had moved enough accounts to start one. So where under twice that room is left, a quarter as many moves start it.
From 45% that load is now applied for all its 36 windows, at 92% of the memory and with a rebuild in every sixth. From 51% and 54% it still ends up waiting.

**Two more bugs showed on the way.** The rebuild outgrew that node's heap, since [filing hooks](earliest-lost-in-a-rebuild.md) took a slice's whole share again. And the window's second try then waited for good:
the rows that were rolled back had kept their pages, so the rebuild asked for that memory twice. Filing now takes a third, and a rollback gives the pages back (`SmallPartsTest`).

**Not chosen.** Rebuilding whenever a repair would use up that room would have helped the lead's cluster. But one modest retraction would then take any growing cluster from two thirds full to refusing links.

**What is left.** With room for neither, retractions wait until memory is added. The log and an alert [warn beforehand](no-warning-of-a-rebuilds-room.md), on that node from 60%.

**Tests.** `RepairProgressTest.aRepairThatKeepsLackingMemory…` and `steadyRepairs…`. `manySmallCutsAreApplied…` shows what is left.
