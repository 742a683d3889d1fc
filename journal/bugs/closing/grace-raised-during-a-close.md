# A grace that rose during a close made the coordinator throw

**Found by** a review of the code (a model), and confirmed in the simulation. No release had it.

**How it showed.** `IllegalStateException: Window 1800000004 is closed already, held, or not due`.

**Cause.** With the stored record of the settings, another thread can change the grace while a node runs. `WindowCloser.advance` found the due windows by one value, and checked them by the next.

**Fix.** It reads the grace once for each call, as it does the time.

**Test.** `ChangingGraceTest` gives the nodes a random grace at each read. Its first version gave that to the checker too, which then took a right close for an early one.
The checker now keeps the shortest grace.
