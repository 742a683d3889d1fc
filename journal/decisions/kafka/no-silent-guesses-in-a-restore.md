# A restore guesses nothing in silence

**Problem.** Whatever happened after a backup dies with the first cluster: its verdicts, the windows that it gave to changes of tags, its revocations. Release 0.6.0 guessed those, and said nothing when it guessed wrong.
An outside check of that release (by a model, with a real broker) showed five results, each with a control that passed.

| What the check did | 0.6.0 | Now |
|---|---|---|
| Wrote 20 corrections after a retraction that was pending in the backup, with their links' times as timestamps | all removed, no letter | 20 letters that bring them back |
| Tagged an account 12 s after the backup of a cluster on the manual clock | the tag showed 8 s before it was written | it does not |
| Started a source before `restore`, at too late an offset | 20 links skipped | the source waits, and then stops at the right offset |
| Corrected a mistyped `--link` after the restore | 0 of 50 letters | 50 of 50 |
| Revoked a first token after the backup | it read accounts again | the restore is refused |

**The rule.** Use what the backup proves. Where it proves nothing, take the side that loses nothing and wait, or tell the user, or stop and ask. A better guess is no fix, since two histories can leave the same backup and the same log.

## Links beside a restored retraction

Only `--late restamp` makes the order matter. Without it a link is either in its own window or has a letter. `ingest` already names every row that a retraction removes, and a sender over HTTP has its own verdicts.

| Option | Against it |
|---|---|
| The cluster rejects such links during a replay, for every sender | It sees only the link. The proofs are in the record's offset and timestamp. And windows before the retraction's would lack links that the first cluster had. |
| Stop the source and ask | The operator knows no more than the source, and one answer would cover all records. |
| Drop the old guess, and give every such link a letter | Corrections with good timestamps counted in 0.6.0, and would now need a person. |
| **Keep the guess, send the link, and write a letter unless the order is certain** | Chosen. |

The link is still sent, so a batch has the same body as before, and a successor that repeats it works out the same letters. The letter lists the record's links that stay, so trying it again brings back only the removed ones.

The danger was a flood. A retraction of a bad feed matches every link of that feed, and nearly all of those rightly came before it. So the backup now holds, for each partition, places before which nothing had been restamped past a given window (`later-stamps`).
That clears all that had been read before the backup, up to the closing of the retraction's `until`. A `LogAppendTime` before `until` clears the rest. What is left for a topic without that is the matching links between the backup and `until`.

The guess can also be wrong the other way: a link counts that the first cluster had removed, because its windows were late. That gets a letter too, unless the record was written more than `--max-hold` later.
Both bounds by timestamp assume that no window waited longer than `--max-hold`. If one did, the restored cluster goes by the order in which the record and the retraction really came.

## Tags

0.6.0 let a change wait for its timestamp only if the backup showed a live cluster. A manual clock that follows its links shows nothing, and neither does a backfill that went live after its backup. Now every change waits.

I designed an exit for clusters that never reach the present: once no writer is left, the first open window is no earlier than the one that the first cluster gave. That is false if an admin had moved the first cluster's watermark, so it was not built.
One exit stays. Windows that are over 30 years behind a timestamp count a time of their own, as in tests that start at 0, and there a change gets the first open window. The log says so.

Waiting made changes late, by up to nine windows in an earlier trial, because a replay closes many windows between two looks of the source. So each partition with unsent changes now holds the window of the next one (`TagMarks`).
My first design made every partition a writer. But a replay closes up to its writers' marks, so a tag from today would have closed all of a backfill's remaining history. It is a writer only if the first cluster was live, and otherwise a hold.

The same trial had seen two changes come a window early. The source learns of a close from the coordinator, and the node that dates the change may not have heard of it yet. In a replay, a change now first asks the coordinator for the first open window.

**Cost.** A replay stops at each window that has a change, for a status, a batch and a mark.

## A source's progress

An early source left a bookmark that overrode the backup's place. Deleting such keys in the restore would leave the running source with its old belief. So a cluster that is founded for a restore refuses all writes (`AwaitedRestore`).
That is stored, since a later start need not repeat the option. The cluster still reports `ready`, because scripts wait for that before they run `restore`.

A cluster that was started with plain options cannot know what is to come. There the restore refuses if any source has listed its group. On a new manual cluster a source now does that before it reads the status that it goes by.
So either the listing comes first and the restore is refused, or the listing waits for the restore's end and the source knows of it.

The lists of `--link` fields go into the backup as one entry for each group, which is empty once all are proven. An entry for each partition would have passed the limit of 7,000 entries at 3,000 partitions. A backup of 0.6.0 has no lists,
but has the fields that its group had seen, so a source asks only if it names another. After a backup without places, it now asks about any records that Kafka has deleted.

[Tokens](../../bugs/security/restore-revives-first-tokens.md) have their own entry.

**Tests.** `RestoredRetractionsTest`, `RestoredTagsTest`, `AwaitedRestoreIT`, `FieldSearchTest.soTheyDoAfterTwoRestores` and the next, and `RestoredClusterTest.aBackupWithNoPlace…`. With each fix switched off, its tests failed.
