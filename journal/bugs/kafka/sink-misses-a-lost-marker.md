# The sink missed the loss of a commit marker

**Found by** the tester of [the fix for unclean elections](sink-unclean-election-leaves-gap.md) (a model), by reading.

**How it showed.** A partition kept a window's records and lost its marker. The sink went on, and its next aborted attempt took that window along, for this partition's readers only. If the progress lost its marker, the sink waited for ever.

**Cause.** The check of the progress read uncommitted records. Without its marker a transaction stays open in that partition, and ends as the producer's next one there does.

**Fix.** An opening sink first aborts whatever is open in its partitions, by aborting a record of its own there. It then checks committed records, and so sees what readers will.
Where the progress is behind the topic, it also checks that every partition has the last window, before it names the next one as the remedy.

A running sink needs no more. Its next commit also commits the window before, and after an abort it opens anew.

**What was rejected.** Committing what is open takes a record that readers would see. Kafka's own call to abort needs a right on the whole cluster.

**Tests.** `KafkaSinkTest.aWindowWhoseCommitMarkerIsLostStopsIt` and the one after it. They cut a real broker's log, with no election.
