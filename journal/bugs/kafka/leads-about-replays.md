# Four leads about replays

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model. It read them from the code. A later tester, also a model, showed the first on a real cluster: with `--grace 30m`, a link that was 25 minutes out of order was late in the replay.

| Lead | Fix | Test |
|---|---|---|
| The search for out-of-order links assumed that the first cluster's grace was at most five minutes. | It takes the grace from the reply to the group's mark, if that is longer. | `RestoredClusterTest.aLongGrace…` |
| A `LogAppendTime` before a retraction's `until` was taken as proof that the link came first. The group may have been down. | [No timestamp is a proof](replay-restamps-to-other-times.md) any more. | `RestoredRetractionsTest` |
| After a corrected `--link`, a record that the replay sends whole also got a `partial` letter, by which its link counted twice. | Such a record gets none (`Bookmark.willSend`). | `FieldSearchTest.aRecordThatTheReplaySendsWhole…` |
| A second restore replaced the inherited ceilings, so links that had been `future` could get in. | Those beyond the new ones are kept, up to eight in all. | `TimeBoundsTest` |
