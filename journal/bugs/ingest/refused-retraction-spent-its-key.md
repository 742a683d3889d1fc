# A retraction that was refused as too far ahead used up its key

**Found by** a tester of 0.6.0 (a model).

**How it showed.** The 400 said that nothing had changed. The narrowed request then got a 422 under the same key.

**Cause.** The key was taken as an empty batch before the search that refuses.

**Fix.** The search comes first (`Engine.dated`).

**Test.** `RetractingTest.oneThatIsRefusedAsTooFarAhead…`.
