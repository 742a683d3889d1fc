# After a restart, later input took half of the open window's room again

**Found by** the tester of the later mends (a model), from the code, and shown on a real node.

**How it showed.** A sender held window 0 of `kmeans` and sent 2.4 million records for later windows. Window 0 then took 1.7 million, but only 0.9 million if the node had been killed in between.
The rest got a 429 until a window closed, which the sender was keeping it from.

**Cause.** [The first fix](scratch-input-shuts-out-open-window.md) kept later input to a tenth of the heap as it is accepted. A restore still let it fill a fifth.

**Fix.** A restore keeps to the tenth too, and counts each batch before it takes it: a first form let each partition overshoot by one, and window 0 took 1.3 million. Up to the fifth, what does not fit on a full disk stays in the heap, so no node that could start before fails now.

**Test.** `WaitingInputTest.laterInputLeavesAJobWithoutPasses…`, with a restart.

**Cost.** A restore of such a job writes later input to scratch files sooner.
