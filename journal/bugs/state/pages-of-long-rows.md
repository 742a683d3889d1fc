# A backup ended a node whose job has long keys

**Found by** the tester of the record (a model).

**How it showed.** A store had 2,600 keys of 50,000 bytes in one partition. `windlass backup` ended its node of 600m.

**Cause.** A backup read 2,048 rows at once whatever their bytes. A checkpoint's pages had 32,768, so shorter keys would have done the same without any call.

**Fix.** Both now end a table's rows by their bytes. A checkpoint goes by an archive's packed blocks, and a backup by the rows that it has read so far.

**Test.** `BackupPageTest.pagesOfBackupsAndOfCheckpoints…`.
