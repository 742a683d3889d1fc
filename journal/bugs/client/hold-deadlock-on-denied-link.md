# One denied link made the Java client's hold and the cluster wait for each other

The automatic holds have given way to [a mark](../../decisions/client/automatic-mark.md), and `AutomaticWriterTest` has their cases.

**Found by** the tester of clients and connectors (a model).

**How it showed.** With the room for later windows full, a batch had a denied link of the open window and a good one of the next. The client held the open window for it, and nothing was published for as long as it tried.

**Cause.** The client holds the window of a batch's oldest link, and the node ranked the batch by its oldest accepted one.

**Fix.** Each retry under a hold says what is held for it, with the header that ended [the Kafka source's deadlock](../kafka/kafka-backlog-deadlock.md).

**Test.** `AutomaticHoldTest.aBatchSaysWhatIsHeldForItSinceItsOldestLinksMayBeRejected`. **Cost.** None.
