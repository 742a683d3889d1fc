# The sink took ends of 0.5.0 for a new cluster's, and never for a restored one's

**Found by** a tester of Kafka (a model), by reading.

**How it showed.** With its progress deleted, a sink at a new cluster refused `--from 0`. At a restored cluster that a sink of 0.5.0 had served, it would repeat windows.

**Cause.** Those ends name no cluster, so the sink guessed by whether the cluster was restored.

**Fix.** It reads each partition's last change of the topic's last window, and looks for them in the cluster's own window. If that has expired, so have those before it, and none can be repeated.
It guesses as before only if retention has left an end and none of its changes.

**Cost.** A restored cluster that has made the very same window again counts as the one that wrote it. The error names the next window.

**Test.** `KafkaSinkTest.itsChangesTell…`.
