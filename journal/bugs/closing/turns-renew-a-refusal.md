# After one refusal, a key that is used in turns held every window until the bound

**Found by** the tester of recorded runs (a model). Its seed 90215 had 23 windows of up to 97 s.

**How it showed.** A punctual sender used one key with `Windlass-Turn`, three times a second. One request broke off, and its retry was accepted at once. Forty seconds later, windows were 41.7 s behind.
They went on to the bound of 85 s, so any short failure then broke the 90 s.

**Cause.** When a refused batch gets its verdict, its owner keeps the refusal for a second, so that its sender can send the next. The key's next turn came within that second, was taken for another retry, and renewed it with the old window.
Plain repeats of the batch did the same.

**Fix.** A refusal notes that it has been answered, and only a new refusal renews it. Later turns then count as batches with other keys do.

**Test.** `LastingKeysTest.laterTurnsAreNotTakenForRetries…`. Without the fix, its windows were 30 s behind.
