# A replay gave restamped links other times, with no letter

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** In three ways. A link that had been restamped past a retracted range fell into it, or the reverse. A link that had been removed counted again, after another writer had held windows for longer than `--max-hold`. And under a cap, a late link kept its own time and took another account's place.

**Cause.** The source knew only upper bounds on the first cluster's stamps. It compared them with a retraction's `until` but not with the ends of a range, trusted timestamps as bounds, and did not think of caps.

**Fix.** A backup now has the exact stamps of all that had been read, and the replay uses them (`ReplayedStamps`). For later records, `Doubts` works out the range of possible times, and reports each link for which that matters. [The decision](../../decisions/restores/stamps-in-a-replay.md) has the options.

**Test.** Three new ones in `RestoredRetractionsTest`. `soDoesOneThatIsMovedPastIt…` expected no letter for a record that was written long after the retraction, which was the second bug, and now expects one.

**Cost.** Backup format 8. A backup of an old window reads up to 24,000 more keys. A replay writes more `unconfirmed` letters. A source in a restored cluster makes six more calls for each partition when it starts.
