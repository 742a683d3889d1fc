# The Kafka source and the cluster waited for each other

**Found by** the tester of clients and Kafka (a model).

**How it showed.** A history of 7,440,000 links in 32 partitions, one of which had a quarter of them, stopped for good at 1,408,000 records on a node of
`--memory 1g`. No fault was needed. `kafka-live-deadlock` and `kafka-restart-deadlock` are the same cycle on the wall clock.

**Cause.** The source lets a window close once every partition has had links accepted that lie the grace past its end. Those belong to the next
window. A node ranked a batch by its first accepted link, and keeps only a tenth of its heap for later windows. The other partitions had filled
that, and it comes free only when a window closes.

**Fix.** The node could not know that the open window waits for such a batch, so the sender now says it: the header `Windlass-Holding` names the
time whose window stays open until the verdict. `Admission` ranks the batch by that window. What then exceeds three tenths of the heap waits in scratch
files, as input after a restart already did. That also bounds batches with one link for the open window and thousands for later ones, which were
always let in. The budgets of memory and disk still apply, so a full cluster still pushes back.

With that alone the history moved, but at 40 s a window. Refused batches of the other partitions used up the source's 32 places, so the awaited partition had one batch under way,
and each call waited out the others' `Retry-After`. An awaited partition now has places of its own.

The Java client's automatic hold had the same cycle when a batch's oldest links were all rejected, and sends the header too.

| Not done | Why |
|---|---|
| Let fetched but unanswered links show the partition's time | A source holds at most 16 batches of a partition, which is under the grace at 26,000 links a second. A link for the open window can also sit behind them. |
| Keep room for the first seconds of the next window | Other writers fill any such room with links that belong there, and the node does not know the source's grace. |
| Limit how far partitions run ahead | Another writer fills the room just as well. |
| Count the wait against `--max-hold` | It would close a window whose links are unsent. |

**Tests.** `WaitingInputTest.batchesThatAWindowWaitsForGetInThoughLaterWindowsHaveFilledTheirRoom`, `KafkaSourceTest.aWindowClosesThoughTheClusterHasNoRoomForLaterOnes` and
`AutomaticHoldTest.aBatchSaysWhatIsHeldForItSinceItsOldestLinksMayBeRejected`.

**Cost.** One header, one optional field between nodes, and writes to scratch files when the heap's share is used up.
