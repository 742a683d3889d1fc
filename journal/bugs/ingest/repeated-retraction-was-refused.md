# A repeat of an applied retraction was told that nothing was removed

**Found by** a tester of 0.6.0 (a model).

**How it showed.** A range from 1000 was applied on the manual clock. After `go-live` the same key and body got a 400.

**Cause.** The check of a range's units goes by the cluster's present times, and came before the key was looked up.

**Fix.** Only a new key's range is checked.

**Test.** `RetractingTest.aRepeatIsNotJudged…`.
