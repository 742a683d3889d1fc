# Large reads had small lookups refused

**Found by** the outside check of 0.5.0, once in a handover. A model that ran its seed 71 again got about 30, most with no handover.

**How it showed.** A lookup of 60 ids got a 429 for the memory of reads, or of answers to other nodes.

**Cause.** Once input has filled the pool, a use has only its own part, which for answers is 1% of the heap. One large read took all of it, and a question from another node is refused at once if it finds no room.

**Fix.** Large reservations of those two uses get only half of the own part, and borrow the rest. No more is reserved in all.

**A wrong guess.** Two guesses of half the limit each seemed enough to cause it. But 24 clients with lookups of 100,000 ids refused no small one. It also took a full pool.

**Measured.** Three nodes of 700m had 12 senders, 12 readers of exports and rankings, and 63 clients with lookups of 3,000 to 100,000 ids, for 30 s on busy cores.
Of the lookups of 60 ids, 44 of 170 were refused before, and 1 of 228 afterwards. A large call is small until its body is read, so enough of them can still take that part.

**Cost.** The largest read is smaller by 1.25% of the heap.

**Test.** `MemoryAccountTest.aLookupFindsRoom…`.

**The outside check.** Seed 71 ran again on four shared cores, at loads of 80 to 216. None of its probes was refused for memory, against 27 before. But it failed, and ended after 13 faults. One lookup timed out after 3 s in a restart. After a start of all nodes, no window came for 120 s, while the coordinator changed five times and the partitions took 62 s to recover. In its last 5 s, three reads of the deny-list lacked an account. That fits a removal which was under way when the run ended, and so was never recorded, but this is inferred.
