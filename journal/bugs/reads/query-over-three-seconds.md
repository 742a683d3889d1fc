# A query that took one node over 3 s never finished

**Found by** the reader of the project's records (a model), and left open [at first](long-reads.md).

**Which queries take that long.** By their code, the product's own take a bounded number of rows, apart from the rankings. They get slow in an old window, where a quiet row among busy ones costs a walk through all later values of its block:
pages of labels and of merges, lookups of many accounts or keys, and the ranking by size. Any query does on a starved node, and a job's own may scan a whole table.

**How it showed.** The caller gave up after 3 s, asked the standby, and answered 503. Even an export's page was dropped after 3 s if a pass was waiting for the partition, so with short windows it never ended.

**Cause.** The limit timed the work. It also stood in for three other things: it ended the queries of callers that had gone, and bounded how long a pass, or another read, waited.

**Fix.**

| What | Now |
|---|---|
| The caller | Every query is waited for as an export's was, while its node says that it is still serving it. A `GET` looks for its client meanwhile. |
| A pass | A query lets go of its partition's lock every 32 old values of a walk, and every 16,384 values. What it has learnt stays true unless the state is rolled back or its window expires, and then it fails. |
| Other reads | After 100 ms a query leaves its partition's queue and its place among the threads, and after 3 s its turn. |
| A node whose disk hangs | A try gives way to the other holder after 30 s, or as long as all earlier tries took. That node is then asked last for five minutes. An export used to wait for it for good. |

With only the first of these the test still failed, with a 429. A standby got one request from each owner's share, and the read refused itself. A read's turn now counts for all its requests.

Running the waiting queries inside the long one's pause would need no further thread, but would mix up a job's thread-local buffers.

**Tests.** `LongReadsTest` and `PausedQueryTest`.

**Cost.** Under overload a read that has begun waits, where it got a 503 after 6 s. Long queries may take as many more threads as there are cores. A query of over 30 s may be computed three times before it ends.

**Left.** A job's own query that computes without reading its tables cannot be paused. Only a copy of the partition would free the pass from it.
