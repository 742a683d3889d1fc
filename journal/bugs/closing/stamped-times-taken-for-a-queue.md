# Times that the cluster had given were taken for the age of a sender's queue

**Found by** a stress test of 0.6.0, run by a model.

**How it showed.** One node with windows of a second was flooded for 30 s. Then it got 2,000 punctual links and one retraction a second. From 45 to 75 s after
the last refusal, results were 32 to 35 s old, on an idle node. Without the retractions they were at most 1.5 s old. A node that was killed for 20 s did the same, and the lag fell by only a second in eleven.

**Cause.** A batch's owner judged its age by the times of the records that it had logged. Three kinds of record get their time from the cluster:

| Record | Its time | Why that looks old |
|---|---|---|
| A retraction | the start of the first open window | That window is as far behind as the cluster. |
| A restamped link | the same | The same. |
| A change of tags | the start of the present window | Most of a long window is over a second after its start. |

Each was taken for the overdue head of a plain sender's queue. That held the first open window and kept the setback from being cleared, and the held window made the next one look old too.

**Fix.** A batch's age now comes from the times that its sender gave, among the records that are accepted with them (`BatchAge.ofAccepted`). A retraction and a change of tags have none.
I weighed leaving out ordered submissions by their key, as the node that takes a call does. That would have mended two of the three kinds, by one more special case.

| In the simulation | Lag before | The test now requires |
|---|---|---|
| A dead node, and a retraction every 0.7 s for 30 s | 32 s | the dead node's usual cost, under 17 s |
| The same with restamped links | until the sender stops | the same |
| A change of tags every 0.7 s, after a minute's outage | 2.3 s | under a second |

**What it costs.** The queue behind a batch that is restamped as a whole is now waited for just like the queue behind the same batch without `late=restamp`: [as far as outages have set clients back](late-behind-batches-without-an-age.md).
A call for a retraction or for tags that is slow or refused still counts as a delay. That is measured on the clock, and ends with the call.

**Tests.** `FalseQueuesTest.norDoRetractions`, `norDoesASender…` and `aChangeOfTags…`.
