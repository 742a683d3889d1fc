# Links between tagged accounts stopped publishing

**Found by** the tester of stress (a model).

**How it showed.** 100,000 links joined accounts with 64 tags each, on a node of 700m. Their window failed for heap at every attempt, also after a restart.

**Cause.** A pass is sized by the bytes of its input, and each attempt took as much. Here a link of 24 bytes makes 64 counts. The report blamed three copies of them on their way, but the pass's changes alone are 94 MB.

**Fix.** A node reports that it lacked heap, and the coordinator then has all nodes take a quarter as much, down to a 256th (`PassScale`). That serves every job with passes. One copy of the counts is gone too.

**What failed.** Weighing input by the number of tags would slow every cluster that has many names and few tagged accounts. Shrinking only the node that failed would not help a solver, which is full of the messages of others.

**Test.** `LimitsTogetherIT.accountsWithAllTags…`.

**Cost.** Under a lasting load of this kind, a window fails once every few minutes as passes grow again.
