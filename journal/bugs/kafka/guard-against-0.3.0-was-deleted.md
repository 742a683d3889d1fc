# The guard against a source of 0.3.0 had been deleted

**Found by** a reader of the journal, which was a model.

**How it showed.** It was read, not seen: such a source could again [skip links](kafka-source-of-0.3.0-skips-links.md) in a new or restored cluster without a word.

**Cause.** 0.7.0 deleted the guard as code for old programs. But it prevents a loss, and keeps no old program running.

**Fix.** `EarlierSources` is back.

**Test.** `SameClusterTest.aKafkaSourceOfRelease3…`.

**Cost.** One comparison of a prefix for each batch.
