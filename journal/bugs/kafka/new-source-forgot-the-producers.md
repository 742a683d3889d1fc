# A source that started in an outage of Kafka did not wait for the producers after it

**Found by** a tester of [the fix for such a start](restart-in-an-outage-lapses-the-group.md), which was a model.

**How it showed.** The network to Kafka was cut for 25 s, and the source was restarted meanwhile. The outage's windows closed within 4 s of Kafka's return, and all 20 links that a producer sent after 10 s were late.

**Cause.** Only a source that had already seen its partitions noted an outage. A new one learned of it from a changed leader epoch or from the commit. A cut network changes no epoch, and Kafka takes no commit during an outage. So a source that started just after one did not wait either.

**Fix.** A source notes the failures of its start, and the watermark keeps them for partitions that it has yet to see. A running source also stores in the cluster that Kafka is down (`StoredOutage`), until a source has waited for the producers.

The one-second check by which a starting source renews the group's writer is not used for this. A cold process can miss it with a healthy Kafka, and would hold windows for 30 s.

**Tests.** `BrokerOutagesTest.aSourceThatStartsInAnOutage…`, `soDoesOneThatStartsAfterAStoredOutage` and `aRunningSourceStores…`, and `WatermarkTest.anOutageBeforeTheFirstSight…`.

**Cost.** One lasting key for each group that has met an outage, and one read at each start. A source that starts during the wait begins its 30 s anew.

**What is left.** An outage that begins while no source runs is not seen if it ends within 15 s of the next one's start, unless a leader epoch shows it.
