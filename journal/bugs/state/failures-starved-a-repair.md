# Failures kept starting a repair again

**Found by** the run on two hundred machines.

**How it showed.** At 10 billion accounts each new plan started the repair again, and 430 of 569 retractions were never applied. A chain of 200 accounts shows the same if a partition loses its heap every six windows.

**Cause.** A suspended repair is only in the heap, and nothing counted how often it was lost.

**Fix.** After eight losses in a row it gives way to a rebuild, whose failures cost only a slice. So does a repair of the second forest.

**Test.** `RepairProgressTest.failuresThatComeMoreOften…`.

**Cost.** That rebuild needs room. The run on two hundred machines lacked it, and took [another fix](piled-up-retractions-waited-for-good.md).
