# After a restore, a group that had just closed a window was taken for given up

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** the fixer of Kafka (a model), when the script of [an earlier bug](kafka-two-topics-after-restore.md) failed in one of five runs on an overloaded machine.

**How it showed.** Of 400,400 links that the backup lacked, 200,000 were `late`, as if the backup had them. With a proxy that delayed one group's writes of its pace by 3 s, it was 270,000. With only its batches delayed, none.

**Cause.** A group is given up once a window is closed that its stored pace still needs. Since [a mend for full clusters](kafka-straggler-stops-a-replay.md), a group closed its windows first, and then stored its pace. Another group that looked between the two closed all windows that it had passed itself.

**Fix.** A group stores its pace before it closes, as long as the cluster is ready. A full cluster may refuse that key, but takes marks. So the mark now comes before the close too, and a group is given up only if its mark is behind as well.

**Cost.** A listing of the writers at each look, while a group is given up. Marks are not stored, so in a full cluster the gap opens again if the coordinator and the node that took the mark both fail within it.

**Tests.** `ConvoyTest`. `RestoredClusterTest.aClusterThatIsTooFull…` also checks the mark.
