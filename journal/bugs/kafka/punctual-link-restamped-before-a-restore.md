# A punctual link that had been restamped got its own time in a replay, with no letter

**Found by** a tester of restores, which was a model.

**How it showed.** The first cluster's windows went on without the group, so it restamped a link from window 1 to window 9. The replay gave it window 1, where it can take another link's place under a cap. The same held for a retraction that is made again.

**Cause.** The replay [doubted only records that look late](../../decisions/restores/stamps-in-a-replay.md).

**Why it is reported, and not prevented.** The verdict came after the backup. Take one backup and one log: in one history the source reads the record at once, and in the other it is down for longer than `--max-hold`. The restore's steps reset the group's offsets, so the replay sees the same in both.

| Option | Against it |
|---|---|
| Keep the stamps in the group's commits | The reset drops them, and a crash between a verdict and its commit would leave a batch unknown anyway. |
| Have the first cluster write a letter for each such link | A group that had been down would flood the dead-letter topic with accepted links, in clusters that are never restored. |
| A letter for each record that may differ | With caps that is most of the replay. A partition keeps about 500,000 spans of rejected offsets, so these would push out those of links that really need a letter. Trying the letters of a retracted feed again would also bring it back. |
| **One letter for each batch, with the range of offsets** | Chosen. It names all its record's links as counted, so trying it again adds nothing. |

**Test.** `RestoredRetractionsTest.soDoesAPunctualOneThatWasRestampedAfterIt`. `aLateLinkThatWasReadAfterIt…` now leaves that letter out of its count.

**Cost.** With `--late restamp`, and caps or later retractions, a replay writes up to one more letter for each batch. If the letter is written only after an outage of its topic, its detail lacks the range.
