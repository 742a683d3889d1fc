# A source with many links from a record ran out of heap

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** With 45 links from each record, a source with 512 MB died on a backlog at every start.

**Cause.** A feed counted only the records' own bytes, and not the encoded links beside them.

**Fix.** It counts those too. They are parsed in the background, so one record in 64 is parsed at once as an estimate, which the real size replaces.

**Tests.** `FeedTest.theLinksOfItsRecordsCountAgainstItsShareOfTheHeap`.
