# A partial letter that was tried again counted its other links twice

**Found by** the tester of the fixes to Kafka's sources (a model), by reading.

**How it showed.** A record had three links, of which one was denied. Its letter was written back as the manual says, and the other two counted again.

**Cause.** Only the letter's words told which links had counted.

**Fix.** The header `windlass-counted` has a digest of each, and a source leaves those links out (`CountedLinks`). Their places in the record would not do, since mending the record or an option moves them.

The cluster keeps only a reason for each run of offsets, and a memo has no room for more. So a letter that is written later cannot name the links, nor does one of 0.5.0. It comes back as `invalid`, and says what to do.

**Tests.** `ContentsTest.aPartialLetterThatIsTriedAgain…` and the one after it.
