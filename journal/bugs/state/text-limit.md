# Past 2 GiB of id text in a partition, nothing was published again

Found by the review of the design (a model).

**How it showed.** With one partition and ids of 128 bytes, window 8 failed at every try, at 16.8 million accounts. Links were
still acknowledged, and the budget of memory read 34%.

**Cause.** A table kept the end of each row's text as an `int`.

**Fix.** The limit is gone. A row still has four bytes, now the low half of its offset, and the few rows at which the high half goes
up are in a list. Eight bytes a row would have been simpler, but would have raised the need of every cluster with text ids at
its upgrade, and so made a full one refuse writes. No stored format holds these offsets, so a cluster that is stuck goes on
once it runs this release.

`TableView.bytes()` copies all keys into one array, and so still ends at 2 GiB. No bundled job calls it, and it says what to use instead.

**Test.** `LargeStateTest.keysMayHaveMoreTextThanAnIntCounts` stores over 4 GiB, and rolls back across that mark.

**Cost.** A look at a list, which is empty below 4 GiB, for each read of a key's text. Not measured.
