# Card 5000 in one file became device 5000 in another

**Found by.** The tester of files and everyday use (a model).

**How it showed.** `customer_id,card_id` and `customer_id,device_id` in one command joined unrelated customers, with exit status 0.

**Cause.** Only the two columns of one file were compared. No option could have helped, since `--dst-prefix` applies to all files. Text ids were compared only in the first 2,000 rows.

**Fix.** `IdKinds` gives each column a kind from its name and prefix, and compares all kinds once all files are read. `SeenIds` keeps the range of a kind's integers and the hashes of its other ids. Past a bound it keeps the smallest hashes, which are the same sample in every kind; a Bloom filter was rejected because its false hits would stop sound files. `--id-prefix` gives a column its own prefix.

**Test.** `SeveralFilesTest`, and `TwoReadingsTest.twoKindsOfTextIdsThatMeetOnlyAfterTheSampleStopTheFile`.

**Cost.** A hash and a lock for each text id, and up to about 35 MB for each kind, when there are several files or two kinds. Overlapping ranges now stop the command at the end of the reading and not at their row. `user_id` in one file and `customer_id` in another need `--id-prefix` if they overlap.
