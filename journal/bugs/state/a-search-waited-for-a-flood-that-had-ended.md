# A search waited again and again for a flood that had ended

**Found by** seed 76 of `MixedRunTest` with caps, while a developer (a model) ran more seeds than usual.

**How it showed.** With no time to spare, a slice searched until its limit of supersteps, and left its removal to a rebuild.

**Cause.** In a pass's first superstep no partition has reported yet, so every tree is taken to be flooded. A search that had seen most of its ring then stopped to wait, where it should have asked for a new tree. With passes of six supersteps, each try came to that point in a first superstep.

**Fix.** A search does not stop for a flood in that superstep.

**Test.** That seed.

**Cost.** None.
