# A replay of tags was slower than the changes came

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** With 20 changes a second that added or removed a tag at random, the restored cluster went from 84 s to 135 s behind in a minute, and held all windows.

**Cause.** In a replay each change asks the coordinator for the first open window. That answer waited for the next routine write of the control record, every 400 ms, and a batch ends at each switch between adding and removing.

**Fix.** The question now causes the write. Answering under the coordinator's lease would have been cheaper, but a successor may have closed windows meanwhile, and a tag would be dated back.

**Test.** `ReplayTest.orderedChangesDoNotWait…`.

**Cost.** One write to the voters for each batch of tags, only in a replay. Questions that arrive together share it.
