# The Java client's automatic hold missed some delayed batches

The automatic holds have given way to [a mark](../../decisions/client/automatic-mark.md), and `AutomaticWriterTest` has their cases.

**Found by** the tester of the clients (a model), by reading.

| Not held | Cause | Fix | Test |
|---|---|---|---|
| A later batch for an earlier window | A hold never moves back. | The client takes a new one, and then releases the old. | `AutomaticHoldTest.aLaterBatch…` |
| A CSV batch with text after a closing quote in any row | The client's CSV library stopped there, though the cluster rejects only that row. Its option for this is marked for removal. | One pattern splits the fields as the cluster does. | `AutomaticHoldTest.aDelayedBatch…` |
| Records under a byte order mark, or with a column `Time` before `time` | The client looked for the time by other rules than the cluster. Other records were held. | It uses the same. | `AutomaticHoldTest.aJobsRecordsAreHeld` |
| The batches of the 101st delayed client | A cluster kept 100 holds. | Further holds of up to 30 s are kept by their window alone, so that any number take 100 entries at most. | `HoldTest.beyondAHundred…` |

Raising the limit was the other option. But the holds are stored with every lease, more than twice a second.

**Cost.** A hold beyond the 100 cannot be released or moved on, so it delays its window for up to 30 s longer than needed.
