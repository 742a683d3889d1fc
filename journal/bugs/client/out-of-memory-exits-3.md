# Running out of heap exited with the status of a result

**Found by.** The tester of files and everyday use (a model).

**How it showed.** `components` on a Parquet file with 50 KB in each row of an unread column printed no labels and exited with 3, which means a result with some rows refused.

**Cause.** 3 is the status of the JVM's `ExitOnOutOfMemoryError`. The heap filled because 2,000 rows of all columns were sampled at once.

**Fix.** Commands other than the nodes abort instead, with no core dump and no report, which exits with 1. To catch the error in Java was rejected, since any thread may swallow it, and so was mapping the status in the launcher, since the process must be the JVM. Columns are sampled one at a time, and not at all if the file's footer shows that they hold documents.

**Test.** `ExitStatusIT.runningOutOfHeapIsAFailureAndNotAResultWithRefusedRows`, `ParquetTest.aColumnOfDocumentsIsNotSampled`.

**Cost.** If the JVM itself crashes in such a command, it writes no report unless `WINDLASS_JAVA_OPTS` has `-XX:-SuppressFatalErrorMessage`.
