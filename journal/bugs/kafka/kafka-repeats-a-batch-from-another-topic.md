# A batch was repeated with the records of another topic

**Found by** the tests' model of the cluster, once it failed an unexpected reuse of a turn again. A review of the design had noticed that it no longer did.

**How it showed.** In one of five runs, a source whose topic had been deleted and made again sent the new topic's records under a turn of the old one. The cluster refused them, so none counted. The source warned of lost records, and then stopped as it should.

**Cause.** A takeover read its predecessor's last batch by the topic's name, and checked the topic's id only later.

**Fix.** `LastBatch` checks it between reading and sending, as a feed does.

The model now fails any test in which a turn comes with two bodies that both have records, unless the test changes the log or the options. An empty body is always allowed, since any rebalance may send one against a batch that is under way.
Empty batches also lose their first reply, and a full cluster pushes each back once. That showed nothing.

**Tests.** `ChangedLogTest.aTakeoverRepeatsNoBatchWithTheRecordsOfAnotherTopic`.
