# `ingest` never finished over a slow line

**Found by.** The tester of clients and Kafka (a model).

**How it showed.** At 10 Mbit/s a file of 79 MB put 135 MB on the line, and failed with 3% accepted.

**Cause.** Up to 32 batches shared the line whatever it carried. What waited in a socket took over 4 s to drain, so the node counted as silent and the batch started again. One that kept going passed the node's limit, and its 408 was not retried.

**Fix.** `Pace` starts with one batch, and allows as many as get their verdicts within 2 s. The client counts silence from when the socket may have drained, which it estimates by how long the upload has taken so far. A 408 is retried.

**Test.** `PaceTest`, `WindlassClientTest.aBodyThatArrivedTooSlowlyIsSentAgain`. The line itself needs a network namespace, and was tried by hand.

**Cost.** Five round trips before 32 batches are under way, and fewer under way while a cluster pushes back. A node that goes silent during a slow upload is left up to 30 s later.
