# An unclean election left a gap in the sink's topic, or windows twice

**Found by** the second tester of Kafka, on 0.5.0.

**How it showed.** If the election hit the topic, it had windows 0 and 3. If it hit the progress, 0, 1, 2, 1, 2 and 3.

**Cause.** A transaction makes two partitions agree only as long as Kafka keeps both. The progress did not say where in the topic it ended.

**Fix.** Progress in format 2 has the offset of each partition's last `end`. At each opening, `ChangesTopic` wants that record there, unless retention has taken it, and no committed `end` behind it.
A running sink sees a loss from the offsets that its next records get, before it commits them. It then opens anew and does not stop at once, since a Kafka that was restored as a whole has consistent progress.

Writing the lost windows again was rejected: other partitions still have them, and a reader may have got them too.

The tester of this fix found that a sink which may only write its topic stopped at its second start. Offsets alone cannot stand in for reading, since an aborted attempt can take just the offsets of a lost window.
So the sink asks for that right at its first start (`withoutTheRightToReadItsTopic…`).

**Cost.** The progress waits for the changes' offsets, which is one more round trip. An opening reads past any aborted attempts. A sink of 0.5.0 refuses format 2.

**Tests.** `KafkaSinkTest.progressThatIsBehindOrAheadOfTheTopicStopsIt`. `itGoesOnFromProgressInTheFirstFormat` covers the upgrade. Only the tester's script has a real election.
