# A reader that resumed a stream across a restore was not told

**Found by** the tester of clients and connectors (a model), from the code.

**How it showed.** A restored cluster makes the windows after the backup's again, perhaps with other links. A reader that had seen them resumed after them, and missed their events.

**Cause.** An event's id is only a window, and the interface fixes that.

**Fix.** Both streams take `Windlass-Cluster`, and answer 412 from another cluster. A watchlist's stream names its cluster in a header, and the Java client's feed throws a 412 when that changes.

**Tests.** `ResumedFeedTest` and `SameClusterTest.aReaderThatNamesAnotherCluster…`.

**Cost.** A feed that 0.3.0 carried across a restore now ends, and its program must start another.

**What is left.** A reader that sends only a window, as a browser's `EventSource` does, cannot be told from one that asks for that window on purpose.
