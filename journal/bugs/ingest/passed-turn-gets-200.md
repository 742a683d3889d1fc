# A replaced owner answered a passed turn with its old verdict

**Found by** the tester of recorded runs (a model).

**How it showed.** A node was paused for 2.5 s, and others acknowledged turn 2 of its keys. Turn 1, sent to the woken node, got a 200 where the docs promise a 409. The verdict was true, and nothing counted twice.

**Cause.** A repeat is answered from memory and appends nothing, so nothing fenced the old owner. When I [fixed the same for reading a turn](stale-turn-read.md), I wrongly held every stored verdict to be final.

**Fix.** A repeat of a key that has a turn first checks that the node still owns the journal.

**Test.** `LastingKeysTest.anOwnerThatWasReplacedDuringAPauseAcceptsNoPassedTurn`, which failed before.

**Cost.** One read of the metadata for each such repeat, as in a second `ingest`.
