# In which window does a replayed retraction take effect?

**Problem.** With caps, rings depend on that window. It [was 2 in the first cluster and 4 in the replay](../../bugs/restores/fast-replay-makes-an-id-full.md).

| Option | Against it |
|---|---|
| Store the window in the backup, and apply the retraction exactly there | A pending retraction has none yet, and that is the usual case. |
| Finish each retraction within the window at its `until` | A rebuild takes several windows by design: with caps it reads no stored link in the window in which it begins. And the replay would then be earlier than any first cluster could have been. |
| Close one window at a time while a retraction is pending | Closing runs ahead of computing, so the windows are closed by the time that the job tells of the retraction. Senders would also wait. |
| **Give each replayed window the passes that an idle open window would get** | Chosen. It is a few lines in the committer, and no change to the job. |

My first version asked whether the cluster was replaying. But `go-live` waits only for the writers, so most of a long replay is computed after it. A window now counts as replayed if it ended before the switch.
A retraction that is made again arrives as input, in the middle of a batch of windows, so in a replay such input ends its batch.

**What is left.** If the first cluster was busy and took more windows than it had to, the replay is earlier. An id that became full there in between then stays free. Nothing records that after the backup, and for a backup of an older window I did not build the delay. The replay now [lists such ids](../../bugs/restores/slow-retraction-filled-an-id.md).
