# A refused change of tags used up a name

**Found by** a tester of the fixes (a model), by reading.

**How it showed.** A change got a 422 for its key, and the cluster had one of its 64 names fewer, for good.

**Cause.** The name was stored before the key was looked at. The other order would let a 413 spend the key.

**Fix.** For a name that the node does not know, `OrderedChanges.isNew` first reads the key, which changes nothing. Two requests that race for one key with two new names can still take both.

**Test.** `TaggingTest.aChangeWhoseKeyIsRefusedUsesUpNoName`.
