# A new Kafka source exited among nodes of two releases, and blamed its hold's name

**Found by** the tester of the fixes to keys and Kafka (a model), in an upgrade of one node at a time.

**How it showed.** With two of three nodes upgraded, a new source exited with "a hold's name has 1 to 128 ASCII letters". And `GET /v1/keys/KEY` gave no answer within 4 s for some keys.

**Cause.** The source judged the cluster's release by the one node that answered its first call. Its hold, whose name has a point, then went to the old node. A batch that went there would have lost its turn.

**Fix.** The source reads every node's release from the status. While one is 0.3.0 it takes no partition, and logs which node it waits for. It looks each time, since a node that is down shows no release.

The keys were those whose partition the old node owned. That call does end, after the usual 6 s, with a 503 that says "Node 2 runs a release that does not know this request". I left it so: the answer is true, the partition may move within that time, and only clients that are upgraded before the nodes make the call.

**Test.** `KafkaSourceTest.aSourceSendsNothingWhileANodeIsOfTheLastRelease`.

**Cost.** None.
