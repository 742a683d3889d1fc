# A late reset, or retention, skipped links that a backup lacked

**Found by** the tester of the fixes to Kafka's sources (a model), with real brokers.

**How it showed.** 300 links for the next window had been read before the backup was taken. A source whose offset was past them did not stop.

**Cause.** The backup's place told only which records had their verdicts in time to be in it. Links among them may be for later windows.

**Fix.** A backup also has the place before the first batch that reached a later window. The source reads from there to find the first such link, and stops if the offset or the log's start is past it.

**Tests.** `RestoredClusterTest.aResetPastALinkThatWasReadAheadOfItsWindowStopsTheSource`.
