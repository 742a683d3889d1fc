# kmeans-keeps-dropped-centres

**Found by** the tester of jobs and reads (a model).

**How it showed.** After a restart that lowered `k` from 5 to 2, every window still had five centres.

**Cause.** The centres are carried, and only keys below `k` entered the loop.

**Fix.** All 10,000 possible keys enter, and those from `k` on clear their place. That costs a few milliseconds in each window. `KMeansIT` shows it.

**Beside it,** the tester of the engine's answers (a model) had read that finite points near 1e308 overflow a sum, which fails their window for good. The first fix made a coordinate beyond 1e150 `invalid`, and [was replaced](kmeans-refuses-stored-points.md).
