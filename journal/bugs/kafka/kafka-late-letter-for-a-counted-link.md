# A link that was counted could get a `late` letter

**Found** in the docs' own limits, by the model that listed the known bugs.

**How it showed.** If all sources were down for over an hour, the cluster forgot the keys of their unfinished batches. Sent again, the links were late, although they were in their windows.

**Fix.** A batch's key ends with the cluster's time at its making. If it is 55 minutes old at the verdict, or has no time, its late and denied links get letters as `unconfirmed`.
Doing that for every inherited batch would have blurred the letters after each ordinary crash.

**Test.** `KafkaSourceTest.aCountedLinkGetsNoLateLetterOnceTheClusterHasForgottenItsKey`.

**Cost.** Such links that really were late are `unconfirmed` too. If their window is still open after the hour, they can still count twice in `links`.

**Later.** [Keys that last](kafka-reset-counts-twice.md) replaced this, except for batches that 0.3.0 left unfinished.
