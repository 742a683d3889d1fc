# console-cut-chain

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** The picture of a chain of 600 links stopped halfway, under a caption that said it led to the arrivals.

**Cause.** A traced tree was cut at 250 accounts with no mark. Only a path that could not be traced got a dotted line.

**Fix.** A tree that is too large to draw is treated like such a path: the arrivals are drawn, and a dotted line stands for the way to them.

**Test.** `ChangingConsoleIT.aChainTooLongToDrawStillShowsItsArrivals`.

**Cost.** Such a picture shows 120 traced accounts in place of 250.
